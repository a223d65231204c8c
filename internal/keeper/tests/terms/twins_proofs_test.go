package terms_test

import (
	"errors"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// A challenge names only offsets, so a keeper whose list has the permanent entry there can go only by the answer.
func TestATemporarySlotAnswersNoKeepersChallengeOfItsPermanentTwin(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, f := newSwarmForTwins(t), rig.LargeFile(1000)
		storeTwin(s, f, twinTerm)
		permanent, _ := s.Encode(f.Data)
		at := s.Whereabouts(f).Locations[0]
		source, offset := at.Sources[0], at.Place.Offset
		c := api.Challenge{Shelf: group.ShelfID{Group: at.Group, Index: source.Index}, Seed: slot.Seed{1}, Offsets: []int64{offset}}
		answer, err := rig.AskAsKeeper(s, api.Prove, s.HostOf(source.Peer), c)
		s.Must(err)
		var passes error
		if slot.Check(permanent, source.Index, c.Seed, offset, answer.Proofs[0]) == nil && len(answer.Temporary) == 0 {
			passes = errors.New("the proof holds for the permanent file, and the answer does not say that the slot has a term")
		}
		knownbug.Shows(t, "B5180", passes)
	})
}
