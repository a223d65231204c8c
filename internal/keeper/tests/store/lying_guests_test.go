package store_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// addUncatchableLiars adds guests that give false fingerprints, and returns the count of their lies.
// They serve no reads, so the keeper can show none of them to have lied.
func addUncatchableLiars(s *rig.Swarm) *atomic.Int32 {
	var lies atomic.Int32
	for range 30 {
		api.ReadShelf.Handle(falsifyFingerprints(s, s.AddGuest(), &lies), func(context.Context, rpc.Caller, api.ReadRequest, io.Writer) error {
			return rpc.Errorf(rpc.Busy, "not now")
		})
	}
	s.AwaitGoodHosts()
	return &lies
}

// The honest hosts could fill a group, but only with three guests among them.
func TestLyingGuestsStopNoStoreThatNeedsHonestGuests(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 8, 5)
		for range 3 {
			s.AddGuest()
		}
		s.AwaitGoodHosts()
		s.Put(rig.OwnGroup)
		addUncatchableLiars(s)
		var err error
		for tries := 0; tries < 10 && err == nil; tries++ {
			_, err = s.Client.Put(t.Context(), bytes.NewReader(rig.Random(rig.OwnGroup)), rig.OwnGroup)
		}
		s.Must(err)
	})
}

// B870. Each spoiled try uses up some of the liars.
func TestLyingGuestsThatJoinedFirstDoNotStopStoresForGood(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		network.Closed = true
		s := rig.StartSwarmIn(t, network, 8, 5, settings.DefaultDeadline, false)
		addUncatchableLiars(s)
		for range 3 {
			s.AddGuest()
		}
		s.AwaitGoodHosts()
		for i := range 6 {
			if _, err := s.Client.Put(t.Context(), bytes.NewReader(rig.Random(rig.OwnGroup)), rig.OwnGroup); err != nil && i > 0 {
				t.Fatalf("store %d: %v", i, err)
			}
		}
	})
}

// B870.
func TestGuestsThatNoKeeperCanCatchSpoilOnlyAClientsFirstTries(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1000, rig.OwnGroup} {
		simtest.RunNamed(t, fmt.Sprint(size, " bytes"), func(t *testing.T) {
			s := rig.StartClosedSwarmOf(t, 8, 8)
			lies := addUncatchableLiars(s)
			for range 4 {
				data := rig.Random(size)
				cid, err := s.Client.Put(t.Context(), bytes.NewReader(data), int64(size))
				s.Must(err)
				s.AwaitFile(rig.File{Cid: cid, Data: data})
			}
			before := lies.Load()
			if s.Put(size); before == 0 || lies.Load() != before {
				t.Errorf("the guests lied %d times in the first stores, and %d in the last", before, lies.Load()-before)
			}
		})
	}
}

func TestAHostThatGivesAFalseFingerprintIsNamedAndPassedOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 3)
		liar := s.AddGuest()
		falsifyFingerprints(s, liar, new(atomic.Int32))
		s.AwaitGoodHosts()
		entry, slots := s.Encode(rig.Random(2*erasure.StripeSize + 1))
		op, req := s.ByHand(s.Operator), api.OfferRequest{Files: []slot.Entry{entry}}
		offer := op.Offer(req)
		op.Send(offer, slots, 0, 1, 2, 3)
		op.BlameAllForMismatch(offer)
		s.AwaitWarning("1 hosts have spoiled stores with false fingerprints, such as " + liar.Self.ID().Short())
		s.AddGuest()
		s.AwaitGoodHosts()
		if next := s.ByHand(s.Network.Operator()).Offer(req); slices.Contains(next.Hosts, liar.Peer()) {
			t.Error("another operator is given the same host")
		}
	})
}

func TestAnOperatorThatSendsWrongSlotsHasNoHostNamed(t *testing.T) {
	t.Parallel()
	for _, kind := range []erasure.Kind{erasure.ReedSolomon, erasure.Regenerating, erasure.Lanes} {
		simtest.RunNamed(t, fmt.Sprint(kind), func(t *testing.T) {
			s := rig.NewClosedSwarm(t)
			set, err := s.Set.Open(s.Network.Admin.Network())
			s.Must(err)
			set.Number, set.EarlierCodes = 2, []erasure.Code{s.Code}
			set.Code, err = erasure.NewCode(kind, 3, 6)
			s.Must(err)
			s.Code = set.Code
			s.Announce(identity.SignSet(s.Network.Admin, set))
			c, op := rogue.NewOver(rpctest.Dial(t), s.Afresh(s.Operator), nil), s.ByHand(s.Operator)
			defer c.Close()
			for _, size := range []int64{1, 2*erasure.StripeSize + 1, 2 << 20} {
				encoded := s.Pack(load.NewFile(1, size)).Falsify(s.Code.N - 1)
				offer := op.Offer(api.OfferRequest{Files: []slot.Entry{encoded.Entry}})
				s.Must(c.Send(t.Context(), rogue.Ticket{OfferReply: offer}, encoded, s.Code.N))
				op.BlameAllForMismatch(offer)
				time.Sleep(3 * s.Deadline.Beat())
				if r := s.AnyStatus(); rig.Warns(r, "false fingerprints") {
					t.Fatalf("after %d bytes status warns %q", size, r.Warnings)
				}
			}
		})
	}
}

