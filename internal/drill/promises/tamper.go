package promises

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/ledger"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// sureDamage is how many half-spoiled slots a shelf needs for one round of
// challenges to miss them all less than once in a million times.
const sureDamage = 20

// tamper spoils some slots behind a host's back, and records which.
func (s *strike) tamper(host *node, spots []ledger.Spot, spoil func(ledger.Spot) error, effects ...record.Effect) error {
	f := s.fault([]*node{host}, effects...)
	for _, spot := range spots {
		f.Slots = append(f.Slots, spot.Slot)
	}
	return s.tamperShelves(f, host, spots, spoil)
}

// tamperShelves applies spoil to some spots, and records f for the shelves that they lie on.
func (s *strike) tamperShelves(f record.Fault, host *node, spots []ledger.Spot, spoil func(ledger.Spot) error) error {
	if len(spots) == 0 {
		return errNoTarget
	}
	for _, spot := range spots {
		f.Groups = append(f.Groups, spot.Group)
	}
	f.Groups = slices.Compact(f.Groups)
	return s.during(f, func() error {
		return host.disk.Alter(func([]ledger.Spot) error {
			for _, spot := range spots {
				// The host may just have dropped the shelf.
				if err := spoil(spot); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			return nil
		})
	})
}

// shelves returns a host's slots of acknowledged files, shelf by shelf.
func (s *strike) shelves(host *node) (shelves [][]ledger.Spot) {
	acked := map[string]bool{}
	for _, file := range s.clients.Acked() {
		acked[file.CID] = true
	}
	for _, spot := range host.disk.Spots() {
		switch last := len(shelves) - 1; {
		case !acked[spot.Entry.CID.String()] || spot.Cells() == 0:
		case last >= 0 && shelves[last][0].File == spot.File:
			shelves[last] = append(shelves[last], spot)
		default:
			shelves = append(shelves, []ledger.Spot{spot})
		}
	}
	return shelves
}

// deleteShelves deletes one in every few shelves of a running host.
func deleteShelves(every int) func(*strike) error {
	return func(s *strike) error {
		hosts, err := s.keepHost()
		if err != nil {
			return err
		}
		var firsts []ledger.Spot
		for some := range slices.Chunk(s.shelves(hosts[0]), every) {
			firsts = append(firsts, some[0][0])
		}
		// Frozen, it cannot prove a slot that the ledger has not seen.
		freeze, thaw := pause(s, hosts)
		return s.during(s.fault(hosts, record.Down), freeze, func() error {
			defer thaw()
			f := s.fault(hosts, record.Erased, record.Dishonest)
			return s.tamperShelves(f, hosts[0], firsts, ledger.Spot.RemoveShelf)
		})
	}
}

// deleteOne is the worst case for a keeper: it erases a slot that no reader
// will miss, just after that has passed a challenge.
func deleteOne(s *strike) error {
	_, cid, err := s.storeOwn(record.Cold)
	if err != nil {
		return err
	}
	stored := time.Now()
	var hosts []*node
	s.await(func() bool {
		report, _ := s.clients.Stat(s.ctx, cid) // Without one, there is no host yet.
		hosts = s.free.take(1, func(n *node) bool {
			return slices.ContainsFunc(report.Slots, func(r api.SlotReport) bool { return r.Host == n.self.ID() && r.LastProof.After(stored) })
		})
		return len(hosts) > 0
	})
	if len(hosts) == 0 {
		return errNoTarget
	}
	defer s.free.giveBack(s.grace(), hosts...)
	return s.tamper(hosts[0], hosts[0].spotsOf(cid), ledger.Spot.Erase, record.Erased)
}

func rot(s *strike) error {
	return s.withHost(func(hosts []*node) error {
		spots := shuffled(s.rng, slices.Concat(s.shelves(hosts[0])...))
		i := slices.IndexFunc(spots, func(spot ledger.Spot) bool { return spot.Cells() > 1 })
		if i < 0 {
			return errNoTarget
		}
		s.clients.Follow(spots[i].Entry.CID)
		return s.tamper(hosts[0], spots[i:i+1], func(spot ledger.Spot) error { return spot.Rot(s.rng.Int64N(spot.Cells())) }, record.Rotted)
	})
}

func damage(s *strike) error {
	hosts, err := s.keepHost()
	if err != nil {
		return err
	}
	var fullest []ledger.Spot
	for _, shelf := range s.shelves(hosts[0]) {
		if len(shelf) > len(fullest) {
			fullest = shelf
		}
	}
	effects := []record.Effect{record.Rotted, record.Dishonest}
	if len(fullest) >= sureDamage {
		effects = append(effects, record.Erased)
	}
	return s.tamper(hosts[0], fullest, func(spot ledger.Spot) error {
		var cells []int64
		for cell := int64(0); cell < spot.Cells(); cell += 2 {
			cells = append(cells, cell)
		}
		return spot.Rot(cells...)
	}, effects...)
}

// storeOwn stores a new file, has the reports follow it, and waits for the
// ledger to see it.
func (s *strike) storeOwn(manner record.Manner) (load.File, slot.ContentID, error) {
	file := s.newFile()
	cid, err := s.storeAndFollow(manner, file)
	return file, cid, err
}

func (s *strike) storeAndFollow(manner record.Manner, file load.File) (slot.ContentID, error) {
	cid, err := slot.ParseContentID(file.CID)
	if err != nil {
		return cid, err
	}
	if !s.await(func() bool { return s.clients.Store(s.ctx, s.clients.Endpoint(), manner, file) }) {
		return cid, errNoTarget
	}
	s.clients.Follow(cid)
	s.sleep(s.grace() / 5)
	return cid, nil
}

// spotsOf returns a host's good slots of a file.
func (n *node) spotsOf(cid slot.ContentID) []ledger.Spot {
	return slices.DeleteFunc(n.disk.Spots(), func(spot ledger.Spot) bool { return spot.Entry.CID != cid })
}

// eraseAllBut erases the slots of a file, but for those on a few idle hosts.
func (s *strike) eraseAllBut(keep int, cid slot.ContentID) error {
	return s.spoilAllBut(keep, cid, func(host *node, spots []ledger.Spot) error {
		return s.tamper(host, spots, ledger.Spot.Erase, record.Erased)
	})
}

// spoilAllBut gives spoil each host's slots of a file, but for those on a few idle hosts.
func (s *strike) spoilAllBut(keep int, cid slot.ContentID, spoil func(*node, []ledger.Spot) error) error {
	idle := s.free.idle()
	kept := map[string]int{} // by group: a store that was tried again has been in several
	for _, host := range shuffled(s.rng, s.hosts()) {
		doomed := slices.DeleteFunc(host.disk.Spots(), func(spot ledger.Spot) bool {
			if spot.Entry.CID == cid && kept[spot.Group] < keep && slices.Contains(idle, host) {
				kept[spot.Group]++
				return true
			}
			return spot.Entry.CID != cid
		})
		if err := spoil(host, doomed); err != nil && !errors.Is(err, errNoTarget) {
			return err
		}
	}
	return nil
}

func brink(s *strike) error {
	file, cid, err := s.storeOwn("")
	if err != nil {
		return err
	}
	if err := s.eraseAllBut(s.clients.Settings().Code.K, cid); err != nil {
		return err
	}
	for range 5 {
		s.clients.Fetch(s.ctx, s.clients.Endpoint(), file)
		s.sleep(s.grace() / 5)
	}
	return nil
}

// brinkWithStray leaves a file k slots only with that of a host which was away, and has lost its seat.
func brinkWithStray(s *strike) error {
	_, cid, err := s.storeOwn(record.Cold)
	if err != nil {
		return err
	}
	away := s.free.take(1, func(n *node) bool { return len(n.spotsOf(cid)) > 0 })
	if len(away) == 0 {
		return errNoTarget
	}
	defer s.free.giveBack(s.grace(), away...)
	leave, comeBack := pause(s, away)
	erase := func() error {
		return s.spoilAllBut(s.clients.Settings().Code.K-1, cid, func(host *node, spots []ledger.Spot) error {
			if host == away[0] {
				return nil
			}
			return s.tamper(host, spots, ledger.Spot.Erase, record.Erased)
		})
	}
	return s.during(s.fault(away, record.Down), leave, s.wait(length{1.5, 2}), erase, s.wait(length{0, 2}), comeBack)
}

func lostFile(s *strike) error {
	file, cid, err := s.storeOwn("")
	if err != nil {
		return err
	}
	if err := s.eraseAllBut(s.rng.IntN(s.clients.Settings().Code.K), cid); err != nil {
		return err
	}
	s.clients.Fetch(s.ctx, s.clients.Endpoint(), file)
	return s.wantStored(file)
}

// wantStored stores a file that nothing may keep from being stored, and reads it.
func (s *strike) wantStored(file load.File) error {
	for range 3 {
		if s.clients.Store(s.ctx, s.clients.Endpoint(), record.Insisting, file) {
			break
		}
	}
	s.clients.Fetch(s.ctx, s.clients.Endpoint(), file)
	return nil
}
