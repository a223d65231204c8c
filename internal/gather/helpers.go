package gather

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Under the lane code a helper of another class reads only the lane that it sends. One of the target's own class can
// stand in for it, but reads all d of its lanes. This file keeps both kinds of read down. See journal/what-helpers-read.md.

// costOfStandIn is log2(lateBy): a helper keeps its lane unless it is expected to be late beside the others.
const costOfStandIn = 1.6

// standInSeeks is how many times a helper's seeks a stand-in needs: seven for a tile, where a lane takes two.
const standInSeeks = 3.5

// forLanes reports whether a race is for shares under the lane code.
func (c *race) forLanes() bool { return c.form == api.Shares && c.code.SharesAreSymbols() }

// reachedHelper reports whether a request for such shares has been answered. A host does that before it goes to its disk.
func (c *race) reachedHelper(q *request) bool {
	return c.forLanes() && q.answered.Load() && q.candidate.Index != c.target
}

// apartFromDisk returns how many times its due a request has waited for its host's disk, and its progress apart from that.
// The wait is the longest silence of a helper that has answered. It comes once, so it says nothing of the pace of the rest.
// If it did, full disks would make their hosts late, and each stand-in for one would fill another.
func (c *race) apartFromDisk(q *request, p progress, peers []progress, link linkEstimate) (waited float64, rest progress) {
	if !c.reachedHelper(q) {
		return 0, p
	}
	wait := max(max(time.Duration(q.pause.Load()), p.quiet)-link.startUp(), 0)
	// Our link limits this due too. But a disk is no quicker for a short batch, or once our other requests have ended.
	byLink := 2 * batchBytes / float64(c.need) * float64(max(q.crowd, 1)) / max(c.inflow.rate(), minLinkRate)
	waited = wait.Seconds() / min(p.dueByPeers(peers), math.Ldexp(byLink, p.wave))
	if _, hasLane := c.code.Lane(q.candidate.Index, c.target); !hasLane {
		waited /= standInSeeks
	}
	return waited, p.after(wait)
}

// lateBefore returns what a late helper's record multiplies its lateness by. One long wait may be chance, but
// a helper that answers and then withholds its lane must not be waited for in every batch.
func (c *race) lateBefore(host identity.ID) float64 {
	if !c.forLanes() {
		return 1
	}
	return math.Exp2(c.peers.Slowness(host))
}

// mostSlowness returns the most that a race may hold against a host. A rebuild asks one host for a head, so it has no
// peers to show how long disks take. One late head must therefore not cost a helper its lanes.
func (c *race) mostSlowness(host identity.ID) float64 {
	if c.reader || c.form != api.Heads || !c.code.SharesAreSymbols() {
		return math.Inf(1)
	}
	return 2 * math.Exp2(c.peers.Slowness(host))
}

// favourLanes raises the costs of the stand-ins. None counts as quicker than the median helper: that would not end the batch sooner,
// and hosts that have not been asked lately always seem idle.
func (c *race) favourLanes() {
	if !c.forLanes() || len(c.rows) == 0 {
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
