package terms_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// A challenge names only offsets, so a keeper whose list has the permanent entry there can go only by the answer.
func TestATemporarySlotAnswersNoKeepersChallengeOfItsPermanentTwin(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmForTwins(t), rig.LargeFile(1000)
		storeTwin(s, f, twinTerm)
		permanent, _ := s.Encode(f.Data)
		at := s.Whereabouts(f).Locations[0]
		source, challenger, keeper := at.Sources[0], challenge.New(time.Hour), rpctest.Client(t, s.Keeper.Self)
		for entry, want := range map[slot.Entry]judge.Outcome{at.Place.Entry: judge.Passed, permanent: judge.Admitted} {
			for round := range 20 { // Routine proofs are abridged, in either of two forms.
				q := challenge.NewQuestion(source.Peer, group.ShelfID{Group: at.Group, Index: source.Index}, group.List{{Offset: at.Place.Offset, Entry: entry}})
				q.Routine = round > 0
				if a, err := challenger.Ask(t.Context(), keeper, q); err != nil || a.Slots != want {
					t.Fatalf("listed with the term %v, the slot gives %v and not %v: %v", entry.Term, a.Slots, want, err)
				}
			}
		}
	})
}
