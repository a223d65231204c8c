package field

import (
	"context"
	"errors"
	"net"
	"path/filepath"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/liar"
)

// Lie answers at the port that the host in dir advertises, until ctx ends. The
// host itself must listen on another. It obeys only the keepers and the operator,
// so their keys are read from network, the folder that `holdfast init` made.
func Lie(ctx context.Context, dir, network string, conduct liar.Conduct) error {
	host, err := config.LoadHost(dir)
	if err != nil {
		return err
	}
	_, port, _ := net.SplitHostPort(host.Advertise)
	hiddenIP, hiddenPort, _ := net.SplitHostPort(host.Listen)
	if port == "" || port == hiddenPort {
		return errors.New("the host must --advertise one port and --listen on another")
	}
	if config.IsWildcard(hiddenIP) {
		hiddenIP = "127.0.0.1"
	}
	cfg := liar.Config{Real: net.JoinHostPort(hiddenIP, hiddenPort)}
	if cfg.Self, err = config.LoadKey(dir); err != nil {
		return err
	}
	operator, err := config.LoadClient(filepath.Join(network, "operator.toml"))
	if err != nil {
		return err
	}
	cfg.Callers = append(cfg.Callers, operator.Self)
	keepers, _ := filepath.Glob(filepath.Join(network, "keeper-*"))
	for _, keeper := range keepers {
		self, err := config.LoadKey(keeper)
		if err != nil {
			return err
		}
		cfg.Callers = append(cfg.Callers, self)
	}
	listener, err := net.Listen("tcp", ":"+port)
	if err != nil {
		return err
	}
	mask := liar.New(cfg)
	mask.Behave(conduct)
	return mask.Serve(ctx, listener)
}
