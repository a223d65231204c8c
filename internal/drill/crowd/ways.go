package crowd

import (
	"context"
	"errors"
	"io"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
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
			if _, err := swarm.Run(s.swarm.Command(ctx, "get", "--source", ip.String(), s.file.CID, "-o", path)); err != nil {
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
			get := s.swarm.Command(ctx, "get", "--source", ip.String(), s.file.CID)
			get.Stdout = w
			go func() {
				_, err := swarm.Run(get)
				w.CloseWithError(err)
			}()
			return errors.Join(s.file.Check(r), r.Close())
		},
		close: r.Close,
	}, nil
}

// throughGateway gives the reader a gateway of its own.
func (s *stage) throughGateway(ctx context.Context, ip netip.Addr) (reader, error) {
	node, err := s.swarm.StartGateway(ctx, ip)
	if err != nil {
		return reader{}, err
	}
	return reader{fetch: func() error { return load.NewGateway(node.URL()).Fetch(ctx, s.file) }, close: node.Kill}, nil
}
