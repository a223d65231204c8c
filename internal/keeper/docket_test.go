package keeper

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestAKeeperThatFallsBehindDelaysStoresUntilItCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
		k := &Keeper{deadline: settings.DefaultDeadline, started: time.Now(), docket: docket{room: 2}}
		k.cfg.Settings = settings.Network{Code: code, Deadline: k.deadline}
		k.chores.init(t.Context())
		admit := func() error {
			v := &census.View{}
			v.Holdings.Links, v.Holdings.Disks, v.ProofLag = 1e9, 1e9, k.proofLag(v)
			return k.admit(v, 4096)
		}

		started, finish := make(chan int, 5), make(chan struct{})
		for i := range cap(started) {
			k.summon(summons{due: k.steady() - time.Hour, hear: func(context.Context, *hearing) { started <- i; <-finish }})
		}
		if synctest.Wait(); len(started) != 2 {
			t.Errorf("%d challenges are in hand, with room for 2", len(started))
		}
		if err := admit(); err != nil {
			t.Errorf("the hour that the hosts were away was taken for the keeper's lag: %v", err)
		}
		time.Sleep(2 * k.deadline.Move())
		if err := admit(); wire.CodeOf(err) != wire.Busy || !strings.Contains(err.Error(), "3m0s behind") {
			t.Errorf("a store three minutes behind got %v", err)
		}
		close(finish)
		if k.chores.wait(); len(started) != 5 || k.docket.inHand != 0 || admit() != nil {
			t.Errorf("afterwards: %d of 5 heard, %d in hand, and a store got %v", len(started), k.docket.inHand, admit())
		}
	})
}

func TestTheLagOfAKeeperOutOfReachIsBelievedForAGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k, other := &Keeper{deadline: settings.DefaultDeadline, started: time.Now()}, wire.Peer{ID: identity.ID{1}}
		v := &census.View{Keepers: []catalog.Keeper{{Peer: other}}}
		k.gossiped.Store(other.ID, gossip{ProofLag: time.Hour, heard: k.steady()})
		for _, want := range []time.Duration{time.Hour, 0} {
			if time.Sleep(k.deadline.Grace() * 2 / 3); k.proofLag(v) != want {
				t.Errorf("after %v the lag is %v, want %v", time.Since(k.started), k.proofLag(v), want)
			}
		}
	})
}

func TestRoomGrowsOnlyForALineAndShrinksUnderStrain(t *testing.T) {
	d := docket{room: usualHearings}
	after := func(strained bool, want int) {
		t.Helper()
		for range 100 {
			d.resize(pressure{strained: strained})
		}
		if d.room != want {
			t.Errorf("room for %d, want %d", d.room, want)
		}
	}
	after(false, usualHearings)
	d.add(0, summons{})
	after(false, maxHearings)
	after(true, usualHearings)
}

func TestOnlyALaterAnswerShowsThatAWaitIsTheHosts(t *testing.T) {
	var d docket
	slow := &hearing{began: 10 * time.Second}
	if d.noteAnswer(&hearing{began: 11 * time.Second}); d.overtaken(slow, 5*time.Second) {
		t.Error("overtaken by a hearing of its own age")
	}
	if d.noteAnswer(&hearing{began: 16 * time.Second}); !d.overtaken(slow, 5*time.Second) {
		t.Error("not overtaken by one that began a beat later")
	}
}
