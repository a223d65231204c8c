package keeper

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAnOldViewHidesNoHostFromAReader(t *testing.T) {
	k := newUnindexed(t)
	newcomer, err := k.catalog.AddHost(t.Context(), catalog.Host{Peer: wire.Peer{ID: identity.ID{2}, Addr: "newcomer.test:1"}, Standing: wire.Good})
	check(t, err)
	moved, err := k.catalog.UpdateHost(t.Context(), k.host.Num, func(h *catalog.Host) error { h.Peer.Addr = "moved.test:1"; return nil })
	check(t, err)
	rec := &group.Record{Seats: []group.Seat{{Host: moved.Num}, {Host: newcomer.Num}, {}}}
	for fresh, first := range map[bool]wire.Peer{false: k.host.Peer, true: moved.Peer} {
		if got := k.sources(k.view.Load(), rec, fresh); len(got) != 2 || got[0].Peer != first || got[1].Peer != newcomer.Peer {
			t.Errorf("fresh is %v, and the sources are %v", fresh, got)
		}
	}
}

func TestABannedHostIsALastResortHoweverWellItAnswers(t *testing.T) {
	h := hostState{pulse: pulse{Standing: wire.Good}}
	if s := h.source(catalog.Host{Standing: wire.Banned}); !s.Silent {
		t.Errorf("got %+v", s)
	}
}
