package keeper_test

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
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// addUncatchableLiars adds guests that give false fingerprints, and returns the count of their lies.
// They serve no reads, so the keeper can show none of them to have lied.
func (s *swarm) addUncatchableLiars() *atomic.Int32 {
	var lies atomic.Int32
	for range 30 {
		api.ReadShelf.Handle(s.falsifyFingerprints(s.addGuest(), &lies), func(context.Context, rpc.Caller, api.ReadRequest, io.Writer) error {
			return rpc.Errorf(rpc.Busy, "not now")
		})
	}
	s.awaitGoodHosts()
	return &lies
}

// The honest hosts could fill a group, but only with three guests among them.
func TestLyingGuestsStopNoStoreThatNeedsHonestGuests(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 8, 5)
		for range 3 {
			s.addGuest()
		}
		s.awaitGoodHosts()
		s.put(ownGroup)
		s.addUncatchableLiars()
		var err error
		for tries := 0; tries < 10 && err == nil; tries++ {
			_, err = s.client.Put(t.Context(), bytes.NewReader(random(ownGroup)), ownGroup)
		}
		s.must(err)
	})
}

// B870. Each spoiled try uses up some of the liars.
func TestLyingGuestsThatJoinedFirstDoNotStopStoresForGood(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		network := rpctest.NewNetwork()
		network.Closed = true
		s := startSwarmIn(t, network, 8, 5, settings.DefaultDeadline, false)
		s.addUncatchableLiars()
		for range 3 {
			s.addGuest()
		}
		s.awaitGoodHosts()
		for i := range 6 {
			if _, err := s.client.Put(t.Context(), bytes.NewReader(random(ownGroup)), ownGroup); err != nil && i > 0 {
				t.Fatalf("store %d: %v", i, err)
			}
		}
	})
}

// B870.
func TestGuestsThatNoKeeperCanCatchSpoilOnlyAClientsFirstTries(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1000, ownGroup} {
		simtest.RunNamed(t, fmt.Sprint(size, " bytes"), func(t *testing.T) {
			s := startClosedSwarmOf(t, 8, 8)
			lies := s.addUncatchableLiars()
			for range 4 {
				data := random(size)
				cid, err := s.client.Put(t.Context(), bytes.NewReader(data), int64(size))
				s.must(err)
				s.awaitFile(file{cid, data})
			}
			before := lies.Load()
			if s.put(size); before == 0 || lies.Load() != before {
				t.Errorf("the guests lied %d times in the first stores, and %d in the last", before, lies.Load()-before)
			}
		})
	}
}

func TestAHostThatGivesAFalseFingerprintIsNamedAndPassedOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 3)
		liar := s.addGuest()
		s.falsifyFingerprints(liar, new(atomic.Int32))
		s.awaitGoodHosts()
		entry, slots := s.encode(random(2*erasure.StripeSize + 1))
		op, req := s.byHand(s.operator), api.OfferRequest{Files: []slot.Entry{entry}}
		offer := op.offer(req)
		op.send(offer, slots, 0, 1, 2, 3)
		op.blameAllForMismatch(offer)
		s.awaitWarning("1 hosts have spoiled stores with false fingerprints, such as " + liar.self.ID().Short())
		s.addGuest()
		s.awaitGoodHosts()
		if next := s.byHand(s.network.Operator()).offer(req); slices.Contains(next.Hosts, liar.peer()) {
			t.Error("another operator is given the same host")
		}
	})
}

// blameAllForMismatch commits a ticket whose fingerprints disagree, and gives it back with every host named.
func (op byHand) blameAllForMismatch(offer api.OfferReply) {
	op.s.Helper()
	if reply := op.commit(offer); reply.Mismatch == nil {
		op.s.Fatalf("a commit got %+v", reply)
	}
	req := api.AbandonRequest{Ticket: offer.ID}
	for i := range offer.Hosts {
		req.Failed = append(req.Failed, i)
	}
	_, err := api.Abandon.Do(op.s.Context(), op.c, op.s.keeper.peer(), req)
	op.s.must(err)
}

