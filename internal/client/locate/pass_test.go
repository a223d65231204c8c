package locate

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Turns that began at a second again would take four times as long as the host does.
func TestAReaderThatWaitsForALateHostGivesEachCopyAWholeTurn(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		c := core.New(rpctest.NewNetwork().Operator(), nil, core.Options{Dial: rpctest.Dial(t)})
		defer c.Close()
		const late = 270 * time.Second
		p := &pass{Search: New(c).NewSearch(slot.ContentID{}, slot.Hash{}), patience: &patience{core: c, lateHostWait: 5 * time.Minute}}
		p.read = func(ctx context.Context, _ api.Location) (bool, error) {
			pause.For(ctx, late)
			return false, ctx.Err()
		}
		began := time.Now()
		if served := p.tryAll(t.Context(), make([]api.Location, 2)); !served || time.Since(began) > late {
			t.Errorf("served: %v, after %v", served, time.Since(began))
		}
	})
}

func TestNewLocationsPutOffTheWaitForALateHostOnlyForAWhile(t *testing.T) {
	for searched, want := range map[time.Duration]bool{maxImpatience / 2: true, 2 * maxImpatience: false} {
		p := &pass{late: true, patience: &patience{began: time.Now().Add(-searched), mayWaitForLate: true}}
		if got := p.allowsAnotherRound(t.Context(), roundResult{anyNew: true}, false, nil); got != want {
			t.Errorf("another impatient round after %v: %v", searched, got)
		}
	}
}
