package keeper

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

// A catalog that is lost while a proof is awaited numbers its hosts anew.
func TestAStrikeSparesTheNextHostWithTheLiarsNumber(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	q, log := quorumtest.Start(t, 1), slog.New(slog.DiscardHandler)
	self := q.NewKeeper()
	cat, err := catalog.Open(t.TempDir(), catalog.Options{Etcd: q.Dial(self), Self: wire.Peer{ID: self.ID()}, Deadline: settings.DefaultDeadline, Log: log})
	check(err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	done := make(chan error)
	go func() { done <- cat.Run(ctx) }()
	defer func() { cancel(); check(errors.Join(<-done, cat.Close())) }()
	for _, alive := cat.Session(); !alive && ctx.Err() == nil; _, alive = cat.Session() {
		time.Sleep(10 * time.Millisecond)
	}

	k := &Keeper{catalog: cat, deadline: settings.DefaultDeadline, log: log}
	h, err := cat.AddHost(ctx, catalog.Host{Peer: wire.Peer{ID: identity.ID{1}}, Standing: wire.Good})
	check(err)
	for strikes, liar := range []identity.ID{{2}, h.Peer.ID} {
		k.strike(ctx, catalog.Host{Num: h.Num, Peer: wire.Peer{ID: liar}})
		if now, _ := cat.Host(h.Num); now.Strikes != strikes {
			t.Errorf("after a lie by %v, host %v has %d strikes", liar.Short(), h.Peer.ID.Short(), now.Strikes)
		}
	}
}
