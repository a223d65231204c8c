package promises

import (
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
)

const (
	// shelvesForLabels is more than a host needs for keepers to go by its labels.
	shelvesForLabels = 48
	// feignedShelves are so few of those that most spot checks miss them.
	feignedShelves = 3
)

// falseLabels has a lost catalog seat a host by the labels of shelves that it has lost. The host answers its challenges so
// slowly that the scan ends before most of them. Another host is back by then, with strays in the same groups.
func falseLabels(s *strike) error {
	hosts, mask, err := s.possess()
	if err != nil {
		return err
	}
	for len(s.shelves(hosts[0])) < shelvesForLabels {
		if !s.await(func() bool { return s.clients.Store(s.ctx, s.clients.Endpoint(), "", s.newFile()) }) {
			return errNoTarget
		}
	}
	return s.withHost(func(away []*node) error {
		freeze, thaw := pause(s, away)
		feign := func() error { return s.feignThroughLostCatalog(hosts[0], mask, away[0]) }
		return s.during(s.fault(away, record.Down), freeze, s.wait(length{2.5, 3}), feign, thaw)
	})
}

// feignThroughLostCatalog deletes some of a host's shelves, of groups in which another host has one too, while the keepers lose their disks.
func (s *strike) feignThroughLostCatalog(host *node, mask *liar.Host, other *node) error {
	holdings, err := mask.Holdings(s.ctx, s.keepers[0].self.ID())
	if err != nil {
		return errors.Join(errNoTarget, err)
	}
	conduct, doomed, shared := liar.Conduct{ProofDelay: s.grace() / 4}, []ledger.Spot(nil), other.disk.Spots()
	for _, shelf := range shuffled(s.rng, s.shelves(host)) {
		id := shelf[0].GroupID
		at := slices.IndexFunc(holdings, func(held api.Holding) bool { return held.Shelf.Group == id })
		if at >= 0 && len(doomed) < feignedShelves && slices.ContainsFunc(shared, func(spot ledger.Spot) bool { return spot.GroupID == id }) {
			conduct.Feigned, doomed = append(conduct.Feigned, holdings[at]), append(doomed, shelf[0])
		}
	}
	if len(doomed) > 0 {
		conduct.Feigned = append(conduct.Feigned, forNextSeat(conduct.Feigned[0]))
	}
	stop, start := kill(s, s.keepers)
	lose := func() error {
		mask.Behave(conduct)
		return s.tamperShelves(s.fault([]*node{host}, record.Erased, record.Dishonest, record.Feigned), host, doomed, ledger.Spot.RemoveShelf)
	}
	err = s.during(s.fault(s.keepers, record.Down, record.Forgets), stop, each(s.keepers, (*node).emptyDisk), s.wait(moment), func() error {
		return errors.Join(lose(), start())
	})
	if err != nil {
		return err
	}
	return s.forGood(s.fault([]*node{host}, record.Dishonest), func() error { return nil })
}

// forNextSeat returns a line of an inventory whose label has been altered to name another seat.
func forNextSeat(held api.Holding) api.Holding {
	signed := *held.Label
	label, _ := signed.Peek() // A keeper signed it.
	label.Shelf = group.ShelfID{Group: label.Shelf.Group, Index: (label.Shelf.Index + 1) % label.Code.N}
	signed.Body = codec.MustMarshal(label)
	held.Shelf, held.Label = label.Shelf, &signed
	return held
}
