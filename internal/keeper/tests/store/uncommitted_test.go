package store_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/catalog/quorum/quorumtest"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// leaveUnfinished has three hosts of four prove a file's slots, which they then keep.
func leaveUnfinished(op rig.ByHand, data []byte) error {
	entry, slots := op.S.Encode(data)
	offer, err := op.TryOffer(api.OfferRequest{Files: []slot.Entry{entry}})
	if err == nil {
		op.Send(offer, slots, 0, 1, 2)
		op.Commit(offer)
		op.Abandon(offer)
	}
	return err
}

// operatorWithRoomFor returns an operator whose quota is enough for one file of a size, and not for two.
func operatorWithRoomFor(s *rig.Swarm, size int) *identity.Self {
	entry, _ := s.Encode(rig.Random(size))
	return s.Network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: catalog.Cost(entry) * 3 / 2})
}

func TestStoresThatAreNeverCommittedStayWithinAQuota(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"alone": rig.OwnGroup, "in a shared group": 1000} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s := rig.NewPatientSwarm(t)
			op := s.ByHand(operatorWithRoomFor(s, size))
			s.Must(leaveUnfinished(op, rig.Random(size)))
			for _, want := range []rpc.Code{rpc.Busy, rpc.Denied} {
				if err := leaveUnfinished(op, rig.Random(size)); rpc.CodeOf(err) != want {
					t.Fatalf("a second file got %v, and not %v", err, want)
				}
				time.Sleep(s.Deadline.CallTimeout())
			}
		})
	}
}

func TestOneFileCannotBeLeftUnfinishedWithoutEnd(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := rig.NewPatientSwarm(t), rig.Random(1000)
		op := s.ByHand(operatorWithRoomFor(s, len(data)))
		var broken error
		for copies := 1; leaveUnfinished(op, data) == nil; copies++ {
			if copies > 1+s.Code.N {
				t.Fatalf("it has left %d copies", copies)
			} else if copies > 1 {
				broken = errors.New("hosts keep several copies under a quota for one")
			}
		}
		knownbug.Shows(t, "B1714", broken)
	})
}

func TestAFailedStoreDeniesNoneThatFitsTheQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, data := rig.NewPatientSwarm(t), rig.Random(rig.OwnGroup)
		key := operatorWithRoomFor(s, rig.OwnGroup)
		op := s.ByHand(key)
		unsent, _ := s.Encode(rig.Random(rig.OwnGroup))
		op.Abandon(op.Offer(api.OfferRequest{Files: []slot.Entry{unsent}}))
		if _, err := s.ClientOf(key).Put(t.Context(), bytes.NewReader(rig.Random(rig.OwnGroup)), rig.OwnGroup); err != nil {
			t.Errorf("after a ticket that left nothing: %v", err)
		}

		key = operatorWithRoomFor(s, rig.OwnGroup)
		s.Must(leaveUnfinished(s.ByHand(key), data))
		if _, err := s.ClientOf(key).Put(t.Context(), bytes.NewReader(data), rig.OwnGroup); err != nil {
			t.Errorf("a second try: %v", err)
		}
	})
}

func TestSlotsThatAreProvedAndNeverCommittedUseUpAQuota(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Put(1)
		op := s.ByHand(s.Network.Admin.Issue(identity.Operator, identity.Grant{Name: "small", Quota: rig.OwnGroup * 3 / 2}))
		entry, slots := s.Encode(rig.Random(rig.OwnGroup))
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.Send(offer, slots, 0, 1, 2)
		if reply := op.Commit(offer); !slices.Equal(reply.Failed, []int{3}) {
			t.Fatalf("a commit got %+v", reply)
		}
		op.Abandon(offer)

		// With k slots the file will be listed and repaired, so it counts in full, and once.
		ofSize := func(size int64) api.OfferRequest {
			return api.OfferRequest{Files: []slot.Entry{{Size: size, Code: s.Code}}}
		}
		s.Await("the quota to be charged", func() bool {
			offer, err := op.TryOffer(ofSize(rig.OwnGroup * 6 / 10))
			if err == nil {
				op.Abandon(offer)
			}
			return rpc.CodeOf(err) == rpc.Denied
		})
		op.Offer(ofSize(rig.OwnGroup * 4 / 10))
	})
}

// A hostile keeper can pass on another's ticket and only pretend to commit it. The client
// then takes the file for stored, while other stores keep its group open for a day.
func TestAProvedFileIsListedThoughItsGroupStaysInUse(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.Put(1)
		op, data := s.ByHand(s.Operator), rig.Random(1000)
		entry, slots := s.Encode(data)
		offer := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}})
		op.Send(offer, slots, 0, 1, 2, 3)
		for index, host := range offer.Hosts {
			shelf := group.ShelfID{Group: offer.ID.Group, Index: index}
			_, err := api.Verify.Do(t.Context(), op.C, host, api.Challenge{Shelf: shelf, Offsets: []int64{offer.ID.Offset}})
			s.Must(err)
		}
		op.Abandon(offer)

		deadline := quorumtest.Deadline
		for end := time.Now().Add(time.Duration(deadline)); time.Now().Before(end); time.Sleep(deadline.Grace() / 2) {
			s.Put(100)
		}
		f := rig.File{Cid: entry.CID, Data: data}
		s.AwaitFile(f)
		if slices.Contains(s.Holders(f), nil) {
			t.Error("a deadline after it was proved, the file is not held on every seat")
		}
	})
}

// An operator sends two slots of a file, challenges one, and never commits.
func TestEveryKeeperCountsAProvedSlotThatNoListNames(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmInFolders(t)
		s.Put(1000)
		operator := rogue.NewOver(rpctest.Dial(s.T), s.Operator, []rpc.Peer{s.Keeper.Peer()})
		defer operator.Close()
		encoded, err := rogue.PackFrom(s.Code, bytes.NewReader(rig.Random(2000)), 2000)
		s.Must(err)
		ticket, err := operator.Offer(t.Context(), encoded)
		s.Must(err)
		s.Must(operator.Send(t.Context(), ticket, encoded, 2))
		_, err = api.Verify.Do(t.Context(), operator.Client, ticket.Hosts[0], api.Challenge{Shelf: group.ShelfID{Group: ticket.ID.Group}, Offsets: []int64{ticket.ID.Offset}})
		s.Must(err)

		for _, keeper := range []*rig.Node{s.AddKeeper(), s.Keeper} {
			s.Await("the slot to be counted", func() bool {
				status, err := api.Status.Do(t.Context(), operator.Client, keeper.Peer(), rpc.None{})
				return err == nil && status.SlotsUnlisted == 1
			})
		}
		s.Await("the other slot to be freed", func() (freed bool) {
			for _, h := range s.Hosts {
				for report, err := range shelf.Inspect(h.Dir) {
					if err != nil || report.CID == encoded.CID && report.Index != 0 {
						return false
					}
				}
			}
			return true
		})
	})
}
