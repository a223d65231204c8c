package keeper_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// One byte is spoiled in every slot, each in another stripe. Only the first host is made to look.
func TestDamageToOneSlotHasTheOtherHostsCheckTheirs(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		f := s.put(ownGroup)
		entry, _ := s.encode(f.data)
		time.Sleep(s.deadline.Beat())
		holders := s.awaitWhole(f)
		for i, h := range holders {
			s.rotByteAt(h, entry, entry.Layout().Body()*int64(2*i+1)/9)
		}
		c := api.Challenge{Shelf: s.shelfOf(f, 0), Offsets: []int64{0}}
		_, err := api.Verify.Do(t.Context(), rpctest.Client(t, s.operator), holders[0].peer(), c)
		s.must(err)

		time.Sleep(s.deadline.Grace() / 2)
		for i, h := range s.awaitWhole(f) {
			if _, stored := s.slotOn(h, entry); stored.Verify() != nil {
				t.Errorf("slot %d is still damaged", i)
			}
		}
	})
}
