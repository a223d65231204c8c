package model

import (
	"time"

	"github.com/ferrowood/holdfast/internal/app/plan/outages"
)

// vice is what a host does when it is asked for a shelf that it has dropped.
type vice uint8

const (
	admits vice = iota // as an honest host does, whose disk has rotted
	lies
	stalls
	vices
)

// storm is the loss of a region. It rages until its victims' shelves have moved, or they are back.
type storm struct {
	victims []*host
	struck  time.Duration // when the last of them goes
	ended   time.Duration
}

func (s *storm) raging() bool { return s != nil && s.ended == 0 }

func (w *world) scheduleFaults() {
	grace := w.deadline.Grace()
	w.daily(w.Churn, present, func(h *host) { w.leave(h, 0) })
	for _, kind := range []outages.Kind{outages.Reboot, outages.LineDown} {
		w.daily(w.Mix[kind], present, func(h *host) { w.blink(h, kind.Length(w.deadline)) })
	}
	w.daily(w.Reboots, untroubled, func(h *host) { w.blink(h, w.between(grace/10, grace-w.deadline.Beat())) })
	w.daily(w.Outages, untroubled, func(h *host) { w.blink(h, w.between(grace, 2*w.Deadline)) })
	w.daily(w.Cheats, untroubled, w.cheat)
	w.daily(w.Spells, untroubled, w.dawdle)
	for day := w.FirstStorm; day >= 0 && day < w.Days; day += w.StormEvery {
		w.agenda.add(epoch+w.days(w.Age+day), w.startStorm)
	}
}

func present(h *host) bool    { return !h.left }
func untroubled(h *host) bool { return h.watch == nil }

// sleepDaily has a host sleep at the same time each day, for as long as it stays.
func (w *world) sleepDaily(h *host, at time.Duration) {
	w.agenda.add(at, func() {
		if !h.left && at < w.end {
			w.blink(h, outages.Sleep.Length(w.deadline))
			w.sleepDaily(h, at+w.deadline.Day())
		}
	})
}

// daily has a fault strike a share of the hosts each day, at random among those that are ok.
func (w *world) daily(share float64, ok func(*host) bool, strike func(*host)) {
	if share <= 0 {
		return
	}
	var after func(last time.Duration)
	after = func(last time.Duration) {
		at := last + w.days(min(w.Age+w.Days, w.rng.ExpFloat64()/share/float64(w.Hosts)))
		if at >= w.end {
			return
		}
		w.agenda.add(at, func() {
			if h := w.anyHost(ok); h != nil {
				strike(h)
			}
			after(at)
		})
	}
	after(w.now)
}

// anyHost returns a random host that is ok, if it finds one.
func (w *world) anyHost(ok func(*host) bool) *host {
	for range 100 {
		if h := w.hosts[w.rng.IntN(len(w.hosts))]; h != nil && ok(h) {
			return h
		}
	}
	return nil
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rng.Int64N(int64(most-least)+1))
}

// leave takes a host away for good. Another joins its region after a while.
func (w *world) leave(h *host, while time.Duration) {
	if h.left {
		return
	}
	h.left, h.leftAt = true, w.now
	if w.measuring() {
		w.report.LostForGood += h.held
	}
	w.silence(h)
	w.agenda.add(w.now+while, func() { w.join(h.region, h.side, w.rng.Float64() < w.SlowShare) })
}

// blink takes a host away for a time, unless it is away already.
func (w *world) blink(h *host, length time.Duration) {
	if !h.up() {
		return
	}
	w.silence(h)
	w.agenda.add(w.now+length, func() {
		if h.left {
			return
		}
		w.hold(h, 0)
		h.lastOutage, h.downSince = w.now-h.downSince, 0
		w.links[h.num].rate = float64(h.rate) * w.Usable
		for _, s := range w.seatsOf(h) {
			if _, still := h.dropped[s]; !still {
				w.absent[s.group()]--
			}
		}
		w.stir(h)
		w.trace(Up, h, 0)
	})
}

func (w *world) silence(h *host) {
	if !h.up() {
		return
	}
	w.watchHost(h)
	w.hold(h, 0)
	h.downSince, w.links[h.num].rate = w.now, 0
	for _, s := range w.seatsOf(h) {
		if _, already := h.dropped[s]; !already {
			w.miss(s)
		}
	}
	w.trace(Down, h, 0)
}

// cheat has a host drop one shelf, which is the hardest to notice, or a tenth
// of them, or all.
func (w *world) cheat(h *host) {
	seats := w.seatsOf(h)
	if len(seats) == 0 {
		return
	}
	w.watchHost(h).challenged = true
	h.vice, h.dropped = vice(w.rng.IntN(int(vices))), map[seat]time.Duration{}
	count := [...]int{1, 1 + len(seats)/10, len(seats)}[w.rng.IntN(3)]
	for _, i := range w.rng.Perm(len(seats))[:min(count, len(seats))] {
		s := seats[i]
		h.dropped[s] = w.now
		w.groups[s.group()].dropped |= s.bit()
		w.miss(s)
		w.trace(Dropped, h, s)
	}
	if h.vice != admits {
		w.report.Liars++
		w.trace(Corrupted, h, 0)
	}
}

func (w *world) dawdle(h *host) {
	w.watchHost(h).challenged = true
	h.lag = w.between(w.deadline.Beat(), w.deadline.Grace())
	w.report.Spells++
	w.agenda.add(w.now+w.Deadline/3, func() { h.lag = 0 })
}

func (w *world) miss(s seat) {
	w.absent[s.group()]++
	w.report.LowestMargin = min(w.report.LowestMargin, w.Code.N-w.Code.K-int(w.absent[s.group()]))
}

// startStorm has some regions leave. Newcomers make up for it over the next day. If they are only away, it is the same ones each time.
func (w *world) startStorm() {
	first := w.rng.IntN(w.Regions)
	if w.StormAway > 0 {
		first = 0
	}
	if !w.storm.raging() {
		w.storm = &storm{}
		w.report.Storms = append(w.report.Storms, Storm{Day: w.day(), Held: spreadOf(w.holdings()), Before: w.forecast(), Admitted: w.admitted(), Heals: Heals{deadline: w.Deadline}})
	}
	for _, h := range w.hosts {
		if h != nil && (h.region+w.Regions-first)%w.Regions < max(1, w.StormRegions) && !h.left {
			w.storm.victims = append(w.storm.victims, h)
			at := w.now + w.between(0, time.Duration(w.Over*float64(w.Deadline)))
			w.storm.struck = max(w.storm.struck, at)
			w.agenda.add(at, func() {
				if w.StormAway > 0 {
					w.blink(h, time.Duration(w.StormAway*float64(w.Deadline)))
				} else {
					w.leave(h, w.between(w.Deadline, w.deadline.Day()))
				}
			})
		}
	}
	w.report.Storms[len(w.report.Storms)-1].Hosts = len(w.storm.victims)
}

func (w *world) reviewStorm() {
	if !w.storm.raging() || w.now <= w.storm.struck {
		return
	}
	for _, h := range w.storm.victims {
		if !h.up() && h.held > 0 {
			return
		}
	}
	w.storm.ended = w.now
	w.report.Storms[len(w.report.Storms)-1].After = w.forecast()
}
