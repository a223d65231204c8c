package forecast

import (
	"math"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// Helper is what a host brings to the rebuilding of other hosts' shelves.
type Helper struct {
	Up, Disk int64 // bytes a second
	Shelves  int
	Weight   float64 // its share of new shelves
}

// Helpers is a swarm's hosts, with those that are alike summed into one, since every store asks for a forecast. The zero value sets no limit.
type Helpers struct {
	code    erasure.Code
	kinds   []Helper
	shelves int
}

// Sum takes hosts to be alike if their links, and their disks, are within a quarter of each other's for each shelf.
func Sum(code erasure.Code, hosts []Helper) Helpers {
	all, index := Helpers{code: code}, map[[2]uint64]int{}
	for _, h := range hosts {
		// A float's top 14 bits have its exponent, and which quarter of that doubling it is in.
		roughly := func(rate int64) uint64 { return math.Float64bits(float64(rate+1)/float64(h.Shelves)) >> 50 }
		key := [2]uint64{roughly(h.Up), roughly(h.Disk)}
		i, known := index[key]
		if !known {
			i, index[key], all.kinds = len(all.kinds), len(all.kinds), append(all.kinds, Helper{})
		}
		k := all.kinds[i]
		all.kinds[i], all.shelves = Helper{k.Up + h.Up, k.Disk + h.Disk, k.Shelves + h.Shelves, k.Weight + h.Weight}, all.shelves+h.Shelves
	}
	return all
}

// usableSpares is the share of its spare helpers that a rebuilder can turn to in a storm. Of the default code's seven,
// the storm has taken one, and another is slow or away. It is fitted to the storms in journal/admitting-host-by-host.md.
const usableSpares = 2.0 / 3

// pace returns the share of a storm that the hosts serve in a second. Each proves its own seats first, and then helps as fast as the slower
// of its link and its disk. Sums over all hosts would lend a full host the time of an empty one's disk, or a quick link the disk behind a slow one.
func (all Helpers) pace(links, disks work) float64 {
	if all.shelves == 0 {
		return math.Inf(1)
	}
	return served(all.code, all.kinds, usableSpares, func(h Helper) float64 {
		seats := float64(h.Shelves) / float64(all.shelves)
		return min(links.pace(h.Up, seats), disks.pace(h.Disk, seats))
	})
}

// Uploads returns the bytes of shares a second that hosts could send to a storm's
// rebuilders. That can be far less than their links carry: a host helps only with
// the groups that it is in, so a newcomer's link, or a very fast one, stands idle.
func Uploads(code erasure.Code, helpers []Helper) int64 {
	return int64(served(code, helpers, 1, func(h Helper) float64 { return float64(h.Up) }))
}

// served returns how much of the helpers' rates rebuilders can use together, if they can turn to a share of their spare helpers.
func served(code erasure.Code, helpers []Helper, spares float64, rateOf func(Helper) float64) float64 {
	parts, rates := partsOfShelves(helpers), make([]float64, len(helpers))
	for i, h := range helpers {
		rates[i] = rateOf(h)
	}
	asking := func(asked int) float64 {
		all := float64(code.N - 1 - asked) // With less than one whole spare, any one host could stop all stores.
		return sustainableRate(rates, parts, 1+max(min(all, 1), spares*all)/float64(asked))
	}
	// With too few helpers worth waiting for, a rebuilder turns to k whole blocks.
	return max(asking(code.D), asking(code.K)*code.RepairCost()/float64(code.K))
}

// sustainableRate returns the highest total rate that helpers can send, when each can take on at most
// `most` times its part, which it does if it is asked for every rebuild in its groups.
func sustainableRate(rates, parts []float64, most float64) (rate float64) {
	for _, each := range rates {
		rate += each
	}
	for parts != nil {
		var full, idle float64 // the links that this rate fills; the part of it that the others send
		for i, each := range rates {
			if each <= most*parts[i]*rate {
				full += each
			} else {
				idle += most * parts[i]
			}
		}
		if full+idle*rate >= 0.999*rate {
			break
		}
		rate = full / (1 - idle)
	}
	return rate
}

// partsOfShelves returns each helper's part of all shelves, or nil if there are none. It counts a little
// future growth, or a full swarm that gains empty hosts could never use them.
func partsOfShelves(helpers []Helper) []float64 {
	var shelves, weight float64
	for _, h := range helpers {
		shelves, weight = shelves+float64(h.Shelves), weight+h.Weight
	}
	if shelves == 0 {
		return nil
	}
	var next float64 // shelves for each unit of weight
	if weight > 0 {
		next = 0.01 * shelves / weight
	}
	parts := make([]float64, len(helpers))
	for i, h := range helpers {
		parts[i] = (float64(h.Shelves) + next*h.Weight) / (shelves + next*weight)
	}
	return parts
}
