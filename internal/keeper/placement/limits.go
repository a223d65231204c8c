// Package placement chooses the hosts of a group: at random, weighted by what
// each can hold and serve, and spread so that one machine, one region, one
// invitation, the guests or a rush of newcomers cannot take a file with it. It does no I/O.
package placement

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Host is what placement knows of a host.
type Host struct {
	Num      group.HostNum
	Machine  string  // the address, or public subnet, at which it was reached
	Region   string  // its own word
	Newcomer bool    // it is in its first day
	Full     bool    // it has no room for a new shelf
	Weight   float64 // see [Weigh]

	// A host of a closed network has one of these. In an open network it has neither, as invitations decide nothing there.
	Invitation identity.InvitationID
	Guest      bool
	Side       identity.Side
}

// nowhere is a machine or region that no host is in.
const nowhere = "\x00"

// Besides returns what h adds to the counts of machines, regions and newcomers, if it competes for one seat
// with a host that is counted already. Otherwise that seat would count twice, and even a limit of n could be reached.
func (h Host) Besides(counted Host) Host {
	if h.Machine == counted.Machine {
		h.Machine = nowhere
	}
	if h.Region == counted.Region {
		h.Region = nowhere
	}
	h.Newcomer = h.Newcomer && !counted.Newcomer
	return h
}

// Limits is the most slots of one group that may share a fate. A host never
// has two, whatever the limits.
type Limits struct {
	PerMachine, PerRegion, Newcomers int
	// Extra is the seats beyond PerRegion that each large region may have. It is
	// never changed once made.
	Extra map[string]int

	// Of a new group's first seats, InvitedSeats are drawn without guests, and SidedSeats from each of
	// the Sides in turn. That is never loosened.
	InvitedSeats, SidedSeats, Sides int
}

// LargestRegion returns the most seats that any one region may have.
func (l Limits) LargestRegion() int {
	most := 0
	for _, extra := range l.Extra {
		most = max(most, extra)
	}
	return l.PerRegion + most
}

// Ideal returns the limits for a network of any size. A region gets a quarter
// of the slots that a file can spare: four, at 8 of 24.
func Ideal(code erasure.Code) Limits {
	quarter := max(1, (code.N-code.K)/4)
	return Limits{PerMachine: 1, PerRegion: quarter, Newcomers: quarter}
}

// OneOwner is the most seats for hosts that may well have one owner: half of those that a file can spare.
func OneOwner(code erasure.Code) int { return max(1, (code.N-code.K)/2) }

// Tightest returns the strictest limits under which hosts can fill a group.
// Pass every host in good standing, busy or not: load must never loosen them.
//
// The limit on newcomers comes first, as they may all have one owner. And if the older hosts
// could fill a group alone, newcomers' addresses and labels have no say in the other limits.
//
// Guests tighten no limit, or their addresses and labels could shut the invited hosts out. They loosen
// one only if the invited hosts cannot fill a group without them.
func Tightest(code erasure.Code, hosts []Host) Limits { return tightest(code, hosts, 0) }

// Guarded is [Tightest], but newcomers never have more seats than a file can spare, even if
// no group can then be filled.
func Guarded(code erasure.Code, hosts []Host) Limits {
	l := tightest(code, hosts, code.K)
	l.Newcomers = min(l.Newcomers, code.N-code.K)
	return l
}

