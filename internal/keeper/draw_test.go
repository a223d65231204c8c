package keeper_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// ownGroup is the size of a file that gets a group of its own in a new swarm.
const ownGroup = 3 << 20

func TestOfferingAgainGivesTheSameHosts(t *testing.T) {
	s := newPatientSwarm(t)
	entry, _ := s.encode(random(ownGroup))
	first := s.byHand(s.operator).offerAndAbandon(wire.OfferRequest{Entry: entry})
	check := func(how string, req wire.OfferRequest) {
		if again := s.byHand(s.network.Operator()).offerAndAbandon(req); !slices.Equal(again.Hosts, first.Hosts) {
			t.Errorf("%s, the hosts are %v, and were %v", how, again.Hosts, first.Hosts)
		}
	}
	check("for another operator", wire.OfferRequest{Entry: entry})
	check("with hosts to avoid", wire.OfferRequest{Entry: entry, Avoid: []identity.ID{first.Hosts[0].ID, first.Hosts[1].ID}})
	s.keeper.stop()
	s.start(s.keeper)
	s.await("all hosts to be good again", func() bool {
		return !slices.ContainsFunc(s.hosts, func(h *node) bool { return s.standing(h) != wire.Good })
	})
	check("after a restart", wire.OfferRequest{Entry: entry})
}

func TestAHostThatWasSentNothingIsNotSwapped(t *testing.T) {
	s := newPatientSwarm(t)
	entry, slots := s.encode(random(ownGroup))
	op := s.byHand(s.operator)
	offer := op.offer(wire.OfferRequest{Entry: entry})
	op.send(offer, slots, 1, 2, 3)
	if reply := op.commit(offer); !slices.Equal(reply.Failed, []int{0}) {
		t.Fatalf("a commit got %+v", reply)
	}
	if host, err := op.replace(wire.ReplaceRequest{Ticket: offer.ID}); wire.CodeOf(err) != wire.Conflict {
		t.Fatalf("asking for another host got %v, %v", host, err)
	}
}

func TestPlacesGivenBackDrawNoNewHostsForSmallFiles(t *testing.T) {
	s := newPatientSwarm(t)
	op, sets := s.byHand(s.operator), map[string]bool{}
	for i := range 60 { // three fill a group
		entry := slot.Entry{Size: 1500_000, Code: s.code, Root: slot.Hash{byte(i)}}
		sets[fmt.Sprint(op.offerAndAbandon(wire.OfferRequest{Entry: entry}).Hosts)] = true
	}
	if len(sets) != 1 {
		t.Errorf("without storing a byte, an operator has had %d draws", len(sets))
	}
}
