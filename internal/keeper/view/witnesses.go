package view

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Package witness has the rule that these counts serve.

// CountWitnesses must follow each count of the hosts.
func (v *View) CountWitnesses(code erasure.Code) {
	v.quorum, v.Witnessed = QuorumOf(v.Generation.Witnesses(), code), v.WitnessedSince(v.Generation.Witnesses(), code)
}

// WitnessedSince returns the latest time since which enough hosts of a list have answered for it to vouch for the catalog. It is zero if there is none.
func (v *View) WitnessedSince(list group.Holders, code erasure.Code) time.Time {
	if len(list) == 0 {
		return time.Time{}
	}
	listed, _ := seatsOf(list)
	times := make([]time.Time, 0, len(list))
	for h := range v.All() {
		if listed[h.Record.Peer.ID] > 0 && v.CanTestify(h) {
			times = append(times, h.StatusAt)
		}
	}
	slices.SortFunc(times, func(a, b time.Time) int { return b.Compare(a) })
	return times[:len(list)][QuorumOf(list, code).Read-1]
}

// CanTestify reports whether a host has shown what it remembers since the catalog may last have gone back, and has kept its disk.
func (v *View) CanTestify(h *Host) bool {
	return h.Status.Heard >= v.Generation.Origin() && !v.hasForgotten(h)
}

func (v *View) hasForgotten(h *Host) bool {
	return h.Status.NoTally && !v.Generation.Unfounded()
}

// MissedWitnesses returns those that have not answered since a time, if the rest are too few for the catalog to be believed.
func (v *View) MissedWitnesses(since time.Time) group.Holders {
	list, answered := v.Generation.Witnesses(), map[identity.ID]bool{}
	if v.Witnessed.After(since) {
		return nil
	}
	for h := range v.All() {
		answered[h.Record.Peer.ID] = h.StatusAt.After(since) && v.CanTestify(h)
	}
	return slices.DeleteFunc(slices.Clone(list), func(h group.Holder) bool { return answered[h.Host] })
}

// LostWitnesses reports whether so many have been given up, or have lost their disks, that the rest are too few for the catalog to be believed.
func (v *View) LostWitnesses() bool {
	return v.witnessesThat(func(h *Host) bool { return !h.Retired() && !v.hasForgotten(h) }) < v.quorum.Read
}

// LacksWriteQuorum reports whether so many witnesses are known to be away that no store could be acknowledged.
func (v *View) LacksWriteQuorum() bool {
	return !v.hasWriteQuorum(func(h *Host) bool { return h.MayAnswer() && h.Status.Standing != api.Silent && !h.Status.Missed })
}

// MayAnswer is false for a host that has been given up, and has not been heard from since.
func (h *Host) MayAnswer() bool { return !h.Retired() || h.Reachable() && !h.Stale }

func (v *View) hasWriteQuorum(ok func(*Host) bool) bool {
	return v.witnessesThat(ok) >= v.quorum.Write
}

func (v *View) witnessesThat(ok func(*Host) bool) (count int) {
	listed, _ := seatsOf(v.Generation.Witnesses())
	for h := range v.All() {
		if listed[h.Record.Peer.ID] > 0 && ok(h) {
			count++
		}
	}
	return count
}

// usualWitnesses is 2n-1 under the default code. Under a smaller one, a few hosts would be a third of the list.
const usualWitnesses = 47

// ChooseWitnesses returns up to 2n-1 hosts that are in good standing and ok, and in a closed network up to [usualWitnesses].
// Keys cost nothing and age cannot be forged, so they are the oldest, as far as those are on different machines and in different regions.
// Guests are chosen only where there is no other host.
func (v *View) ChooseWitnesses(code erasure.Code, ok func(*Host) bool) (list group.Holders) {
	var hosts, guests []*Host
	for h := range v.All() {
		if h.Record.Standing != api.Good && !v.isReturningWitness(h) || !ok(h) {
			continue
		} else if h.Guest {
			guests = append(guests, h)
		} else {
			hosts = append(hosts, h)
		}
	}
	if len(hosts) == 0 {
		hosts = guests
	}
	slices.SortStableFunc(hosts, func(a, b *Host) int { return cmp.Or(newcomersLast(a, b), min(b.Shelves, 1)-min(a.Shelves, 1)) })
	crowd := crowdingOf(hosts, code.N-code.K)
	slices.SortStableFunc(hosts, func(a, b *Host) int { return cmp.Or(newcomersLast(a, b), crowd[a]-crowd[b]) })
	var chosen []*Host
	for i, h := range hosts[:min(len(hosts), max(2*code.N-1, usualWitnesses), group.MaxWitnesses)] {
		wanted := i < 2*code.N-1 || v.Closed && !h.Guest && crowd[h] == 0
		// Beside n older hosts, n-k newcomers cannot take a quorum with them.
		if wanted && (!h.Newcomer || hosts[0].Newcomer || i < 2*code.N-code.K) {
			chosen = append(chosen, h)
		}
	}
	for _, h := range chosen[:lengthToOutlastAMachine(chosen, code)] {
		list = append(list, group.Holder{Host: h.Record.Peer.ID, Seats: 1})
	}
	slices.SortFunc(list, func(a, b group.Holder) int { return bytes.Compare(a.Host[:], b.Host[:]) })
	return list
}

// isReturningWitness reports whether a witness answers again after an outage, and has yet to prove its shelves. It must keep its
// place: such hosts are enough to let the list be replaced, and the few that had stayed would else be all of it.
func (v *View) isReturningWitness(h *Host) bool {
	return h.Record.Standing == api.Gone && !h.StatusAt.IsZero() && !h.Stale && !h.Record.SentAway && !h.Revoked && v.Generation.Witnesses().Has(h.Record.Peer.ID)
}

// lengthToOutlastAMachine returns how many of some hosts make the longest list that could lose any two machines, or failing that one.
// It must still be able to lose n-k hosts. If there is no such list, it takes them all.
func lengthToOutlastAMachine(hosts []*Host, code erasure.Code) int {
	var two, one, most int
	onMachine, all := map[string]int{}, make(group.Holders, len(hosts))
	for i, h := range hosts {
		onMachine[h.Machine]++
		most = max(most, onMachine[h.Machine])
		spare := i + 1 - QuorumOf(all[:i+1], code).Read
		if spare >= max(2*most, code.N-code.K) {
			two = i + 1
		} else if spare >= max(most, code.N-code.K) {
			one = i + 1
		}
	}
	return cmp.Or(two, one, len(hosts))
}

func newcomersLast(a, b *Host) int {
	switch {
	case a.Newcomer == b.Newcomer:
		return 0
	case a.Newcomer:
		return 1
	}
	return -1
}

// crowdingOf returns, for each host, how many before it share its machine, and one more if perRegion of them share its region.
func crowdingOf(hosts []*Host, perRegion int) map[*Host]int {
	crowd, onMachine, inRegion := make(map[*Host]int, len(hosts)), map[string]int{}, map[string]int{}
	for _, h := range hosts {
		if crowd[h] = onMachine[h.Machine]; h.Record.Region != "" && inRegion[h.Record.Region] >= perRegion {
			crowd[h]++
		}
		onMachine[h.Machine]++
		inRegion[h.Record.Region]++
	}
	return crowd
}
