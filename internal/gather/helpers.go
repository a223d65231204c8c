package gather

import (
	"iter"
	"math"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Under the lane code a helper of another class reads only the lane that it sends. One of the target's own class can
// stand in for it, but reads all d of its lanes. This file keeps both kinds of read down. See journal/what-helpers-read.md.

// costOfStandIn is log2(lateBy): a helper keeps its lane unless it is expected to be late beside the others.
const costOfStandIn = 1.6

// favourLanes raises the costs of the stand-ins. None counts as quicker than the median helper: that would not end the batch sooner,
// and hosts that have not been asked lately always seem idle.
func (c *race) favourLanes() {
	if c.form != api.Shares || len(c.rows) == 0 || !c.code.SharesAreSymbols() {
		return
	}
	var lanes []float64
	var standIns []*candidate
	best := math.Inf(1)
	for _, candidate := range c.candidates {
		if _, ok := c.code.Lane(candidate.Index, c.target); ok {
			lanes = append(lanes, candidate.cost)
		} else if candidate.Index != c.target {
			candidate.cost = c.steadyCost(candidate)
			standIns, best = append(standIns, candidate), min(best, candidate.cost)
		}
	}
	if len(lanes) == 0 {
		return
	}
	slices.Sort(lanes)
	for _, candidate := range standIns {
		candidate.cost += costOfStandIn + max(lanes[len(lanes)/2]-best, 0)
	}
}

// standInCosts is what the stand-ins cost when a run began its latest file.
type standInCosts struct {
	file   *file
	byHost map[identity.ID]float64
}

// steadyCost returns a stand-in's cost as it was at the start of the race's file, unless the host has failed or been late since.
// A stand-in reads a whole tile for a batch that is half of one, so a change of stand-in has that tile read twice.
func (c *race) steadyCost(standIn *candidate) float64 {
	host := standIn.Peer.ID
	sound := standIn.cost < costDoubtful && c.peers.Slowness(host) < costOfStandIn
	c.mu.Lock()
	defer c.mu.Unlock()
	if f := c.rows[0].file; c.standIns.file != f {
		c.standIns = standInCosts{f, map[identity.ID]float64{}}
	}
	if _, known := c.standIns.byHost[host]; !known || !sound {
		c.standIns.byHost[host] = standIn.cost
	}
	return c.standIns.byHost[host]
}

// maxRunBytes bounds the blocks of one run of stripes. It allows half a tile under the default code.
const maxRunBytes = batchBytes * 4 / 3

// laneBatches is [run.batches] for shares under the lane code, of files from their first stripes on. Each cut in a file costs
// every helper a seek, a leaf that it reads twice, and a proof. So it cuts files only into aligned runs, which never span two tiles.
func (r *run) laneBatches(stripes iter.Seq[stripe]) iter.Seq[[]stripe] {
	perRun := int64(1)
	for 2*perRun*int64(r.code.Block()) <= maxRunBytes {
		perRun *= 2
	}
	return func(yield func([]stripe) bool) {
		var batch []stripe
		var bytes, runs int64
		for s := range stripes {
			if s.number%perRun == 0 {
				start, end := s.file.layout.BodyRange(s.number, s.number+perRun)
				if runs == api.MaxSpans || runs > 0 && bytes+end-start > batchBytes {
					if !yield(batch) {
						return
					}
					batch, bytes, runs = nil, 0, 0
				}
				bytes, runs = bytes+end-start, runs+1
			}
			batch = append(batch, s)
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}
