// Package placement chooses the hosts of a group: at random, weighted by what
// each can hold and serve, and spread so that one machine, one region or a
// rush of newcomers cannot take a file with it. It does no I/O.
package placement

import (
	"math/rand/v2"

	"github.com/ferrowood/holdfast/internal/erasure"
	"github.com/ferrowood/holdfast/internal/group"
)

// Host is what placement knows of a host.
type Host struct {
	Num      group.HostNum
	Machine  string // the address that it was seen to call from
	Region   string // its own word
	Newcomer bool
	Weight   float64 // see [Weigh]
}

// Limits is the most slots of one group that may share a fate. A host never
// has two, whatever the limits.
type Limits struct {
	PerMachine, PerRegion, Newcomers int
}

// Ideal returns the limits for a network of any size. A region gets a quarter
// of the slots that a file can spare: four, at 8 of 24.
func Ideal(code erasure.Code) Limits {
	quarter := max(1, (code.N-code.K)/4)
	return Limits{PerMachine: 1, PerRegion: quarter, Newcomers: quarter}
}

// Tightest returns the strictest limits under which hosts can fill a group.
// Pass every host in good standing, busy or not: load must never loosen them.
func Tightest(code erasure.Code, hosts []Host) Limits {
	ideal := Ideal(code)
	l := Limits{
		PerMachine: leastCap(hosts, code.N, ideal.PerMachine, func(h Host) string { return h.Machine }),
		PerRegion:  leastCap(hosts, code.N, ideal.PerRegion, func(h Host) string { return h.Region }),
		Newcomers:  max(ideal.Newcomers, newcomersShare(hosts, code.N)),
	}
	if len(hosts) < code.N {
		return l
	}
	// Each limit can be met alone. Whether they can be met together is a flow
	// problem, and what matters is only whether our own draws find a way.
	pool, rng := NewPool(evenly(hosts)), rand.New(rand.NewPCG(0, 0))
	for {
		if _, ok := pool.Fill(rng, l, nil, code.N, nil); ok {
			return l
		}
		l = l.Loosen()
	}
}

// Loosen returns limits that are one step laxer.
func (l Limits) Loosen() Limits {
	return Limits{l.PerMachine + 1, l.PerRegion + 1, l.Newcomers + 1}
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
	return machine < l.PerMachine && region < l.PerRegion && (!h.Newcomer || newcomers < l.Newcomers)
}

// leastCap returns the smallest cap, from floor up, with which n hosts can be
// taken from the classes that class sorts them into.
func leastCap(hosts []Host, n, floor int, class func(Host) string) int {
	sizes := map[string]int{}
	for _, h := range hosts {
		sizes[class(h)]++
	}
	for limit := floor; limit < n; limit++ {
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

// newcomersShare is half again the newcomers' fair share of n seats. The
// tightest possible limit would pile a young network on its first few hosts.
func newcomersShare(hosts []Host, n int) int {
	count := 0
	for _, h := range hosts {
		if h.Newcomer {
			count++
		}
	}
	if count == 0 {
		return 0
	}
	return min(n, (3*n*count+2*len(hosts)-1)/(2*len(hosts)))
}

func evenly(hosts []Host) []Host {
	even := make([]Host, len(hosts))
	for i, h := range hosts {
		h.Weight = 1
		even[i] = h
	}
	return even
}
