package intake

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node/nodetest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAKeeperThatFallsBehindDelaysStoresUntilItCatchesUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := nodetest.New(t).Node
		n.Tasks.SetContext(t.Context())
		k := New(n, Deps{Load: load.New(n)})
		hosts, room := members.New(n, members.Deps{Load: k.load}), k.load.Room()
		admit := func() error {
			v := &view.View{}
			v.Holdings.Links, v.Holdings.Disks, v.ProofLag = 1e9, 1e9, hosts.ProofLag(v)
			return k.Admit(v, 4096)
		}

		started, finish := make(chan int, room+3), make(chan struct{})
		for i := range cap(started) {
			k.load.Enqueue(load.Challenge{Due: k.SteadyTime() - time.Hour, Run: func(context.Context, *load.Permit) { started <- i; <-finish }})
		}
		if synctest.Wait(); len(started) != room {
			t.Errorf("%d challenges are in hand, with room for %d", len(started), room)
		}
		if err := admit(); err != nil {
			t.Errorf("the hour that the hosts were away was taken for the keeper's lag: %v", err)
		}
		time.Sleep(2 * k.Deadline.Move())
		if err := admit(); rpc.CodeOf(err) != rpc.Busy || !strings.Contains(err.Error(), "3m0s behind") {
			t.Errorf("a store three minutes behind got %v", err)
		}
		close(finish)
		if k.Tasks.Wait(); len(started) != cap(started) || admit() != nil {
			t.Errorf("afterwards: %d of %d were started, and a store got %v", len(started), cap(started), admit())
		}
		for range room { // All places are free again.
			k.load.Enqueue(load.Challenge{Run: func(ctx context.Context, _ *load.Permit) { <-ctx.Done() }})
		}
		if time.Sleep(2 * k.Deadline.Move()); admit() != nil {
			t.Errorf("with no more challenges than places, a store got %v", admit())
		}
	})
}

func TestAFullIndexRefusesAFileAndSaysWhatToDo(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n := nodetest.New(t).Node
		k, v := New(n, Deps{Load: load.New(n)}), &view.View{}
		v.Holdings.Links, v.Holdings.Disks, v.Holdings.Files = 1e9, 1e9, forecast.MaxFiles-1
		if err := k.Admit(v, 4096); err != nil {
			t.Errorf("the last file: %v", err)
		}
		v.Holdings.Files++
		if err := k.Admit(v, 4096); rpc.CodeOf(err) != rpc.Busy || !strings.Contains(err.Error(), "one tar an hour") {
			t.Errorf("one more: %v", err)
		}
	})
}
