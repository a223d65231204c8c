package host

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAKeeperCanHaveAShelfScrubbedAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := newRig(t, time.Hour) // The host's own scrub is ten minutes off.
		sealed, open := r.stock(1<<20), r.open(1<<20+1)
		r.want("", r.put(open, open.Slots[0]))
		r.rot(sealed, 0)
		r.rot(open, 0)
		r.want(rpc.Denied, errOf(api.ScrubShelf.Do(t.Context(), r.asOperator, r.peer, sealed.ID)))
		must(order(r, api.ScrubShelf, open.ID))
		must(order(r, api.ScrubShelf, sealed.ID))
		r.awaitDamage(sealed)
		r.want("", r.seal(open, 2, 0))
		r.awaitDamage(open)
	})
}

// A lost slot must be rebuilt within a deadline. This one loses a byte just after its scrub, and nobody reads it.
func TestOneRottenByteIsFoundWithinADeadline(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const deadline = settings.Deadline(time.Minute)
		r := newRig(t, time.Duration(deadline))
		s := r.stock(8 << 20)
		time.Sleep(deadline.Grace() * 3 / 2)
		r.rot(s, 0)

		missed := errors.New("a deadline of challenges has passed, and the host reports no damage")
		for seed := range byte(2) { // A period is two thirds of a deadline.
			answer := must(order(r, api.Prove, api.Challenge{Shelf: s.ID, Seed: slot.Seed{seed}, Offsets: []int64{0}}))
			time.Sleep(time.Duration(deadline) / 2)
			if len(answer.Proofs[0]) == 0 || slices.Contains(r.reply().Damaged, s.ID) {
				missed = nil
			}
		}
		knownbug.Shows(t, "B18", missed)
	})
}