func TestAnOperatorThatSendsWrongSlotsHasNoHostNamed(t *testing.T) {
	t.Parallel()
	for _, kind := range []erasure.Kind{erasure.ReedSolomon, erasure.Regenerating, erasure.Lanes} {
		simtest.RunNamed(t, fmt.Sprint(kind), func(t *testing.T) {
			s := newClosedSwarm(t)
			set, err := s.set.Open(s.network.Admin.Network())
			s.must(err)
			set.Number, set.EarlierCodes = 2, []erasure.Code{s.code}
			set.Code, err = erasure.NewCode(kind, 3, 6)
			s.must(err)
			s.code = set.Code
			s.announce(identity.SignSet(s.network.Admin, set))
			c, op := rogue.NewOver(rpctest.Dial(t), s.afresh(s.operator), nil), s.byHand(s.operator)
			defer c.Close()
			for _, size := range []int64{1, 2*erasure.StripeSize + 1, 2 << 20} {
				encoded := s.pack(load.NewFile(1, size)).Falsify(s.code.N - 1)
				offer := op.offer(api.OfferRequest{Files: []slot.Entry{encoded.Entry}})
				s.must(c.Send(t.Context(), rogue.Ticket{OfferReply: offer}, encoded, s.code.N))
				op.blameAllForMismatch(offer)
				time.Sleep(3 * s.deadline.Beat())
				if r := s.anyStatus(); warns(r, "false fingerprints") {
					t.Fatalf("after %d bytes status warns %q", size, r.Warnings)
				}
			}
		})
	}
}

func TestNoOtherOperatorCountsOnACopyFromWhichOneKeptGuestsOut(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 5)
		var guests []rpc.Peer
		for range 20 {
			guests = append(guests, s.addGuest().peer())
		}
		s.awaitGoodHosts()
		isGuest := func(host rpc.Peer) bool { return slices.Contains(guests, host) }
		chooser, other := s.byHand(s.operator), s.byHand(s.network.Operator())
		for chosen := 0; chosen < 2; {
			entry, slots := s.encode(random(ownGroup))
			plain := api.OfferRequest{Files: []slot.Entry{entry}}
			if !slices.ContainsFunc(chooser.offerAndAbandon(plain).Hosts, isGuest) {
				continue
			}
			chosen++
			offer := chooser.offer(api.OfferRequest{Files: plain.Files, NoGuests: true})
			if chosen == 2 { // Nor does a guest come in as a replacement.
				host, err := chooser.replace(api.ReplaceRequest{Ticket: offer.ID, Index: 3, Insist: true})
				s.must(err)
				offer.Hosts[3] = host
			}
			chooser.send(offer, slots, 0, 1, 2, 3)
			if slices.ContainsFunc(offer.Hosts, isGuest) || !chooser.commit(offer).Stored {
				t.Fatalf("the file was not stored without guests: its hosts are %v", offer.Hosts)
			}
			if other.offer(plain).Stored() {
				t.Error("another operator is told that the file is stored")
			}
		}
	})
}

func TestAStoreThatAvoidsGuestsGetsThemIfTheInvitedHostsAreTooFew(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startClosedSwarmOf(t, 4, 3)
		s.addGuest()
		s.addGuest()
		s.awaitGoodHosts()
		entry, _ := s.encode(random(ownGroup))
		op, req := s.byHand(s.operator), api.OfferRequest{Files: []slot.Entry{entry}, NoGuests: true, Insist: true}
		first := op.offerAndAbandon(req).Hosts[3]
		if req.Avoid = []identity.ID{first.ID}; op.offer(req).Hosts[3] == first {
			t.Error("the store is given the one guest that it has named")
		}
	})
}

// B940. Each guest runs twice, once on each side of a partition. With them the first keeper has five seats of six, and its backup three.
func TestGuestsThatAnswerBothSidesOfAPartitionHaveNoFileDenied(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const far = "127.0.2.1"
		s := startSwarmWithoutSides(t, 6, 4)
		guests := []*node{s.addGuest(), s.addGuest()}
		s.awaitGoodHosts()
		s.awaitWhole(s.put(1000))
		s.moveApart(s.hosts[1:]...)()
		first := s.startBackup(far)
		for range 5 {
			s.moveTo(s.addInvited(firstInvitation), netip.MustParseAddr(far))
		}
		for _, guest := range guests {
			s.moveTo(s.startHost(s.afresh(guest.self)), netip.MustParseAddr(far))
		}
		// By hand, since a client may learn the first keeper's address from the backup, and store there.
		entry, _ := s.encode(random(1000))
		op, req := s.byHand(s.operator), api.OfferRequest{Files: []slot.Entry{entry}}
		for end := time.Now().Add(s.deadline.Grace() * 3); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
			first.awaitNotFound()
			if _, err := op.tryOffer(req); err == nil {
				t.Fatal("the backup takes an offer while the first keeper denies files")
			}
		}
		for _, h := range s.hosts[1:3] { // two of the three witnesses that the first keeper has by now
			s.moveTo(h, netip.MustParseAddr(far))
			s.tell(h, api.News{Keepers: []rpc.Peer{s.keeper.peer()}})
		}
		op.offer(req)
		first.wantNoDenial()
	})
}
