package keeper_test

import (
	"bytes"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// An operator sends two slots of a file, challenges one, and never commits.
func TestEveryKeeperCountsAProvedSlotThatNoListNames(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmInFolders(t)
		s.put(1000)
		operator := rogue.NewOver(rpctest.Dial(s.T), s.operator, []rpc.Peer{s.keeper.peer()})
		defer operator.Close()
		encoded, err := rogue.PackFrom(s.code, bytes.NewReader(random(2000)), 2000)
		s.must(err)
		ticket, err := operator.Offer(t.Context(), encoded)
		s.must(err)
		s.must(operator.Send(t.Context(), ticket, encoded, 2))
		_, err = api.Verify.Do(t.Context(), operator.Client, ticket.Hosts[0], api.Challenge{Shelf: group.ShelfID{Group: ticket.ID.Group}, Offsets: []int64{ticket.ID.Offset}})
		s.must(err)

		for _, keeper := range []*node{s.addKeeper(), s.keeper} {
			s.await("the slot to be counted", func() bool {
				status, err := api.Status.Do(t.Context(), operator.Client, keeper.peer(), rpc.None{})
				return err == nil && status.SlotsUnlisted == 1
			})
		}
		s.await("the other slot to be freed", func() (freed bool) {
			for _, h := range s.hosts {
				for report, err := range shelf.Inspect(h.dir) {
					if err != nil || report.CID == encoded.CID && report.Index != 0 {
						return false
					}
				}
			}
			return true
		})
	})
}
