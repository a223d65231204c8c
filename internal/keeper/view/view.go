// Package view is a keeper's picture of the swarm at one moment, and all that can
// be worked out from that alone. It does no I/O.
package view

import (
	"cmp"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/forecast"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// View is the swarm as it looked at the last tick. It never changes, so anyone
// may read it without a lock. It guides choices; what must be true is checked
// again in the write to the catalog.
//
// A view takes 65 MB at the target, and a pointer to one of its hosts keeps most of that alive.
// So work that may wait long for a host must copy what it needs, and take a new view afterwards.
type View struct {
	Self       identity.ID
	Session    uint64 // zero while this keeper may not write
	Generation belief.Generation
	Clock      group.Instant // see [catalog.Catalog.Clock]
	Phase      Phase
	ScanAge    time.Duration // since this keeper began the generation's recovery scan
	Asking     bool          // see [Scan.Asking]
	Refilling  bool          // see [Refill]
	Trickling  bool          // likewise, of its last seats
	Keepers    []catalog.Keeper
	Working    []identity.ID // the keepers that share out the hosts, groups and stores
	Reserve    []identity.ID // members that could, and leave their processors to etcd
	ProofLag   time.Duration // of the slowest keeper
	Holdings   forecast.Holdings

	// The rest may be older, by up to half a beat. Times are steady ones.
	Counted   time.Duration
	Hosts     []Host           // by number
	holders   []seats.Holder   // by number; a storm reads them by the million
	unusual   []bool           // which of those are not zero; this fits the processor's cache
	sources   []api.Source     // by number; so do look-ups
	Own       []group.HostNum  // the hosts that this keeper looks after
	Limits    placement.Limits // for new groups
	Closed    bool             // most seats are for invited hosts
	Sides     int              // how many are in force
	Unsigned  bool             // see [identity.Set.SilentOnSides]
	SetNumber uint64           // of the signed set by which guests were told from invited hosts
	Guarded   bool             // see [View.HasOlderHolders]; for new groups
	Limited   time.Duration    // when the limits were worked out
	Shaped    time.Duration    // when that of machines last changed
	Pool      *placement.Pool  // the hosts that are answering and have room
	Link      int64            // of the host of a typical shelf, in bytes a second; zero if unknown
	DownLink  int64            // the same, for what it can receive
	Holders   int              // hosts that are answering, and have shelves
	Guests    int              // that have shelves
	Unseen    int              // hosts that may have copies of which the catalog has yet to learn; see [Status.SparesKnown]
	Capacity  Capacity
	Room      Room
	Reach     judge.Reach // how many seats the keepers miss, all together
	Heard     time.Time   // see [View.HeardSince]; zero while the keeper suspects its own network
	Swarm     planner.Swarm
	Codes     catalog.Codes // of the groups
	// EarlierLimits has the limits for each of Codes, but for that of new groups.
	EarlierLimits map[erasure.Code]placement.Limits
	// Witnessed is [View.WitnessedSince] for the generation's witnesses.
	Witnessed time.Time
	quorum    Quorum
	rival     rivalTimer
	// Rebuilds has the shelves for whose rebuilding hosts have shown a keeper's order.
	Rebuilds map[group.ID]shelves.Table
}

// Recount begins a count of the hosts, which [View.Add] and [View.Weigh] complete. It makes room for numbers below size.
func (v *View) Recount(size int) {
	v.Hosts, v.holders, v.unusual = make([]Host, 0, size), make([]seats.Holder, 0, size), make([]bool, 0, size)
	v.Own, v.Guests, v.Unseen = nil, 0, 0
}

// Add counts a host.
func (v *View) Add(h Host) {
	if size := int(h.Num) + 1; size > len(v.Hosts) {
		v.Hosts, v.holders, v.unusual = grown(v.Hosts, size), grown(v.holders, size), grown(v.unusual, size)
	}
	v.Hosts[h.Num], v.holders[h.Num] = h, h.holder()
	v.unusual[h.Num] = v.holders[h.Num] != seats.Holder{}
	if h.Guest && h.Shelves > 0 {
		v.Guests++
	}
	if h.Keeper == v.Self {
		v.Own = append(v.Own, h.Num)
	}
}

// Rebuilding reports whether a host in reach has an order to rebuild one of a group's shelves.
func (v *View) Rebuilding(id group.ID) bool {
	return slices.ContainsFunc(v.Rebuilds[id], func(shelf shelves.Row) bool { return v.Host(shelf.Host).Reachable() })
}

// grown lengthens a table whose spare room has never been written to.
func grown[Row any](table []Row, size int) []Row { return slices.Grow(table, size-len(table))[:size] }

// Host returns a vacant host for a number that the view lacks.
func (v *View) Host(num group.HostNum) *Host {
	if int(num) >= len(v.Hosts) {
		return &Host{}
	}
	return &v.Hosts[num]
}

// All yields every host.
func (v *View) All() iter.Seq[*Host] {
	return func(yield func(*Host) bool) {
		for i := range v.Hosts {
			if h := &v.Hosts[i]; h.Num != group.Vacant && !yield(h) {
				return
			}
		}
	}
}

// Shape returns the hosts that are in good standing in the catalog, whether or not they are
// answering now.
func (v *View) Shape() []placement.Host {
	hosts, shelf := make([]placement.Host, 0, len(v.Hosts)), placement.ShelfSize(v.HeldByEach(), 0, 0, 0)
	for h := range v.All() {
		if h.Record.Standing == api.Good {
			host := h.Host
			host.Full = h.Reachable() && h.Status.Free < shelf
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// HasOlderHolders reports whether k hosts in good standing that are neither newcomers nor guests hold files, or may do
// so and have yet to show a lost catalog their shelves. Such a swarm would rather refuse a store than depend on its newcomers.
// Keys that hold nothing do not count, or a few old ones with no disk could stop all stores.
func (v *View) HasOlderHolders(k int) bool {
	for h := range v.All() {
		older := !h.Newcomer && h.Shelves > 0 || v.CatchingUp() && !v.HasShown(h.Num)
		if older && !h.Guest && h.Record.Standing == api.Good {
			k--
		}
	}
	return k <= 0
}

// SetLimits works out the limits for new groups, and for the groups of each other code.
func (v *View) SetLimits(forNewFiles erasure.Code) {
	v.Limits, v.EarlierLimits = v.Tightest(forNewFiles), map[erasure.Code]placement.Limits{}
	for _, count := range v.Codes {
		if count.Code != forNewFiles {
			v.EarlierLimits[count.Code] = v.Tightest(count.Code)
		}
	}
}

// HasLimits reports whether there are limits for the code of every group.
func (v *View) HasLimits(forNewFiles erasure.Code) bool {
	return !slices.ContainsFunc(v.Codes, func(count catalog.CodeCount) bool {
		_, has := v.EarlierLimits[count.Code]
		return !has && count.Code != forNewFiles
	})
}

// SamePerMachine reports whether each limit on machines is as in an earlier view.
func (v *View) SamePerMachine(last *View) bool {
	same := func(a, b placement.Limits) bool { return a.PerMachine == b.PerMachine }
	return same(v.Limits, last.Limits) && maps.EqualFunc(v.EarlierLimits, last.EarlierLimits, same)
}

// codesOr returns the codes of the groups. While there is none, it counts one group of new files.
func (v *View) codesOr(forNewFiles erasure.Code) catalog.Codes {
	if len(v.Codes) == 0 {
		return catalog.Codes{{Code: forNewFiles, Groups: 1}}
	}
	return v.Codes
}

// Tightest returns the limits for the groups of a code.
func (v *View) Tightest(code erasure.Code) placement.Limits {
	if v.HasOlderHolders(code.K) {
		return placement.Guarded(code, v.Shape())
	}
	return placement.Tightest(code, v.Shape())
}

// HeldByEach returns the mean bytes of the hosts that hold any.
func (v *View) HeldByEach() int64 { return v.Holdings.Bytes / int64(max(1, v.Holders)) }

// Weigh completes a count: it works out the hosts' weights, and the tables that placement,
// repair and look-ups read.
func (v *View) Weigh() {
	answering, onMachine := make([]*Host, 0, len(v.Hosts)), make(map[string]int, len(v.Hosts))
	guestsOn, seatsOn := map[string]int{}, make(map[string]int, len(v.Hosts))
	for h := range v.All() {
		if seatsOn[h.Machine] += h.Shelves - h.Unfilled; !h.Answering() {
			continue
		} else if answering = append(answering, h); h.Guest {
			guestsOn[h.Machine]++
		} else {
			onMachine[h.Machine]++
		}
	}
	// Guests have no say in what is typical, and take no weight from an invited host on their machine.
	means, invited := make([]placement.Means, len(answering)), make([]placement.Means, 0, len(answering))
	v.Holders = 0
	for i, h := range answering {
		means[i] = h.means(onMachine[h.Machine] - 1)
		if h.Guest {
			means[i].Siblings += guestsOn[h.Machine]
		} else {
			invited = append(invited, means[i])
		}
		v.Holders += min(1, h.Shelves)
	}
	typical := placement.Typical(invited)
	v.Link, v.DownLink = placement.Link(invited), placement.DownLink(invited)
	typicals := placement.BySide(invited, typical, func(side uint8) int64 { return v.Codes.Sum(identity.Side{Number: side, Of: uint8(v.Sides)}.Seats) })
	type owner struct {
		machine string
		guest   bool
	}
	loads := map[owner]placement.Load{}
	for i, h := range answering {
		if of := (owner{h.Machine, h.Guest}); means[i].Siblings > 0 {
			loads[of] = loads[of].With(means[i], typicals[h.Side.Number])
		}
	}
	hosts := make([]placement.Host, len(answering))
	for i, h := range answering {
		h.Weight = placement.Weigh(means[i], typicals[h.Side.Number]) * loads[owner{h.Machine, h.Guest}].OfMachine()
		h.SlowLink = means[i].SlowLink(typical)
		hosts[i] = h.Host
	}
	v.Pool = placement.NewPool(hosts)

	v.Swarm = planner.Swarm{Hosts: make([]planner.Host, len(v.Hosts)), Pool: v.poolForRepairs(hosts, &typicals), Limits: v.Limits, EarlierLimits: v.EarlierLimits, Closed: v.Closed, Link: cmp.Or(v.Link, AssumedLink)}
	v.Swarm.Sides, v.Swarm.UnsignedInvitations = v.Sides, v.unsignedInvitations()
	v.sources, v.Rebuilds = make([]api.Source, len(v.Hosts)), make(map[group.ID]shelves.Table, len(v.Rebuilds))
	for h := range v.All() {
		for _, order := range h.Status.Orders {
			v.Rebuilds[order.Shelf.Group] = append(v.Rebuilds[order.Shelf.Group], shelves.Row{Index: order.Shelf.Index, Host: h.Num, State: shelves.Building})
		}
		v.sources[h.Num] = h.Source(h.Record)
		outOfReach := h.Record.TakesRepairs() && (h.OutOfReach() || h.Record.Standing != api.Good) // Either may have the news first.
		v.Swarm.SomeOutOfReach = v.Swarm.SomeOutOfReach || outOfReach
		v.Swarm.Hosts[h.Num] = planner.Host{
			Host: h.Host, Member: h.Record.TakesRepairs(), OutOfReach: outOfReach, Reachable: h.Reachable(), ReachedByOthers: h.Status.Reached,
			Slow: h.Status.Standing == api.Slow || h.SlowLink, Up: h.Status.Up,
			Free: h.Status.Free, Unwritable: h.Status.Unwritable, Shedding: h.Status.Shed != 0, Spare: h.Status.Spare, Orders: h.Status.Orders,
			AsOf: h.StatusAt, StatusCount: h.Status.Replies, MostlyDown: h.MostlyDown, BanWaits: h.Record.BanWaits(), ForLosses: v.Room.forLosses(h),
			Seats: h.Shelves - h.Unfilled, Surplus: h.means(0).Surplus(seatsOn[h.Machine], typicals[h.Side.Number]),
		}
	}
}

// Sample returns up to n random hosts that are answering and are ok. As far as
// can be they are not slow, and are on different machines, since keys cost nothing.
func (v *View) Sample(rng *rand.Rand, n int, ok func(*Host) bool) []*Host {
	var hosts []*Host
	for h := range v.All() {
		if h.Answering() && ok(h) {
			hosts = append(hosts, h)
		}
	}
	rng.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	var first, again []*Host
	seen := map[string]bool{}
	for _, h := range hosts {
		if !seen[h.Machine] && h.Standing() == api.Good {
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

// SampleBySeats returns up to n hosts that are answering and are ok, each drawn in
// proportion to the seats that it holds, so that making keys earns no say. Hosts
// that are out of reach are drawn only when no other has a seat, and those with no seat only when none has one.
func (v *View) SampleBySeats(rng *rand.Rand, n int, ok func(*Host) bool) []*Host {
	holders, seats := v.holdersThat(func(h *Host) bool { return h.Answering() && ok(h) })
	if seats == 0 {
		holders, seats = v.holdersThat(func(h *Host) bool { return h.lastResort() && ok(h) })
	}
	if seats == 0 {
		return v.Sample(rng, n, ok)
	}
	n = min(n, len(holders))
	for i := range n {
		j := i
		for seat := rng.IntN(seats); seat >= holders[j].Shelves; j++ {
			seat -= holders[j].Shelves
		}
		holders[i], holders[j], seats = holders[j], holders[i], seats-holders[j].Shelves
	}
	return holders[:n]
}

// holdersThat returns the hosts that have seats and are ok, and how many seats they have in all.
func (v *View) holdersThat(ok func(*Host) bool) (holders []*Host, seats int) {
	for h := range v.All() {
		if h.Shelves > 0 && ok(h) {
			holders, seats = append(holders, h), seats+h.Shelves
		}
	}
	return holders, seats
}

// CanWork reports whether a keeper is working or in reserve. It may then probe hosts, and be given those that only it reaches.
func (v *View) CanWork(keeper identity.ID) bool {
	return slices.Contains(v.Working, keeper) || slices.Contains(v.Reserve, keeper)
}

// AllCanWork reports whether no keeper with a session has given up its work.
func (v *View) AllCanWork() bool { return len(v.Working)+len(v.Reserve) == len(v.Keepers) }

// KeeperOfHost returns the keeper that is to look after a host.
func (v *View) KeeperOfHost(h catalog.Host) identity.ID {
	steady := func(k catalog.Keeper) bool { return k.Peer.ID == h.Keeper && !k.Unsteady }
	if v.CanWork(h.Keeper) || h.KeeperRested && slices.ContainsFunc(v.Keepers, steady) {
		return h.Keeper
	}
	return identity.First(h.Peer.ID[:], v.Working)
}

// Source returns what a reader is told of a host, if it was there at the count.
func (v *View) Source(num group.HostNum) (api.Source, bool) {
	if int(num) >= len(v.sources) {
		return api.Source{}, false
	}
	s := v.sources[num]
	return s, s.Peer.Addr != "" && !s.Silent
}

// Ours reports whether this keeper looks after a sealed or orphaned group.
func (v *View) Ours(id group.ID) bool { return v.KeeperOfGroup(id) == v.Self }

// KeeperOfGroup returns the keeper that looks after a sealed or orphaned group.
func (v *View) KeeperOfGroup(id group.ID) identity.ID { return identity.First(id[:], v.Working) }

// KeeperOfFile returns the keeper to which a file should be offered.
func (v *View) KeeperOfFile(cid slot.ContentID) identity.ID { return identity.First(cid[:], v.Working) }

// Others returns the other live keepers.
func (v *View) Others() []rpc.Peer {
	var peers []rpc.Peer
	for _, k := range v.Keepers {
		if k.Peer.ID != v.Self {
			peers = append(peers, k.Peer)
		}
	}
	return peers
}

// HeardSince returns a time since which k hosts have answered a ping, or as many as the swarm
// has left. It is zero if there is no such time, or no host.
func (v *View) HeardSince(k int) time.Time {
	var latest []time.Time // the k latest so far, rising
	for h := range v.All() {
		if h.Retired() || len(latest) == k && !h.StatusAt.After(latest[0]) {
			continue
		}
		at, _ := slices.BinarySearchFunc(latest, h.StatusAt, time.Time.Compare)
		if latest = slices.Insert(latest, at, h.StatusAt); len(latest) > k {
			latest = slices.Delete(latest, 0, 1)
		}
	}
	if len(latest) == 0 {
		return time.Time{}
	}
	return latest[0]
}

// ProvedThrough returns the steady time through which every host's shelves have
// been proved, and the host that is furthest behind, if any is.
func (v *View) ProvedThrough() (through time.Duration, last *Host) {
	through = v.Counted
	for h := range v.All() {
		if h.Status.Proved < through {
			through, last = h.Status.Proved, h
		}
	}
	return through, last
}
