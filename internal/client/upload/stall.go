package upload

import (
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

const (
	// slowness is how many times slower than most of its group a host may be.
	slowness = 8
	// hiddenBytes is how much of a stream the socket buffers at its two ends
	// can swallow. While they drain, a sender sees no progress.
	hiddenBytes = 8 << 20
	// slowestLink is the rate, in bytes a second, at which all n must drain.
	slowestLink = 64 << 10
	// maxDrain is the longest that they excuse. The other hosts, who wait
	// too, hang up after two idle minutes.
	maxDrain = time.Minute
	// hastyTries is how often a store gives up on slow hosts in the hope of faster ones. After that it waits for any that
	// takes its slot at slowestLink, since the swarm may have no other.
	hastyTries = 2
)

// slotProgress is a look at one slot on its way to a host.
type slotProgress struct {
	sent    int64 // bytes handed to the connection
	pending bool  // it is the host's turn: it has bytes to take, or an answer to give
}

// stallWatch decides when to stop waiting for a host. A slow link at the
// client's end slows every slot alike, so hosts are measured against each
// other, and against the clock only when nothing moves at all. It does no I/O.
type stallWatch struct {
	slowHost time.Duration
	leeway   time.Duration // multiplies every allowance; a plain number
	stalls   int           // tickets and attempts that were given up for slow hosts
	gaveUp   bool          // on a host of this attempt

	shared time.Duration // spent on the file as a whole
	idle   time.Duration // since anything moved
	slots  []slotWatch

	furthest int64 // the most that any slot has sent, at the last look
}

type slotWatch struct {
	last  slotProgress
	held  time.Duration // spent keeping the others waiting
	still time.Duration // the part of that since it last moved
}

// newStallWatch watches n slots. Every allowance doubles for each time that the
// store has already given up on hosts, so a slow but honest swarm gets there.
func newStallWatch(n int, slowHost time.Duration, stalls int) *stallWatch {
	return &stallWatch{slowHost: slowHost, leeway: 1 << min(stalls, 6), stalls: stalls, slots: make([]slotWatch, n)}
}

// observe accounts for the time since the last look, and returns the indexes
// of the slots to give up on. ourTurn says that the client's own disk or rate
// limit is what the slots are waiting for.
func (w *stallWatch) observe(elapsed time.Duration, now []slotProgress, ourTurn bool) (stalled []int) {
	var pending int
	w.idle, w.furthest = w.idle+elapsed, 0
	for i, s := range now {
		if s != w.slots[i].last {
			w.slots[i].last, w.slots[i].still, w.idle = s, 0, 0
		}
		if s.pending {
			pending++
		}
		w.furthest = max(w.furthest, s.sent)
	}
	if ourTurn {
		w.idle = 0
	}
	stragglers := !ourTurn && 2*pending <= len(now)
	if !stragglers {
		w.shared += elapsed
	}
	for i, s := range now {
		if s.pending && stragglers {
			w.slots[i].held += elapsed
			w.slots[i].still += elapsed
		}
		if s.pending && w.overdue(w.slots[i]) {
			stalled, w.gaveUp = append(stalled, i), true
		}
	}
	return stalled
}

func (w *stallWatch) overdue(s slotWatch) bool {
	trickles := s.held > w.leeway*(w.slowHost+slowness*w.shared)
	draining := slowness * w.draining()
	if atSlowest := time.Duration(s.last.sent/slowestLink) * time.Second; w.stalls >= hastyTries {
		trickles, draining = trickles && s.held > atSlowest, max(draining, atSlowest)
	}
	stopped := s.still > w.leeway*(w.slowHost+min(draining, maxDrain))
	atWorst := time.Duration(min(w.furthest, hiddenBytes)*int64(len(w.slots))) * time.Second / slowestLink
	allStopped := w.idle > w.leeway*(4*w.slowHost+min(atWorst, maxDrain))
	return trickles || stopped || allStopped
}

// draining returns how long the socket buffers take to empty, at the pace of the file so far.
func (w *stallWatch) draining() time.Duration {
	return time.Duration(float64(w.shared) * float64(min(w.furthest, hiddenBytes)+1) / float64(w.furthest+1))
}

// stragglers returns the slots that all the others wait for, if those are few, and one of the others.
func (w *stallWatch) stragglers() (indexes []int, other int) {
	for i, s := range w.slots {
		if s.last.pending {
			indexes = append(indexes, i)
		} else {
			other = i
		}
	}
	if len(indexes) > api.MostStragglers(len(w.slots)) {
		return nil, 0
	}
	return indexes, other
}

// stoodStill reports whether a slot has kept the others waiting, unmoved, for longer than its buffers and one round trip explain.
func (w *stallWatch) stoodStill(index int, roundTrip time.Duration) bool {
	return w.slots[index].still > min(w.draining(), maxDrain)+roundTrip
}

// restart forgets a slot's past, as it is about to be sent afresh.
func (w *stallWatch) restart(index int) {
	if w.gaveUp {
		w.stalls++
	}
	w.slots[index], w.idle, w.gaveUp = slotWatch{}, 0, false
}
