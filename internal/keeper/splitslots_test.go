package keeper_test

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// A store that is tried twice leaves two copies with one root, so their slots are the same.
func TestKSlotsThatAreSplitBetweenTwoCopiesGiveTheFileBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		first := s.holders
		stop(first[1:]...)
		s.awaitStatus("the file to be lost", func(r api.SwarmReport) bool { return r.SlotsLost == 3 })
		s.putAgain(s.f)
		second := s.awaitWhole(s.f, first[1:]...)

		other := second[slices.IndexFunc(second, func(h *node) bool { return h != first[0] && h != second[1] })]
		stop(s.hostsBut(other)...)
		s.start(first[1])
		s.await("the host to be back", func() bool { return s.standing(first[1]) == api.Good })
		s.wantReadNow(s.f)
	})
}