// tightest leaves some seats at least to the older hosts, if they are so many.
func tightest(code erasure.Code, all []Host, least int) Limits {
	hosts := WithoutGuests(all)
	anyGuests := len(hosts) < len(all)
	older := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return h.Newcomer })
	sides := 0
	if len(all) > 0 {
		sides = int(all[0].Side.Of)
	}
	owed, withRoom := owedTo(code, older, sides)
	if owed = max(owed, least); len(older) < code.K {
		owed = 0 // So few could keep no file, and stores must not depend on them.
	}
	ideal, unfilled := Ideal(code), code.N-owed
	newcomers := max(ideal.Newcomers, min(newcomersShare(hosts, code.N), OneOwner(code)), unfilled)
	if withRoom >= code.N {
		hosts = older
	}
	// Too few invited hosts for a whole group need room for all that they are.
	seats := code.N
	if len(hosts) < code.N && len(all) >= code.N {
		seats = len(hosts)
	}
	l := Limits{PerMachine: max(1, leastPerMachine(hosts, seats)), PerRegion: ideal.PerRegion, Extra: extraSeats(hosts, code.N, ideal.PerRegion), Newcomers: newcomers}
	l, _ = l.loosenToFill(code, hosts, seats)
	if l.Sides, l.SidedSeats = sides, identity.SidedSeats(code, sides); anyGuests {
		l.InvitedSeats = InvitedSeats(code, sides)
	}
	if seats == code.N && l.SidedSeats == 0 {
		return l
	}
	// Those hosts may need others beside them. The fewer are counted on, the fewer have a say.
	for _, hosts := range [][]Host{hosts, WithoutGuests(all), all} {
		if looser, ok := l.loosenToFill(code, hosts, code.N); ok {
			return looser
		}
	}
	return l
}

// owedTo returns how many of a group's seats the older hosts can be relied on to fill, and how many
// they could fill with one owner's seats on each machine.
func owedTo(code erasure.Code, older []Host, sides int) (owed, withRoom int) {
	olderWithRoom := slices.DeleteFunc(slices.Clone(older), func(h Host) bool { return h.Full })
	// Old keys on one machine must not be owed most of a group either.
	spare, keys, atMost := code.N-code.K, 0, 0
	for _, size := range hostsPerMachine(olderWithRoom) {
		keys, withRoom, atMost = keys+size, withRoom+min(size, OneOwner(code)), atMost+min(size, spare)
	}
	// A third of the older hosts may be silent or busy, and a store still find enough. But the k seats
	// that keep a file are owed to as few as n, and on few machines, up to n−k for each.
	owed = max(withRoom*2/3, min(code.K, atMost, max(keys*2/3, keys-spare)))
	if sides > 0 { // They cannot be owed the seats of a side that has too few of them.
		allowed, sizes := code.N, HostsPerSide(olderWithRoom)
		for _, side := range identity.EachSide(sides) {
			allowed -= max(0, side.Seats(code)-sizes[side]*2/3)
		}
		owed = min(owed, allowed)
	}
	return owed, withRoom
}

// loosenToFill loosens the limits on machines and regions until some hosts can fill so many seats.
// If no loosening is enough, it returns the limits as they were, and false.
func (l Limits) loosenToFill(code erasure.Code, hosts []Host, seats int) (Limits, bool) {
	// Each limit can be met alone. Whether they can be met together is a flow
	// problem, and what matters is only whether our own draws find a way.
	pool, rng := NewPool(evenly(hosts)), rand.New(rand.NewPCG(0, 0))
	fills := func(l Limits) bool {
		_, ok := pool.Fill(rng, l, nil, seats, nil)
		return ok
	}
	if len(hosts) < seats {
		return l, false
	} else if fills(l) {
		return l, true
	}
	loosest := l
	if loosest.PerMachine, loosest.PerRegion = code.N, code.N; !fills(loosest) {
		return l, false
	}
	safe := max(l.PerMachine, code.N-code.K)
	for l = l.Loosen(); !fills(l) && min(l.PerMachine, l.PerRegion) < code.N; {
		l = l.Loosen()
	}
	// It may have been only the regions that needed that, and a machine with over n−k seats can take a file with it.
	if tighter := l; l.PerMachine > safe {
		if tighter.PerMachine = safe; fills(tighter) {
			return tighter, true
		}
	}
	return l, true
}

// StrictFirst returns the limits to try for a new group, in order. The limit on newcomers allows for older hosts
// that are silent or busy. While they are not, newcomers need no more than one owner's seats.
func (l Limits) StrictFirst(code erasure.Code) []Limits {
	if l.Newcomers <= OneOwner(code) || l.Newcomers >= code.N {
		return []Limits{l}
	}
	strict := l
	strict.Newcomers = OneOwner(code)
	return []Limits{strict, l}
}

// Loosen returns limits that are one step laxer for machines and regions.
func (l Limits) Loosen() Limits {
	l.PerMachine, l.PerRegion = l.PerMachine+1, l.PerRegion+1
	return l
}

