package view

import (
	"bytes"
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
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
		case h.Status.Heard == g.Number:
			delete(seats, id)
		case standing == api.Good || standing == api.Leaving || standing == api.Gone && h.Record.Revision > g.Word.Lapsed:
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
	for _, id := range g.Forgotten {
		away[id] = true
	}
	if g.Forgot(g.Wait.Tally.Signed) { // A keeper of an earlier version saves no such list.
		for _, id := range g.Wait.Tally.Hosts() {
			away[id] = true
		}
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

// AwaitsTrash reports whether so many hosts could not show their trash that it may keep a forgotten file.
func (v *View) AwaitsTrash(k int) bool { return v.Unread >= k && !v.Generation.Word.CoversTrash }

// WantsWord reports whether only the admin, or the return of hosts, can let keepers say not_found.
// A file that is still promised is on k honest hosts, so with fewer unheard one of them has shown it.
func (v *View) WantsWord(k int) bool {
	state := v.Generation.Word.State
	return state == catalog.Wanted || state == catalog.Suspended && len(v.Unheard()) >= k || v.LostWitnesses() || v.AwaitsTrash(k)
}

// WordResumes reports whether the admin's word holds again after a restart. It waits for a grace, in
// which hosts that this catalog has never known join again, and may show that its disks were old.
func (v *View) WordResumes(network settings.Network) bool {
	return v.Generation.Word.State == catalog.Suspended && v.Phase == Complete &&
		v.ScanAge > network.Deadline.Grace() && !v.WantsWord(network.Code.K)
}
