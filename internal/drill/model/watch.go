package model

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// standing is the catalog's verdict on a host.
type standing uint8

const (
	good standing = iota
	gone
	banned
)

// watch is the judge's file on a host. It is kept only while something is
// happening to that host: the others answer every ping and pass every proof.
type watch struct {
	file       *judge.Host
	challenged bool // its proofs are in doubt too, which costs far more to follow
	returning  bool
	pings      []judge.Time // on their way
	challenges []challenge  // likewise
	held       []group.ID   // what it held when last we looked
}

type challenge struct {
	id    group.ID
	asked time.Duration
	timer judge.Challenge
}

// Keepers here are never unfit, so all time is fair.
func (w *world) judgeTime() judge.Time { return judge.Time{Real: w.now, Fair: w.now} }

func (w *world) watchHost(h *host) *watch {
	if h.watch == nil {
		file := judge.NewHost(h.num, settings.Network{Code: w.Code, Deadline: w.deadline})
		longAgo := judge.Time{Real: w.now - w.Deadline, Fair: w.now - w.Deadline}
		file.Heard(longAgo, longAgo)
		file.Due(longAgo, nil) // A new file owes every proof, and this stands for an old one.
		h.watch, w.watched = &watch{file: file}, append(w.watched, h)
	}
	return h.watch
}

// watchHosts is one beat of the keeper's watch.
func (w *world) watchHosts() {
	now := w.judgeTime()
	w.watched = slices.DeleteFunc(w.watched, func(h *host) bool {
		if h.standing == gone && !h.up() && !h.left && !w.swarm.Hosts[h.num].Reachable {
			h.watch.returning = false
			return false // Nothing changes until it is back, and most of those that are watched are asleep.
		}
		w.ping(h, now)
		if h.watch.challenged && h.standing != banned && !h.left {
			w.challenge(h, now)
		}
		w.reviewStanding(h, now)
		w.publish(h, now)
		return w.unwatch(h, now)
	})
}

// ping also asks the probers, who are always right. A slow host's pings are
// a tenth as late as its proofs.
func (w *world) ping(h *host, now judge.Time) {
	wa := h.watch
	if wa.file.Ping(now) && h.up() {
		wa.pings = append(wa.pings, now)
	}
	for len(wa.pings) > 0 && h.up() && now.Real-wa.pings[0].Real >= h.lag/10 {
		wa.file.Heard(now, wa.pings[0])
		wa.pings = wa.pings[1:]
	}
	if wa.file.Silent(now) {
		wa.file.NoteProbe(now, judge.Missed)
	}
}

func (w *world) challenge(h *host, now judge.Time) {
	wa := h.watch
	if !wa.file.Silent(now) {
		if len(wa.held) != h.held || len(h.seats) != h.held {
			wa.held = wa.held[:0]
			for _, s := range w.seatsOf(h) {
				wa.held = append(wa.held, w.groups[s.group()].ID)
			}
		}
		for _, id := range wa.file.Due(now, wa.held) {
			wa.challenges = append(wa.challenges, challenge{id, w.now, wa.file.Open(now)})
		}
	}
	wa.challenges = slices.DeleteFunc(wa.challenges, func(c challenge) bool {
		outcome := w.answer(h, c, now)
		if outcome != judge.Void {
			wa.file.Close(now, c.id, outcome)
		}
		return outcome != judge.Void
	})
}

// answer returns how a challenge has ended, if it has, and records a loss.
func (w *world) answer(h *host, c challenge, now judge.Time) judge.Outcome {
	rec := &w.groups[numberOf(c.id)].Record
	index := rec.IndexOf(h.num)
	if index < 0 || seats.FaultOf(rec, index).Kind == group.Lost {
		return judge.Excused
	}
	s, outcome := seatAt(numberOf(c.id), index), judge.Admitted
	_, dropped := h.dropped[s]
	switch {
	case h.watch.file.Expired(now, c.timer):
		outcome = judge.Stalled
	case !h.up() || w.now < c.asked+h.lag || dropped && h.vice == stalls:
		return judge.Void
	case !dropped:
		return judge.Passed
	case h.vice == lies:
		outcome = judge.Lied
		h.lies++
	}
	period := settings.Network{Deadline: w.deadline}.ProofPeriod()
	seats.Lose(rec, index, cmp.Or(h.watch.file.LastProof(c.id), w.now-period).Milliseconds())
	w.review(s, w.holders[h.num].Presence)
	return outcome
}

func (w *world) reviewStanding(h *host, now judge.Time) {
	wa := h.watch
	switch {
	case h.standing == banned:
	case h.lies >= judge.BanAt:
		h.standing = banned
		w.report.noteBan(h.vice == admits)
		w.trace(Banned, h, 0)
		w.leave(h, 0)
	case h.standing == good:
		if wa.file.Gone(now) {
			h.standing = gone
		}
	case wa.file.Silent(now):
		wa.returning = false
	case !wa.returning:
		wa.returning, wa.challenged = true, true
		wa.file.Returned(now)
	case wa.file.Settled() && !wa.file.Gone(now):
		if h.standing, h.backAt, wa.returning = good, w.now, false; h.held == 0 && len(h.trash.away) == 0 {
			h.goodSince = w.now // It joins anew. Otherwise its inventory shows a stray, whose label has its age.
		}
		w.stir(h)
	}
}

// publish tells repair what the judge makes of a host.
func (w *world) publish(h *host, now judge.Time) {
	file, seen := h.watch.file, &w.swarm.Hosts[h.num]
	if seen.Member && seen.Reachable {
		w.capacity -= h.rate
	}
	seen.Member, seen.Reachable, seen.Slow = h.standing == good, !file.Silent(now), file.Slow(now) || w.means(h).SlowLink(w.typical)
	if seen.Member && seen.Reachable {
		w.capacity += h.rate
	}

	holder := seats.Holder{}
	if !seen.Reachable {
		holder = seats.Holder{Presence: seats.Silent, SinceMS: file.SilentSince().Milliseconds()}
	}
	if !seen.Member {
		holder = seats.Holder{Presence: seats.Gone, SinceMS: cmp.Or(holder.SinceMS, (w.now - w.deadline.Grace()).Milliseconds())}
	}
	if holder.Presence != w.holders[h.num].Presence {
		w.holders[h.num] = holder
		for _, s := range w.seatsOf(h) {
			w.review(s, holder.Presence)
		}
	}
}

// unwatch closes a host's file if there is nothing more to see.
func (w *world) unwatch(h *host, now judge.Time) bool {
	if h.left {
		done := h.standing != good && h.held == 0 && w.links[h.num].building == 0
		if done {
			w.forget(h)
		}
		return done
	}
	wa := h.watch
	if !h.up() || h.standing != good || h.lag > 0 || len(h.dropped) > 0 || len(wa.challenges) > 0 || wa.file.Silent(now) || wa.file.Slow(now) {
		return false
	}
	h.watch, h.lies, h.vice = nil, 0, admits // It will be more than a day before it cheats again.
	return true
}
