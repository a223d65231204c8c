package sim

import (
	"time"
)

// link is a host's line, as a fluid: no packets, no round trips, no disk.
type link struct {
	rate           float64 // bytes a second that repair may use, each way; zero while it is down
	up, down       flow
	sent, received float64
}

// flow is one direction of a link, during one step.
type flow struct {
	left  float64 // bytes
	users int     // rebuilds that have yet to take their part
}

// offer returns the next user's even part. What it leaves goes to the others.
func (f *flow) offer() float64 {
	f.users--
	return f.left / float64(f.users+1)
}

// carry advances every rebuild. No link passes more than its rate.
func (w *world) carry(length time.Duration) {
	for i := range w.links {
		l := &w.links[i]
		l.up = flow{left: l.rate * length.Seconds()}
		l.down = l.up
	}
	w.eachRebuild(func(_ *move, to *link, helpers []*link) {
		to.down.users++
		for _, l := range helpers {
			l.up.users++
		}
	})
	w.eachRebuild(w.advance)
}

func (w *world) eachRebuild(f func(mv *move, to *link, helpers []*link)) {
	helpers := make([]*link, 0, w.Code.N)
	for _, k := range w.keepers {
		for i := range k.moves {
			mv := &k.moves[i]
			if mv.owed <= 0 {
				continue
			}
			g := &w.groups[mv.seat.group()]
			helpers = helpers[:0]
			for index, seat := range g.Seats {
				if l := &w.links[seat.Host]; l.rate > 0 && (g.dropped|mv.seat.bit())>>index&1 == 0 {
					helpers = append(helpers, l)
				}
			}
			f(mv, &w.links[mv.To], helpers)
		}
	}
}

// advance gives one rebuild its part of a step. Each stripe takes an equal share
// from d helpers, but not always the same d: a rebuilder leans on the idle ones.
// With fewer than d in reach, it reads k whole blocks.
func (w *world) advance(mv *move, to *link, helpers []*link) {
	d, share := w.Code.D, 1/float64(w.Code.D-w.Code.K+1)
	if len(helpers) < d {
		d, share = w.Code.K, 1
	}
	var buffer [maxSeats]float64
	offers := buffer[:len(helpers)]
	for i, l := range helpers {
		offers[i] = l.up.offer()
	}
	each, offered := level(offers, d, min(mv.owed*share, to.down.offer()/float64(d)))
	if each <= 0 {
		return
	}
	total := each * float64(d)
	for i, l := range helpers {
		part := min(offers[i], each) * (total / offered)
		l.up.left, l.sent = l.up.left-part, l.sent+part
	}
	to.down.left, to.received = to.down.left-total, to.received+total
	if mv.owed -= each / share; mv.owed < 1 {
		mv.owed = 0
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