// WithRegionsOf returns limits under which every region may have some number of seats. One that may have more gains none.
func (l Limits) WithRegionsOf(seats int) Limits {
	more, extra := max(0, seats-l.PerRegion), map[string]int{}
	for region, beyond := range l.Extra {
		extra[region] = max(0, beyond-more)
	}
	l.PerRegion, l.Extra = l.PerRegion+more, extra
	return l
}

// LeastThatFill returns the limits, with those on machines and then on regions loosened no further than it takes for fills to
// hold. No machine gets enough seats to take a file with it, unless it could have as many already.
func (l Limits) LeastThatFill(code erasure.Code, fills func(Limits) bool) (Limits, bool) {
	if fills(l) {
		return l, true
	}
	loosest := l.WithRegionsOf(code.N)
	if loosest.PerMachine = max(l.PerMachine, code.N-code.K); !fills(loosest) {
		return l, false
	}
	for l.PerMachine < loosest.PerMachine && !fills(l.WithRegionsOf(code.N)) {
		l.PerMachine++
	}
	for l.PerRegion < code.N && !fills(l) {
		l = l.WithRegionsOf(l.PerRegion + 1)
	}
	return l, true
}

// Anywhere returns the limits without those on machines, regions and newcomers.
func (l Limits) Anywhere(code erasure.Code) Limits {
	l.PerMachine, l.PerRegion, l.Newcomers = code.N, code.N, code.N
	return l
}

// Admits reports whether h may join the hosts already seated.
func (l Limits) Admits(seated []Host, h Host) bool {
	var machine, region, newcomers int
	for _, s := range seated {
		if s.Num == h.Num {
			return false
		}
		if s.Machine == h.Machine {
			machine++
		}
		if s.Region == h.Region {
			region++
		}
		if s.Newcomer {
			newcomers++
		}
	}
	return machine < l.PerMachine && region < l.PerRegion+l.Extra[h.Region] && (!h.Newcomer || newcomers < l.Newcomers)
}

// extraSeats raises each region's limit to twice its share of n seats, or to all
// its hosts if they are fewer. A label is a host's own word, and most give none.
// Under one limit for all, a few hosts with a label each would be given every seat
// that the unlabelled ones were denied.
//
// Shares are counted in machines, since more keys on one would else make every
// other region look small.
func extraSeats(hosts []Host, n, perRegion int) map[string]int {
	onMachine := hostsPerMachine(hosts)
	machines, sizes := map[string]float64{}, map[string]int{}
	for _, h := range hosts {
		machines[h.Region] += 1 / float64(onMachine[h.Machine])
		sizes[h.Region]++
	}
	extra := map[string]int{}
	for region, size := range sizes {
		twice := int(math.Ceil(2*float64(n)*machines[region]/float64(len(onMachine)) - rounding))
		if seats := min(twice, size, n); seats > perRegion {
			extra[region] = seats - perRegion
		}
	}
	return extra
}

// rounding is the error in a sum of parts of machines, which must decide nothing.
const rounding = 1e-6

func hostsPerMachine(hosts []Host) map[string]int {
	sizes := map[string]int{}
	for _, h := range hosts {
		sizes[h.Machine]++
	}
	return sizes
}

// leastPerMachine returns the smallest limit with which n hosts can be taken.
func leastPerMachine(hosts []Host, n int) int {
	sizes := hostsPerMachine(hosts)
	for limit := 1; limit < n; limit++ {
		total := 0
		for _, size := range sizes {
			total += min(size, limit)
		}
		if total >= n {
			return limit
		}
	}
	return n
}

// newcomersShare is half again the newcomers' fair share of n seats, by machines. The
// tightest possible limit would pile a young network on its first few hosts.
func newcomersShare(hosts []Host, n int) int {
	onMachine, machines := hostsPerMachine(hosts), 0.0
	for _, h := range hosts {
		if h.Newcomer {
			machines += 1 / float64(onMachine[h.Machine])
		}
	}
	return int(math.Ceil(1.5*float64(n)*machines/float64(max(1, len(onMachine))) - rounding))
}

func evenly(hosts []Host) []Host {
	even := make([]Host, len(hosts))
	for i, h := range hosts {
		h.Weight = 1
		even[i] = h
	}
	return even
}
