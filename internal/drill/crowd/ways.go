package crowd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/drill/load"
)

// reader is one operator, ready to fetch the file and compare every byte.
type reader struct {
	fetch func() error
	close func() error
}

var ways = map[string]func(*stage, context.Context, netip.Addr) (reader, error){
	"file":    (*stage).toFile,
	"pipe":    (*stage).toPipe,
	"gateway": (*stage).throughGateway,
}

// Ways returns the names of the ways in which a crowd can read.
func Ways() []string { return slices.Sorted(maps.Keys(ways)) }

func (s *stage) toFile(ctx context.Context, ip netip.Addr) (reader, error) {
	dir, err := os.MkdirTemp(s.swarm.Dir, "reader-")
	path := filepath.Join(dir, "file")
	return reader{
		fetch: func() error {
			if err := s.get(ctx, ip, nil, "-o", path); err != nil {
				return err
			}
			return s.file.CheckFile(path)
		},
		close: func() error { return os.RemoveAll(dir) },
	}, err
}

func (s *stage) toPipe(ctx context.Context, ip netip.Addr) (reader, error) {
	r, w := io.Pipe()
	return reader{
		fetch: func() error {
			go func() { w.CloseWithError(s.get(ctx, ip, w)) }()
			return errors.Join(s.file.Check(r), r.Close())
		},
		close: r.Close,
	}, nil
}

// get runs the command from an address. It is not [swarm.Run], whose watch on so many processes would take a third of a core.
func (s *stage) get(ctx context.Context, ip netip.Addr, stdout io.Writer, flags ...string) error {
	var said strings.Builder
	cmd := s.swarm.Command(ctx, append([]string{"get", "--source", ip.String(), s.file.CID}, flags...)...)
	cmd.Stdout, cmd.Stderr = stdout, &said
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("holdfast get from %v: %w: %.1000s", ip, err, strings.TrimSpace(said.String()))
	}
	return nil
}

// throughGateway gives the reader a gateway of its own.
func (s *stage) throughGateway(ctx context.Context, ip netip.Addr) (reader, error) {
	node, err := s.swarm.StartGateway(ctx, ip)
	if err != nil {
		return reader{}, err
	}
	return reader{fetch: func() error { return load.NewGateway(node.URL()).Fetch(ctx, s.file) }, close: node.Kill}, nil
}
