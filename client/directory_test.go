package client

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAConfigOutlivesTheKeepersThatItNames(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 2, 0)
		first := s.keepers[0]
		path := filepath.Join(t.TempDir(), "reader.toml")
		if err := (config.Client{Invitation: s.invitation(first.Peer)}).Save(path); err != nil {
			t.Fatal(err)
		}
		greet := func(when string) {
			c, err := Open(path, WithDialer(rpctest.Dial(t)))
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			if _, err := c.welcome(t.Context()); err != nil {
				t.Fatalf("%s: %v", when, err)
			}
		}
		greet("with the first keeper")
		first.Stop()
		greet("without it")
	})
}

func TestOneNewKeeperDoesNotDisplaceAllThatAreKnown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		path, keepers := filepath.Join(t.TempDir(), "reader.toml"), make([]rpc.Peer, 4)
		for i := range keepers {
			keepers[i] = rpc.Peer{ID: identity.ID{byte(1 + i)}, Addr: "keeper.test:1"}
		}
		s := newSwarm(t, 0, 0)
		d, _ := openDirectory(path, s.invitation())
		d.note(s.set, keepers[1:])
		d.note(s.set, keepers[:1])
		if _, saved := openDirectory(path, s.invitation()); !slices.Equal(saved.Keepers, keepers[:3]) {
			t.Errorf("the file has %v", saved)
		}
	})
}

func TestAConfigThatIsOnlyUsedForReportsLearnsOfNewKeepers(t *testing.T) {
	for name, question := range map[string]func(*Client, context.Context) error{
		"status": func(c *Client, ctx context.Context) error { _, err := c.Status(ctx); return err },
		"ping":   (*Client).Ping,
	} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := newSwarm(t, 2, 0)
			for _, keeper := range s.keepers {
				api.Status.Handle(keeper.Server, func(context.Context, rpc.Caller, rpc.None) (api.SwarmReport, error) { return api.SwarmReport{}, nil })
			}
			path := filepath.Join(t.TempDir(), "reader.toml")
			if err := (config.Client{Invitation: s.invitation(s.keepers[0].Peer)}).Save(path); err != nil {
				t.Fatal(err)
			}
			for _, when := range []string{"with the first keeper", "without it"} {
				c, err := Open(path, WithDialer(rpctest.Dial(t)))
				if err != nil {
					t.Fatal(err)
				}
				defer c.Close()
				if err := question(c, t.Context()); err != nil {
					t.Errorf("%s: %v", when, err)
				}
				s.keepers[0].Stop()
			}
		})
	}
}
