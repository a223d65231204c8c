package keeper

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/disk/disktest"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// bareKeeper has a catalog with a session, and does nothing unless it is asked.
func bareKeeper(t *testing.T) (*Keeper, wiretest.Network) {
	network, self, etcd := startEtcd(t)
	log := slog.New(slog.DiscardHandler)
	_, err := self.Trust().Adopt(network.Set(1, twoOfFour, settings.DefaultDeadline))
	check(t, err)
	k, err := New(Config{Self: self, FS: disktest.New(), Settings: settings.Network{Code: twoOfFour, Deadline: settings.DefaultDeadline}, Log: log, Dial: wiretest.Dial(t)})
	check(t, err)
	k.client = wiretest.Client(t, k.cfg.Self)
	k.catalog, err = catalog.Open("", catalog.Options{
		Etcd: etcd, Self: k.peer(), Deadline: k.deadline, Log: log, OnHost: k.roster.note, IndexFS: disktest.New(), SavedFS: vfs.NewMem(),
	})
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	k.chores.init(ctx)
	done := make(chan error)
	go func() { done <- k.catalog.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		k.chores.wait()
		check(t, errors.Join(<-done, k.catalog.Close()))
	})
	for _, alive := k.catalog.Session(); !alive; _, alive = k.catalog.Session() {
		check(t, ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	return k, network
}

// startEtcd returns a keeper's key and its client of a new etcd, which is the
// simulator's under [simtest.Run].
func startEtcd(t *testing.T) (wiretest.Network, *identity.Self, catalog.Store) {
	if simtest.Network(t) != nil {
		network := wiretest.NewNetwork()
		etcd, member := simtest.StartEtcd(t)
		member.SetRunning(true)
		return network, network.Keeper(), etcd.Client(simtest.Sockets(t, simtest.Loopback))
	}
	q := quorumtest.Start(t, 1)
	network := wiretest.NetworkOf(q.Admin, q.Configs[0].Self)
	self := network.Keeper()
	return network, self, q.Dial(self)
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
