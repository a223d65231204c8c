package placement

import (
	"iter"
	"math/rand/v2"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Pool is a set of hosts to draw from. It never changes, so it can be shared.
type Pool struct {
	hosts []Host
	upTo  []float64 // running total of their weights
	// upToOlder and upToTrusted are the same without the newcomers, and without the guests either.
	upToOlder, upToTrusted []float64
	rounded                []float64 // their weights, for [Pool.Choose]
	guests                 int
	on                     [1 + identity.MaxSides]int // hosts, by the number of their side
	olderOn                [1 + identity.MaxSides]int // those of them that are no newcomers
}

// largePool is the most hosts that a draw looks through at once, when its first blind tries have failed.
const largePool = 256

// NewPool returns a pool of those hosts that have any weight.
func NewPool(hosts []Host) *Pool {
	p, total := &Pool{hosts: make([]Host, 0, len(hosts)), upTo: make([]float64, 0, len(hosts))}, 0.0
	var older, trusted float64
	for _, h := range hosts {
		if h.Weight > 0 {
			if total += h.Weight; !h.Newcomer {
				if older += h.Weight; !h.Guest {
					trusted += h.Weight
				}
			}
			if len(hosts) > largePool {
				p.upToOlder, p.upToTrusted = append(p.upToOlder, older), append(p.upToTrusted, trusted)
			}
			p.hosts, p.upTo = append(p.hosts, h), append(p.upTo, total)
			p.rounded = append(p.rounded, rounded(h.Weight))
			if p.on[h.Side.Number]++; h.Guest {
				p.guests++
			} else if !h.Newcomer {
				p.olderOn[h.Side.Number]++
			}
		}
	}
	return p
}

// Only returns a pool of those of its hosts that are ok.
func (p *Pool) Only(ok func(Host) bool) *Pool {
	var hosts []Host
	for _, h := range p.hosts {
		if ok(h) {
			hosts = append(hosts, h)
		}
	}
	return NewPool(hosts)
}

// All yields the pool's hosts.
func (p *Pool) All() iter.Seq[Host] { return slices.Values(p.hosts) }

// Len returns the number of hosts in the pool.
func (p *Pool) Len() int { return len(p.hosts) }

// HasGuests reports whether any of its hosts is a guest.
func (p *Pool) HasGuests() bool { return p.guests > 0 }

// HasEnough reports whether the pool has as many hosts as a group needs, and as many invited ones of each side. Limits may still shut some out.
func (p *Pool) HasEnough(code erasure.Code, sides int) bool {
	short := func(side identity.Side) bool { return p.on[side.Number] < side.Seats(code) }
	return p.Len() >= code.N && p.Len()-p.guests >= InvitedSeats(code, sides) && !slices.ContainsFunc(identity.EachSide(sides), short)
}

// Weight returns the sum of its hosts' weights.
func (p *Pool) Weight() float64 {
	if len(p.upTo) == 0 {
		return 0
	}
	return p.upTo[len(p.upTo)-1]
}

// Draw returns a random host that may join those seated and, unless ok is nil,
// is ok. It fails only if there is none.
func (p *Pool) Draw(rng *rand.Rand, l Limits, seated []Host, ok func(Host) bool) (Host, bool) {
	if len(p.hosts) == 0 {
		return Host{}, false
	}
	fits := func(h Host) bool { return (ok == nil || ok(h)) && l.Admits(seated, h) }

	// In a large network nearly every host fits, and a few blind draws do. But the emptiest hosts have most
	// of the weight, and they are newcomers or guests, for whom a group often has no seat.
	for _, upTo := range [][]float64{p.upTo, p.upToOlder, p.upToTrusted} {
		for try := 0; try < 16 && len(upTo) > 0 && upTo[len(upTo)-1] > 0; try++ {
			i, _ := slices.BinarySearch(upTo, rng.Float64()*upTo[len(upTo)-1])
			if fits(p.hosts[i]) {
				return p.hosts[i], true
			}
		}
	}
	var chosen Host
	total := 0.0
	for _, h := range p.hosts {
		if fits(h) {
			if total += h.Weight; rng.Float64()*total <= h.Weight {
				chosen = h
			}
		}
	}
	return chosen, total > 0
}

// fillTries is more than one because early draws can shut out later ones, when
// machines span regions.
const fillTries = 8

// Fill returns count hosts that may all join those seated, in the order of the seats that follow theirs.
func (p *Pool) Fill(rng *rand.Rand, l Limits, seated []Host, count int, ok func(Host) bool) ([]Host, bool) {
	blocks := p.blocks(l, len(seated), count)
	for range fillTries {
		chosen, filled := fill(blocks, seated, count, func(b int, seated []Host) (Host, bool) {
			return p.Draw(rng, l, seated, func(h Host) bool { return blocks[b].takes(h) && (ok == nil || ok(h)) })
		})
		if filled {
			return chosen, true
		}
	}
	return nil, false
}
