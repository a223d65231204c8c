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

// costOfStandIn is log2(lateBy): a helper keeps its lane unless it is expected to be late beside the others. That goes by its
// queue and its link, as it reports them, and by its record. See journal/stand-ins-by-queue.md.
const costOfStandIn = 1.6

// queueWeight has a queue of twice the median count as that much.
const queueWeight = costOfStandIn

// standInSeeks is how many times a helper's seeks a stand-in needs: seven for a tile, where a lane takes two.
const standInSeeks = 3.5

// byLanes reports whether a query is for shares under the lane code.
func (r *run) byLanes(q query) bool { return q.form == api.Shares && r.code.SharesAreSymbols() }

func (c *race) forLanes() bool { return c.byLanes(c.query) }

// reachedHelper reports whether the host of a request for such shares has answered it, or has said that it is queued. It does so before it goes to its disk.
func (c *race) reachedHelper(q *request) bool {
	return c.forLanes() && (q.answered.Load() || q.queued.Load() > 0) && q.candidate.Index != c.target
}

// silences returns a helper's longest silence and its present one, as multiples of what it may need for a turn and for its disk.
// It also returns the request's progress apart from the longest. That comes once, so it says nothing of the pace of the rest. If it
// did, full disks would make their hosts late, and each stand-in for one would fill another.
//
// The measure is how long other replies have taken, in this race or lately. So nothing that a helper says of its queue earns it time.
func (c *race) silences(q *request, p progress, peers []progress, link linkEstimate) (longest, present float64, rest progress) {
	if !c.reachedHelper(q) {
		return 0, 0, p
	}
	begun := slices.DeleteFunc(slices.Clone(peers), func(p progress) bool { return p.got == 0 })
	due := max(p.dueByPeers(begun), max(time.Duration(c.shareTime.Load()), longSilence).Seconds())
	if _, hasLane := c.code.Lane(q.candidate.Index, c.target); !hasLane {
		due *= standInSeeks
	}
	wait := max(max(time.Duration(q.pause.Load()), p.quiet)-link.startUp(), 0)
	return wait.Seconds() / due, (p.quiet - link.startUp()).Seconds() / due, p.after(wait)
}

// withholds reports whether a helper's present silence, as [race.silences] gives it, is too long to wait out. One that has done
// that before gets no longer than others take, or each batch would wait for it again.
func (c *race) withholds(q *request, p progress, silence float64, link linkEstimate) bool {
	again := c.scores.stalledLately(q.candidate.Peer.ID)
	return c.reachedHelper(q) && (silence >= 2*lateBy || again && silence >= 1 || p.timedOut(c.silenceTimeout+c.paused, link))
}

// lateBefore returns what a late helper's record multiplies its lateness by. One long wait may be chance, but
// a helper that is slow and does not know it must not be tried again and again.
func (c *race) lateBefore(host identity.ID) float64 {
	if !c.forLanes() {
		return 1
	}
	return math.Exp2(c.peers.Slowness(host))
}

// scoreHelper records how a request for such shares ended. A helper that sent nothing until a spare had done its work goes behind the stand-ins.
func (c *race) scoreHelper(q *request, now time.Time) {
	switch {
	case !c.forLanes():
	case !q.running():
		c.noteShareTime(q.ended.Sub(q.started))
	case q.lateness >= stalledBy && c.reachedHelper(q):
		c.scores.penalize(q.candidate.Peer.ID, costStalled, now)
	case q.lateness >= lateBy && c.reachedHelper(q) && q.got.Load() < signOfLife:
		c.scores.penalize(q.candidate.Peer.ID, costFailed, now)
	}
}

// noteShareTime records how long a whole reply of shares took. A sample that is lost to another does no harm.
func (g *Gatherer) noteShareTime(took time.Duration) {
	g.shareTime.Store(int64(decay*float64(g.shareTime.Load()) + (1-decay)*float64(took)))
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
	c.weighQueues()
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

// weighQueues has a queue count only by how much longer it is than the median one. A short queue is worth nothing: other rebuilders
// have heard of it too, and would all turn to a host with a slow link at once. Nor does a host then gain by saying that it is idle.
func (c *race) weighQueues() {
	now, queues := time.Now(), make([]float64, len(c.candidates))
	for i, candidate := range c.candidates {
		c.scores.with(candidate.Peer.ID, func(h *hostScore) { queues[i] = h.queueCost(now) })
	}
	if len(queues) == 0 {
		return
	}
	median := slices.Sorted(slices.Values(queues))[len(queues)/2]
	for i, candidate := range c.candidates {
		candidate.cost += queueWeight*max(queues[i]-median, 0) - queues[i]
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
