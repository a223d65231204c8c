package model

import (
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// link is a host's line, as a fluid: no packets and no round trips. Its disk is one too.
type link struct {
	rate              float64 // bytes a second that repair may use, each way; zero while it is down
	helping, building int32   // rebuilds that may read from it, and its own
	owed              float64 // by its own rebuilds
	up, down          flow
	sent, received    float64
	disk              flow    // of seconds, if it is a hard one
	written           float64 // bytes, during this step
}

// flow is one direction of a link, during one step.
type flow struct {
	left  float64 // bytes
	users int32   // rebuilds that have yet to take their part
}

// rebuild is a host's work on one shelf.
type rebuild struct {
	builder  group.HostNum
	helpers  []group.HostNum
	standIns uint64  // those of them that have no lane for this shelf
	owed     float64 // bytes of the shelf that are yet to be made
}

// offer returns the next user's even part. What it leaves goes to the others.
func (f *flow) offer() float64 {
	f.users--
	return f.left / float64(f.users+1)
}

// begin starts a rebuild. Holders that have dropped their shelves are no help.
func (w *world) begin(s seat, builder group.HostNum) rebuild {
	g := &w.groups[s.group()]
	r := rebuild{builder: builder, helpers: make([]group.HostNum, 0, len(g.Seats)), owed: float64(g.Contents.Span)}
	for index, seat := range g.Seats {
		if (g.dropped|s.bit())>>index&1 == 0 {
			if _, hasLane := w.Code.Lane(index, s.index()); !hasLane {
				r.standIns |= 1 << len(r.helpers)
			}
			r.helpers = append(r.helpers, seat.Host)
			w.links[seat.Host].helping++
		}
	}
	w.links[builder].building++
	w.links[builder].owed += r.owed
	return r
}

// stop ends a rebuild, finished or not.
func (w *world) stop(r *rebuild) {
	for _, num := range r.helpers {
		w.links[num].helping--
	}
	w.links[r.builder].building--
	w.links[r.builder].owed -= r.owed
	r.owed, r.helpers = 0, nil
}

// spare returns how many more rebuilds a host would take. It follows the rule of
// package rebuild for large shelves: three at once, and no more than it could
// start on within a third of a move's time.
func (w *world) spare(num group.HostNum) int {
	l := &w.links[num]
	left := float64(w.hosts[num].rate)*(w.deadline.Move()/3).Seconds()/w.Code.RepairCost() - l.owed
	if left < 0 {
		return 0
	}
	return min(3-int(l.building), 1+int(left/float64(w.ShelfSize)))
}

// carry advances every rebuild. No link passes more than its rate.
func (w *world) carry(length time.Duration) {
	seconds := length.Seconds()
	for i := range w.links {
		l := &w.links[i]
		l.up, l.down = flow{l.rate * seconds, l.helping}, flow{l.rate * seconds, l.building}
	}
	if w.Disks.Hard {
		w.spinDisks(seconds)
	}
	for _, turn := range w.rng.Perm(len(w.keepers)) {
		k := w.keepers[turn]
		for i := range k.moves {
			if r := &k.moves[i].rebuild; r.owed > 0 {
				w.advance(r)
			}
		}
	}
}

// advance gives one rebuild its part of a step. Each stripe takes an equal share
// from d helpers, but not always the same d: a rebuilder leans on the idle ones.
// With fewer than d in reach, it reads k whole blocks.
func (w *world) advance(r *rebuild) {
	var buffer [maxSeats]float64
	offers, inReach := buffer[:len(r.helpers)], 0
	for i, num := range r.helpers {
		if offers[i] = w.links[num].up.offer(); w.links[num].rate > 0 {
			inReach++
		}
		if w.Disks.Hard {
			offers[i] = min(offers[i], w.links[num].disk.offer()/w.cost(r, i))
		}
	}
	d, share := w.Code.D, 1/float64(w.Code.Symbols())
	if inReach < d {
		if d = w.Code.K; w.Code.MaxPatch() > 0 {
			d = max(d, inReach)
		}
		share = w.Code.RepairCostWith(inReach) / float64(d)
	}
	to := &w.links[r.builder]
	each, offered := level(offers, d, min(r.owed*share, to.down.offer()/float64(d)))
	if each <= 0 {
		return
	}
	total := each * float64(d)
	if w.Disks.Hard {
		r.preferLanes(offers, each, total)
		offered = total
	}
	for i, num := range r.helpers {
		l, part := &w.links[num], min(offers[i], each)*(total/offered)
		l.up.left, l.disk.left, l.sent = l.up.left-part, l.disk.left-part*w.cost(r, i), l.sent+part
	}
	to.down.left, to.received = to.down.left-total, to.received+total
	to.owed, to.written = to.owed-each/share, to.written+each/share
	if w.measuring() {
		w.report.Rebuilt += each / share / float64(w.ShelfSize)
	}
	if r.owed -= each / share; r.owed < 1 {
		w.stop(r)
	}
}

// level returns the most, up to want, that can be read from each of d helpers
// at a time, and how much of the offers lies under that level.
func level(offers []float64, d int, want float64) (each, offered float64) {
	if len(offers) < d {
		return 0, 0
	}
	for each = want; ; {
		short, ample := 0.0, 0
		for _, offer := range offers {
			if offer < each {
				short += offer
			} else {
				ample++
			}
		}
		if ample >= d || short/float64(d-ample) >= each {
			return each, short + float64(ample)*each
		}
		each = short / float64(d-ample)
	}
}
