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

// byLanes reports whether a query is for shares under the lane code.
func (r *run) byLanes(q query) bool { return q.form == api.Shares && r.code.SharesAreSymbols() }

func (c *race) forLanes() bool { return c.byLanes(c.query) }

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
	byLink := 1.5 * float64(max(c.laneBatch.Load(), minLaneBatch)) / float64(c.need) * float64(max(q.crowd, 1)) / max(c.inflow.rate(), minLinkRate)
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

// laneBatches is [run.batches] for shares under the lane code, of files from their first stripes on. Each cut in a file costs
// every helper a seek, a leaf that it reads twice, and a proof. So it cuts files only into aligned runs, which span no two tiles
// unless they have both whole. A batch has up to size bytes.
func laneBatches(stripes iter.Seq[stripe], size func() int64) iter.Seq[[]stripe] {
	return func(yield func([]stripe) bool) {
		var batch []stripe
		var bytes, runs, runEnd, most int64
		for s := range stripes {
			if s.number == 0 || s.number == runEnd {
				if runs == 0 {
					most = size()
				}
				end, length := s.run(most)
				if runs == api.MaxSpans || runs > 0 && bytes+length > most {
					if !yield(batch) {
						return
					}
					batch, bytes, runs, most = nil, 0, 0, size()
					end, length = s.run(most)
				}
				bytes, runs, runEnd = bytes+length, runs+1, end
			}
			batch = append(batch, s)
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// run returns the end and the bytes of the longest aligned run that begins at s, and whose full blocks fit in some bytes.
func (s stripe) run(most int64) (end, bytes int64) {
	stripes := int64(1)
	for s.number%(2*stripes) == 0 && 2*stripes*int64(s.file.Entry.Code.Block()) <= most {
		stripes *= 2
	}
	from, to := s.file.layout.BodyRange(s.number, s.number+stripes)
	return s.number + stripes, to - from
}
