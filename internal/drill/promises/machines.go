package promises

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// On many machines, faults come from outside the drill. These are the pieces that run beside the hosts.

// NameOf returns what the record calls the node with this key.
func NameOf(self *identity.Self) string {
	id := self.ID()
	return record.Name(id[:])
}

func newDisk(name string, folder ledger.Folder, out *record.Writer) *ledger.Disk {
	return ledger.NewDisk(name, folder, func(s record.Sweep) { out.Write(record.Record{Sweeps: []record.Sweep{s}}) })
}

// Watch keeps the ledgers of all the hosts under a folder until ctx ends. It
// only reads their disks, and only writes the record.
func Watch(ctx context.Context, dir, machine string, out *record.Writer) error {
	hosts, err := findHosts(dir)
	if err != nil {
		return err
	}
	var disks []*ledger.Disk
	for _, dir := range hosts {
		self, err := config.LoadKey(dir)
		if err != nil {
			return err
		}
		out.Write(record.Record{Nodes: []record.Node{{Name: NameOf(self), Role: record.Host, Machine: machine, Dir: dir}}})
		disks = append(disks, newDisk(NameOf(self), ledger.Dir(config.DataDir(dir)), out))
	}
	watches, ctx := errgroup.WithContext(ctx)
	for _, disk := range disks {
		watches.Go(func() error { return disk.Watch(ctx) })
	}
	watches.Go(func() error { // The record must outlast a power cut too.
		for load.Sleep(ctx, 100*time.Millisecond) == nil {
			if err := out.Sync(); err != nil {
				return err
			}
		}
		return nil
	})
	return watches.Wait()
}

func findHosts(dir string) (hosts []string, err error) {
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() {
			return err
		}
		if host, err := config.LoadHost(path); err != nil || host.Count > 0 { // which holds other hosts
			return nil
		}
		hosts = append(hosts, path)
		return fs.SkipDir
	})
	if err == nil && len(hosts) == 0 {
		err = fmt.Errorf("no host's folder is under %s: start the hosts first", dir)
	}
	return hosts, err
}

// Lie answers at the port that the host in dir advertises, until ctx ends. The
// host itself must listen on another. It obeys only the keepers and the operator,
// so their keys are read from network, the folder that `holdfast init` made.
// The record may be nil.
func Lie(ctx context.Context, dir, network string, conduct liar.Conduct, out *record.Writer) error {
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
	mask := newLiar(cfg, out)
	mask.Behave(conduct)
	return mask.Serve(ctx, listener)
}
