package challenge

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

type inMemory []byte

func (m inMemory) WriteAt(p []byte, at int64) (int, error) { return copy(m[at:], p), nil }

// firstSlot returns slot 0 of a file of one cell, which every challenge asks for.
func firstSlot(t *testing.T, content string) *slot.Stored {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	var body bytes.Buffer
	head, err := slot.Encode(code, bytes.NewReader([]byte(content)), int64(len(content)), func(blocks [][]byte) error {
		_, err := body.Write(blocks[0])
		return err
	})
	shelf := make(inMemory, slot.Align)
	if err != nil || slot.Write(shelf, 0, head, 0, &body) != nil {
		t.Fatal("cannot make a slot")
	}
	stored, _ := slot.Open(bytes.NewReader(shelf), 0)
	return stored
}

func TestAnAbridgedProofPassesOnlyWithTheRootsOfAFullOne(t *testing.T) {
	network := rpctest.NewNetwork()
	e, client := New(time.Hour), rpctest.Client(t, network.Keeper())
	owed, other := firstSlot(t, "the true one"), firstSlot(t, "another file")

	var mu sync.Mutex
	held, abridged := owed, []bool{}
	host := rpctest.StartOn(t, network.Anyone(), rpctest.Listen(t), rpc.ServerOptions{})
	api.Prove.Handle(host.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		mu.Lock()
		defer mu.Unlock()
		proof, err := held.Prove(c.Seed, 0)
		if abridged = append(abridged, c.Abridged); c.Abridged {
			proof = slot.Abridge(held.Entry, 0, c.Seed, 0, proof)
		}
		return api.Answer{Proofs: [][]byte{proof}}, err
	})
	// ask challenges a host that holds some slot, and returns which calls were for abridged proofs.
	ask := func(holds *slot.Stored, routine bool, want judge.Outcome) []bool {
		t.Helper()
		mu.Lock()
		held, abridged = holds, nil
		mu.Unlock()
		for range 300 {
			q := NewQuestion(host.Peer, group.ShelfID{}, group.List{{Entry: owed.Entry}})
			q.Routine = routine
			if a, err := e.Ask(t.Context(), client, q); err != nil || a.Slots != want {
				t.Fatalf("got %v, %v; want %v", a.Slots, err, want)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		return abridged
	}

	if calls := ask(owed, true, judge.Passed); len(calls) != 300 || calls[0] || !slices.Contains(calls, true) || !slices.Contains(calls[1:], false) {
		t.Errorf("want one call each: the first in full, and then both kinds. Got %v", calls)
	}
	if slices.Contains(ask(owed, false, judge.Passed), true) {
		t.Error("a first proof was abridged")
	}
	ask(other, true, judge.Lied)
}

// Else a host could drop the other slots' roots, and stall until it was asked for less.
func TestAQuestionThatIsPutAgainAsksForAsMuch(t *testing.T) {
	network := rpctest.NewNetwork()
	e, client := New(time.Hour), rpctest.Client(t, network.Keeper())
	var inFull atomic.Int32
	host := rpctest.Start(t, network.Anyone())
	api.Prove.Handle(host.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		if !c.Abridged {
			inFull.Add(1)
		}
		return api.Answer{}, rpc.Errorf(rpc.Busy, "later")
	})
	for range 50 {
		q := NewQuestion(host.Peer, group.ShelfID{}, group.List{{Entry: firstSlot(t, "a file").Entry}})
		q.Routine = true
		e.roots.set(q.subject(), rootDigest{}, time.Hour)
		const tries = 4
		for range tries {
			e.Ask(t.Context(), client, q)
		}
		if n := inFull.Swap(0); n != 0 && n != tries {
			t.Fatalf("%d of %d tries asked for a proof in full", n, tries)
		}
	}
}
