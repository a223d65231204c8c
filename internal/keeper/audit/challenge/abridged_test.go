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

func TestAnAbridgedProofPassesOnlyWithRootsThatLedToTheEntrys(t *testing.T) {
	network := rpctest.NewNetwork()
	e, client := New(time.Hour), rpctest.Client(t, network.Keeper())
	owed, other := firstSlot(t, "the true one"), firstSlot(t, "another file")

	var mu sync.Mutex
	held, forms := owed, []slot.Form{}
	host := rpctest.StartOn(t, network.Anyone(), rpctest.Listen(t), rpc.ServerOptions{})
	api.Prove.Handle(host.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		mu.Lock()
		defer mu.Unlock()
		proof, err := held.Prove(c.Seed, 0)
		forms = append(forms, c.Form)
		return api.Answer{Proofs: [][]byte{slot.Abridge(c.Form, held.Entry, 0, c.Seed, 0, proof)}}, err
	})
	// ask challenges a host that holds some slot, and returns the form that each call asked for.
	ask := func(holds *slot.Stored, routine bool, want judge.Outcome) []slot.Form {
		t.Helper()
		mu.Lock()
		held, forms = holds, nil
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
		return forms
	}

	if calls := ask(owed, true, judge.Passed); len(calls) != 300 || calls[0] != slot.WithHead || !slices.Contains(calls, slot.BodyOnly) || !slices.Contains(calls[1:], slot.WithHead) {
		t.Errorf("want one call each: the first with heads, and then both kinds. Got %v", calls)
	}
	if slices.Max(ask(owed, false, judge.Passed)) != slot.Full {
		t.Error("a first proof was abridged")
	}
	for calls := range slices.Chunk(ask(other, true, judge.Lied), 2) {
		if calls[1] != slot.Full {
			t.Fatal("a host was found to lie by an abridged proof")
		}
	}
}

// Else a host could drop the other slots' roots, and stall until it was asked for less.
func TestAQuestionThatIsPutAgainAsksForAsMuch(t *testing.T) {
	network := rpctest.NewNetwork()
	e, client := New(time.Hour), rpctest.Client(t, network.Keeper())
	var withHeads atomic.Int32
	host := rpctest.Start(t, network.Anyone())
	api.Prove.Handle(host.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		if c.Form != slot.BodyOnly {
			withHeads.Add(1)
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
		if n := withHeads.Swap(0); n != 0 && n != tries {
			t.Fatalf("%d of %d tries asked for the heads", n, tries)
		}
	}
}

func TestARoutineChallengeOfAWholeShelfCoversAllOfItsList(t *testing.T) {
	network := rpctest.NewNetwork()
	e, client, stored := New(time.Hour), rpctest.Client(t, network.Keeper()), firstSlot(t, "a file")
	list := make(group.List, 60)
	for i := range list {
		list[i] = group.Place{Offset: int64(i) * slot.Align, Entry: stored.Entry}
	}
	var held atomic.Pointer[[]byte]
	host := rpctest.Start(t, network.Anyone())
	api.Prove.Handle(host.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
		a := api.Answer{List: c.ProveList(*held.Load())}
		for _, offset := range c.Offsets {
			proof, _ := stored.Prove(c.Seed, offset)
			a.Proofs = append(a.Proofs, slot.Abridge(c.Form, stored.Entry, 0, c.Seed, offset, proof))
		}
		return a, nil
	})
	ask := func(places group.List, holds []byte, want judge.Outcome) {
		t.Helper()
		held.Store(&holds)
		q := NewQuestion(host.Peer, group.ShelfID{}, places)
		q.Routine, q.List = true, new(list.Contents())
		if a, err := e.Ask(t.Context(), client, q); err != nil || a.Slots != judge.Passed || a.List != want {
			t.Fatalf("got %v for the slots and %v for the list (%v); want %v for the list", a.Slots, a.List, err, want)
		}
	}
	for _, places := range []group.List{list, list[1:]} {
		ask(places, list.Encode(), judge.Passed)
		ask(places, nil, judge.Admitted)
	}
	for row := range list {
		spoiled := list.Encode()
		spoiled[row*group.PlaceSize]++
		ask(list, spoiled, judge.Lied)
	}
}
