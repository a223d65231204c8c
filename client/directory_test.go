package client

import (
	"context"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

func TestAConfigOutlivesTheKeepersThatItNames(t *testing.T) {
	network := wiretest.NewNetwork()
	first, later := wiretest.Start(t, network.Keeper()), wiretest.Start(t, network.Keeper())
	for _, server := range []*wire.Server{first.Server, later.Server} {
		wire.Hello.Handle(server, func(context.Context, wire.Caller, wire.None) (wire.Welcome, error) {
			return wire.Welcome{Keepers: []wire.Peer{first.Peer, later.Peer}}, nil
		})
	}
	path := filepath.Join(t.TempDir(), "reader.toml")
	if err := (config.Client{Invitation: config.Invitation{Network: network.Admin.ID(), Keepers: []wire.Peer{first.Peer}}}).Save(path); err != nil {
		t.Fatal(err)
	}
	greet := func(when string) {
		c, err := Open(path)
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
}

func TestOneNewKeeperDoesNotDisplaceAllThatAreKnown(t *testing.T) {
	path, keepers := filepath.Join(t.TempDir(), "reader.toml"), make([]wire.Peer, 4)
	for i := range keepers {
		keepers[i] = wire.Peer{ID: identity.ID{byte(1 + i)}, Addr: "keeper.test:1"}
	}
	d, _ := openDirectory(path, config.Invitation{})
	d.note(keepers[1:])
	d.note(keepers[:1])
	if _, saved := openDirectory(path, config.Invitation{}); !slices.Equal(saved, keepers[:3]) {
		t.Errorf("the file has %v", saved)
	}
}
