package repair

import "github.com/ferrowood/holdfast/internal/erasure"

// Helper is what a host brings to the rebuilding of other hosts' shelves.
type Helper struct {
	Up      int64 // bytes a second
	Shelves int
	Weight  float64 // for new ones
}

// Uploads returns the bytes of shares a second that hosts could send to a storm's
// rebuilders. That can be far less than their links carry: a host helps only with
// the groups that it is in, so a newcomer's link, or a very fast one, stands idle.
func Uploads(code erasure.Code, helpers []Helper) int64 {
	parts, others := partsOf(helpers), float64(code.N-1)
	shares := carried(helpers, parts, others/float64(code.D))
	// With too few helpers worth waiting for, a rebuilder turns to k whole blocks.
	blocks := carried(helpers, parts, others/float64(code.K))
	return int64(max(shares, blocks*Cost(code)/float64(code.K)))
}

// carried returns the highest rate that helpers can share out, when one that is
// asked for every rebuild in its groups sends most times its part.
func carried(helpers []Helper, parts []float64, most float64) (rate float64) {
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

// partsOf returns each helper's part of all shelves, or nil if there are none. It
// looks a little ahead, or a full swarm that gains hosts could never use them.
func partsOf(helpers []Helper) []float64 {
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
