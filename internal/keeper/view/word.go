package view

import (
	"bytes"
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Unheard returns the hosts that may hold files that the catalog has forgotten: those that it knows
// or a tally names, and that have not shown their shelves. Each has the seats that a tally gave it, if any.
func (v *View) Unheard() (unheard group.Holders) {
	g, seats := v.Generation, map[identity.ID]int64{}
	for _, h := range slices.Concat(v.awaited()...) {
		seats[h.Host] = max(seats[h.Host], h.Seats)
	}
	for h := range v.All() {
		switch id, standing := h.Record.Peer.ID, h.Record.Standing; {
		case h.Status.Heard == g.Number || v.mayStayAway(h):
			delete(seats, id)
		case standing == api.Good || standing == api.Leaving || standing == api.Gone && g.AfterWordLapsed(h.Record.Revision):
			seats[id] += 0
		}
	}
	for id, held := range seats {
		unheard = append(unheard, group.Holder{Host: id, Seats: held})
	}
	slices.SortFunc(unheard, func(a, b group.Holder) int { return bytes.Compare(a.Host[:], b.Host[:]) })
	return unheard
}

// Forgotten returns the hosts that held seats in lost history, and have neither shown their shelves since nor been revoked.
// Neither the admin's word nor a restart makes them fewer. They may have any vacant seat, and groups that the catalog has never heard of.
func (v *View) Forgotten(trust *identity.Trust) (hosts []identity.ID) {
	g, away := v.Generation, map[identity.ID]bool{}
	for _, id := range g.Forgotten() {
		away[id] = true
	}
	maps.DeleteFunc(away, func(id identity.ID, _ bool) bool { return trust.Revoked(id) })
	for h := range v.All() {
		if h.Status.Scanned == g.Number {
			delete(away, h.Record.Peer.ID)
		}
	}
	return slices.SortedFunc(maps.Keys(away), func(a, b identity.ID) int { return bytes.Compare(a[:], b[:]) })
}

// HasShown reports whether a host's inventory has been taken in this generation.
func (v *View) HasShown(num group.HostNum) bool {
	return v.Host(num).Status.Scanned == v.Generation.Number
}

// TooManyUnheard reports whether the hosts that are away after a restart could hide that the keepers' disks are old.
//
// Fewer than k could not, under any code that the set names: a file that is still promised is on k honest hosts, so one
// of them has shown it. A large swarm loses more than k hosts during any restart, so hosts with a tenth of the seats may
// be away too. Every host is given the catalog's mark every few beats, and none of the others has shown a later one.
func (v *View) TooManyUnheard(set identity.Set) bool {
	unheard := v.Unheard()
	_, away := seatsOf(unheard)
	_, all := seatsOf(v.Generation.Awaited().Holders)
	return len(unheard) >= set.LeastK() && (all == 0 || 10*away > all)
}

// LacksEvidence reports whether the keepers cannot end their wait with what they have heard so far.
func (v *View) LacksEvidence(set identity.Set) bool {
	return v.Generation.WordWanted() || v.Generation.WordSuspended() && v.TooManyUnheard(set) || v.LostWitnesses()
}

// WantsWord reports whether only the admin, or the return of hosts, can end the keepers' wait. Hosts that have yet to be asked may end it too.
func (v *View) WantsWord(set identity.Set) bool {
	return v.LacksEvidence(set) && (v.Generation.WordWanted() || v.LostWitnesses() || !v.Asking)
}

// WitnessesInReach reports whether enough witnesses for the catalog to be believed have been silent for less than a grace, or are among some that have just answered.
func (v *View) WitnessesInReach(answered []identity.ID) bool {
	return v.witnessesThat(func(h *Host) bool {
		return !h.Retired() && v.CanTestify(h) && (!h.Stale || slices.Contains(answered, h.Record.Peer.ID))
	}) >= v.quorum.Read
}

// WordResumes reports whether the admin's word holds again after a restart. It waits for a grace, in
// which hosts that this catalog has never known join again, and may show that its disks were old.
func (v *View) WordResumes(set identity.Set, d settings.Deadline) bool {
	return v.Generation.WordSuspended() && v.Phase == Complete && v.ScanAge > d.Grace() && !v.LacksEvidence(set)
}
