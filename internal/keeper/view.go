package keeper

import (
	"iter"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/placement"
	"github.com/ferrowood/holdfast/internal/repair"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// view is the swarm as it looked at the last tick. It never changes, so anyone
// may read it without a lock. It guides choices; what must be true is checked
// again in the write to the catalog.
type view struct {
	self       identity.ID
	session    uint64 // zero while this keeper may not write
	generation catalog.Generation
	sure       bool // the hosts have shown that the catalog knows of all their groups
	surveyed   bool // they have, or have had their time to
	keepers    []catalog.Keeper
	working    []identity.ID
	proofLag   time.Duration // of the slowest keeper
	holdings   repair.Holdings

	// The rest may be older, by up to half a beat. Times are steady ones.
	counted  time.Duration
	hosts    []hostState     // by number
	holders  []repair.Holder // by number; a storm reads them by the million
	sources  []wire.Source   // by number; so do look-ups
	own      []group.HostNum // the hosts that this keeper looks after
	limits   placement.Limits
	limited  time.Duration   // when the limits were worked out
	shaped   time.Duration   // when those of machines and regions last changed
	pool     *placement.Pool // the hosts that are answering and have room
	typical  placement.Means
	capacity capacity
	swarm    repair.Swarm
}

type hostState struct {
	placement.Host
	record  catalog.Host
	shelves int
	feeble  bool
	keeper  identity.ID
	pulse   pulse
	pulseAt time.Time
	dated   time.Duration // if it is ours, the first count that had this pulse
}

// date notes whether there is news of the host since the last count.
func (h *hostState) date(last *hostState, now time.Duration) {
	h.dated = now
	if h.keeper == last.keeper && h.pulseAt.Equal(last.pulseAt) && h.pulse.Standing == last.pulse.Standing && h.pulse.Surveyed == last.pulse.Surveyed {
		h.dated = last.dated
	}
}

// standing is the catalog's verdict on a host or, failing one, its keeper's.
func (h *hostState) standing() wire.Standing {
	switch {
	case h.Num == group.Vacant:
		return wire.Gone
	case h.record.Standing != wire.Good:
		return h.record.Standing
	case h.pulse.Standing == "":
		return wire.Silent
	}
	return h.pulse.Standing
}

// answering reports whether the host may be given new shelves.
func (h *hostState) answering() bool { return h.standing() == wire.Good || h.standing() == wire.Slow }

// reachable reports whether the host, whatever its standing, is there to be read.
func (h *hostState) reachable() bool {
	return h.pulse.Standing == wire.Good || h.pulse.Standing == wire.Slow
}

func (v *view) add(h hostState) {
	if missing := int(h.Num) + 1 - len(v.hosts); missing > 0 {
		v.hosts = append(v.hosts, make([]hostState, missing)...)
		v.holders = append(v.holders, make([]repair.Holder, missing)...)
	}
	v.hosts[h.Num], v.holders[h.Num] = h, h.holder()
	if h.keeper == v.self {
		v.own = append(v.own, h.Num)
	}
}

// host returns a vacant host for a number that the view lacks.
func (v *view) host(num group.HostNum) *hostState {
	if int(num) >= len(v.hosts) {
		return &hostState{}
	}
	return &v.hosts[num]
}

func (v *view) all() iter.Seq[*hostState] {
	return func(yield func(*hostState) bool) {
		for i := range v.hosts {
			if h := &v.hosts[i]; h.Num != group.Vacant && !yield(h) {
				return
			}
		}
	}
}

// shape returns the hosts that make up the network, answering just now or not.
func (v *view) shape() []placement.Host {
	hosts := make([]placement.Host, 0, len(v.hosts))
	for h := range v.all() {
		if h.record.Standing == wire.Good {
			hosts = append(hosts, h.Host)
		}
	}
	return hosts
}

// weigh works out what placement, repair and readers need to know.
func (v *view) weigh() {
	answering, means := make([]*hostState, 0, len(v.hosts)), make([]placement.Means, 0, len(v.hosts))
	for h := range v.all() {
		if h.answering() {
			answering, means = append(answering, h), append(means, placement.Means{Free: h.pulse.Free, Up: h.pulse.Up, Shelves: h.shelves})
		}
	}
	v.typical = placement.Typical(means)
	hosts := make([]placement.Host, len(answering))
	for i, h := range answering {
		h.Weight, h.feeble = placement.Weigh(means[i], v.typical), means[i].Feeble(v.typical)
		hosts[i] = h.Host
	}
	v.pool = placement.NewPool(hosts)

	v.swarm = repair.Swarm{Hosts: make([]repair.Host, len(v.hosts)), Pool: v.pool, Limits: v.limits}
	v.sources = make([]wire.Source, len(v.hosts))
	for h := range v.all() {
		v.sources[h.Num] = h.source(h.record)
		v.swarm.Hosts[h.Num] = repair.Host{
			Host: h.Host, Member: h.record.Standing == wire.Good, Reachable: h.reachable(), Slow: h.pulse.Standing == wire.Slow || h.feeble,
			Free: h.pulse.Free, Spare: h.pulse.Spare, Building: h.pulse.Building, AsOf: h.pulseAt, Word: h.pulse.Word,
		}
	}
}

// sample returns up to n random hosts that are answering and are ok. As far as
// can be they are not slow, and are on different machines, since keys cost nothing.
func (v *view) sample(n int, ok func(*hostState) bool) []*hostState {
	var hosts []*hostState
	for h := range v.all() {
		if h.answering() && ok(h) {
			hosts = append(hosts, h)
		}
	}
	secret.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	var first, again []*hostState
	seen := map[string]bool{}
	for _, h := range hosts {
		if !seen[h.Machine] && h.standing() == wire.Good {
			first, seen[h.Machine] = append(first, h), true
		} else {
			again = append(again, h)
		}
		if len(first) == n {
			break
		}
	}
	return append(first, again...)[:min(n, len(hosts))]
}

func (v *view) keeperOfHost(h catalog.Host) identity.ID {
	if slices.Contains(v.working, h.Keeper) {
		return h.Keeper
	}
	return identity.First(h.Peer.ID[:], v.working)
}

// ours reports whether this keeper looks after a sealed or orphaned group.
func (v *view) ours(id group.ID) bool { return identity.First(id[:], v.working) == v.self }

// taker returns the keeper to which a file should be offered.
func (v *view) taker(cid slot.ContentID) identity.ID { return identity.First(cid[:], v.working) }

// orphaned reports whether a group is open, and its keeper's session is over.
func orphaned(rec *group.Record, keepers []catalog.Keeper) bool {
	return rec.Stage == group.Open && !slices.ContainsFunc(keepers, func(k catalog.Keeper) bool { return k.Session == rec.Owner })
}

// others returns the other live keepers.
func (v *view) others() []wire.Peer {
	var peers []wire.Peer
	for _, k := range v.keepers {
		if k.Peer.ID != v.self {
			peers = append(peers, k.Peer)
		}
	}
	return peers
}

// holder tells repair about the host in a seat.
func (v *view) holder(num group.HostNum) repair.Holder {
	switch {
	case num == group.Vacant:
		return holderOf(catalog.Host{})
	case int(num) >= len(v.holders):
		return repair.Holder{} // it joined since the last count
	}
	return v.holders[num]
}

func (h *hostState) holder() repair.Holder {
	if holder := holderOf(h.record); holder.Presence != repair.Here || !h.pulse.Missed {
		holder.Shed = h.pulse.Shed
		return holder
	}
	return repair.Holder{Presence: repair.Silent, SinceMS: h.pulse.SilentMS}
}

// holderOf goes by the catalog's record alone. The zero record is a vacant seat's.
func holderOf(h catalog.Host) repair.Holder {
	switch h.Standing {
	case wire.Good:
		return repair.Holder{}
	case wire.Leaving:
		return repair.Holder{Presence: repair.Leaving, SinceMS: h.SinceMS}
	}
	// Lies to triers ban a host before they dismiss it.
	failedReaders := dismissed(h) || h.Standing == wire.Banned && h.Convictions > 0
	return repair.Holder{Presence: repair.Gone, SinceMS: h.SinceMS, Dismissed: failedReaders}
}
