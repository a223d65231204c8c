package forecast

import "github.com/ferrowood/holdfast/internal/format/erasure"

// Helper is what a host brings to the rebuilding of other hosts' shelves.
type Helper struct {
	Up      int64 // bytes a second
	Shelves int
	Weight  float64 // its share of new shelves
}

// Uploads returns the bytes of shares a second that hosts could send to a storm's
// rebuilders. That can be far less than their links carry: a host helps only with
// the groups that it is in, so a newcomer's link, or a very fast one, stands idle.
func Uploads(code erasure.Code, helpers []Helper) int64 {
	parts, others := partsOfShelves(helpers), float64(code.N-1)
	shares := sustainableRate(helpers, parts, others/float64(code.D))
	// With too few helpers worth waiting for, a rebuilder turns to k whole blocks.
	blocks := sustainableRate(helpers, parts, others/float64(code.K))
	return int64(max(shares, blocks*code.RepairCost()/float64(code.K)))
}

// sustainableRate returns the highest total rate that the helpers can send, when each can take on at most
// `most` times its part, which it does if it is asked for every rebuild in its groups.
func sustainableRate(helpers []Helper, parts []float64, most float64) (rate float64) {
	for _, h := range helpers {
		rate += float64(h.Up)
	}
	for parts != nil {
		var full, idle float64 // the links that this rate fills; the part of it that the others send
		for i, h := range helpers {
			if float64(h.Up) <= most*parts[i]*rate {
				full += float64(h.Up)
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