func TestNoOtherOperatorCountsOnACopyFromWhichOneKeptGuestsOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 5)
		var guests []rpc.Peer
		for range 20 {
			guests = append(guests, s.AddGuest().Peer())
		}
		s.AwaitGoodHosts()
		isGuest := func(host rpc.Peer) bool { return slices.Contains(guests, host) }
		chooser, other := s.ByHand(s.Operator), s.ByHand(s.Network.Operator())
		for chosen := 0; chosen < 2; {
			entry, slots := s.Encode(rig.Random(rig.OwnGroup))
			plain := api.OfferRequest{Files: []slot.Entry{entry}}
			if !slices.ContainsFunc(chooser.OfferAndAbandon(plain).Hosts, isGuest) {
				continue
			}
			chosen++
			offer := chooser.Offer(api.OfferRequest{Files: plain.Files, NoGuests: true})
			if chosen == 2 { // Nor does a guest come in as a replacement.
				host, err := chooser.Replace(api.ReplaceRequest{Ticket: offer.ID, Index: 3, Insist: true})
				s.Must(err)
				offer.Hosts[3] = host
			}
			chooser.Send(offer, slots, 0, 1, 2, 3)
			if slices.ContainsFunc(offer.Hosts, isGuest) || !chooser.Commit(offer).Stored {
				t.Fatalf("the file was not stored without guests: its hosts are %v", offer.Hosts)
			}
			if other.Offer(plain).Stored() {
				t.Error("another operator is told that the file is stored")
			}
		}
	})
}

func TestAStoreThatAvoidsGuestsGetsThemIfTheInvitedHostsAreTooFew(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartClosedSwarmOf(t, 4, 3)
		s.AddGuest()
		s.AddGuest()
		s.AwaitGoodHosts()
		entry, _ := s.Encode(rig.Random(rig.OwnGroup))
		op, req := s.ByHand(s.Operator), api.OfferRequest{Files: []slot.Entry{entry}, NoGuests: true, Insist: true}
		first := op.OfferAndAbandon(req).Hosts[3]
		if req.Avoid = []identity.ID{first.ID}; op.Offer(req).Hosts[3] == first {
			t.Error("the store is given the one guest that it has named")
		}
	})
}

// B940. Each guest runs twice, once on each side of a partition. With them the first keeper has five seats of six, and its backup three.
func TestGuestsThatAnswerBothSidesOfAPartitionHaveNoFileDenied(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const far = "127.0.2.1"
		s := rig.StartSwarmWithoutSides(t, 6, 4)
		guests := []*rig.Node{s.AddGuest(), s.AddGuest()}
		s.AwaitGoodHosts()
		s.AwaitWhole(s.Put(1000))
		s.MoveApart(s.Hosts[1:]...)()
		first := s.StartBackup(far)
		for range 5 {
			s.MoveTo(s.AddInvited(rig.FirstInvitation), netip.MustParseAddr(far))
		}
		for _, guest := range guests {
			s.MoveTo(s.StartHost(s.Afresh(guest.Self)), netip.MustParseAddr(far))
		}
		// By hand, since a client may learn the first keeper's address from the backup, and store there.
		entry, _ := s.Encode(rig.Random(1000))
		op, req := s.ByHand(s.Operator), api.OfferRequest{Files: []slot.Entry{entry}}
		for end := time.Now().Add(s.Deadline.Grace() * 3); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
			first.AwaitNotFound()
			if _, err := op.TryOffer(req); err == nil {
				t.Fatal("the backup takes an offer while the first keeper denies files")
			}
		}
		for _, h := range s.Hosts[1:3] { // two of the three witnesses that the first keeper has by now
			s.MoveTo(h, netip.MustParseAddr(far))
			s.Tell(h, api.News{Keepers: []rpc.Peer{s.Keeper.Peer()}})
		}
		op.Offer(req)
		first.WantNoDenial()
	})
}
