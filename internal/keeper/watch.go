package keeper

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/census"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// watch is how the keeper follows one of its own hosts. The roster's lock guards it.
type watch struct {
	dossier   *judge.Host
	pings     openPings
	greeted   bool // it has been pinged
	boot      uint64
	checked   uint64 // the generation in which its mark was checked
	checkedAt time.Duration
	paddedAt  time.Duration // when it last answered a padded ping

	unanswered map[holding]slot.Seed // the one question that each shelf owes, if any
	unrecorded map[holding]int64     // since when, in Unix milliseconds, each has been lost

	told          wire.Standing
	warned        wire.Conduct
	revoked       identity.Revoked
	set           identity.SignedSet
	toldSeats     int64
	toldAt        time.Duration
	lastRound     time.Duration // of challenges
	lastInventory time.Duration // when it began
	nextInventory time.Duration
	held          inventoryHold
	seats         int // when it last wanted to shed some
	surveySeats   int // that it had when it was last counted, in a survey
	nextVisit     time.Duration
	witness       identity.ID // a keeper that reached it when we could not
	returning     bool        // it was gone, and is proving what it still has
}

var (
	standingChore = &chore{"record a standing", 64}
	damageChore   = &chore{"record damage", 256}
)

// maxGreetings is how many hosts get their first ping in one tick. A keeper that
// takes over thousands would else spend seconds on handshakes, all timed as the
// hosts' answers, and go on pinging and challenging them all in the same tick.
// They are fewer when the docket has less room than this.
const maxGreetings = 128

// maxClaims bounds how much of a host's own word is kept or acted on at a time.
const maxClaims = 64

func (w *watch) takePulse(now judge.Time, blind bool, p *census.Pulse) {
	p.Proved, p.Unrecorded.Gone = max(p.Proved, w.dossier.ProvedThrough()), w.dossier.Gone(now)
	switch silent := w.dossier.Silent(now); {
	case silent:
		// A silence that the last keeper saw begin keeps its date.
		if p.Standing != wire.Silent {
			p.Standing, p.SilentMS = wire.Silent, w.dossier.SilentSince().Milliseconds()
		}
		// Other keepers act on this, so a blind one does not stand by earlier witnesses.
		p.Missed = p.Missed && !blind || w.dossier.Testimony() == judge.Missed
	case !w.dossier.Met():
	case w.dossier.Slow(now):
		p.Standing, p.Missed = wire.Slow, false
	default:
		p.Standing, p.Missed = wire.Good, false
	}
}

// watchHosts starts whatever is due for each of our hosts.
func (k *Keeper) watchHosts(v *census.View) {
	r := &k.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	now := r.clock.Now()
	var reach judge.Reach
	var silent []catalog.Host
	greetings := min(maxGreetings, max(minHearings, k.docket.size()))
	for _, h := range r.watched {
		w := h.watch
		if !w.greeted {
			if greetings--; greetings < 0 {
				continue
			}
			w.greeted = true
		}
		k.recountIfDisplaced(v, h)
		retired := h.retired()
		if w.dossier.Ping(now) {
			k.startPing(v, h, now)
		}
		if !retired {
			reach.Count(v.Host(h.record.Num).Shelves, w.dossier.Silent(now), w.dossier.Testimony())
		}
		switch {
		case w.dossier.Silent(now):
			w.returning = false
			if !retired {
				silent = append(silent, h.record)
			}
		case w.dossier.Met() && h.record.Standing != wire.Banned:
			k.startChallenges(h, now)
			k.startTrials(h.record)
			if k.hasRoomFor(inventoryChore) {
				k.startInventory(v, h, now)
			}
			if k.hasRoomFor(visitChore) {
				k.startVisit(h, now)
			}
		}
		if !r.blind {
			k.reviewStanding(h, now)
		}
	}
	r.blind = reach.Blind()
	k.startWitnessing(v, silent, reach.Wide(), now)
}

// padEvery is how long after a padded ping the pings are padded again, until one is
// answered. So a path that drops large packets shows as a silence, which witnesses
// judge, well before a challenge's grace is up and the host would be blamed.
func (k *Keeper) padEvery() time.Duration { return k.deadline.Grace() / 3 }

func (k *Keeper) startPing(v *census.View, h *host, now judge.Time) {
	w, record := h.watch, h.record
	var req wire.PingRequest
	if now.Real-w.paddedAt > k.padEvery() {
		req = wire.PaddedPing()
	}
	// Our news would overwrite the host's mark, so none goes before that is checked.
	// It is checked again each period, in case the host has heard from another catalog.
	req.AskMark = w.checked != v.Generation.Number || now.Real-w.checkedAt > k.cfg.Settings.ProofPeriod()
	standing, conduct := v.Host(record.Num).Standing(), k.conductOf(record)
	set, revoked := k.cfg.Self.Trust().SignedSet(), k.cfg.Self.Trust().Revocations()
	tell := !req.AskMark && (standing != w.told || conduct != w.warned || !set.Equal(w.set) || !revoked.Equal(w.revoked) || now.Real-w.toldAt > 10*k.deadline.Beat())
	// A young swarm's count of seats soon outgrows the one that a lost catalog would go by.
	if tell = tell || !req.AskMark && v.Seats > w.toldSeats+w.toldSeats/16; tell {
		w.toldSeats = v.Seats
		w.told, w.warned, w.set, w.revoked, w.toldAt = standing, conduct, set, revoked, now.Real
	}
	call := wire.Ping
	if req.AskMark {
		call = wire.PingForMark
	}
	pinging, cancel := w.pings.add(k.chores.ctx)
	k.chores.spawn(func(ctx context.Context) {
		defer cancel()
		if tell {
			req.News = &wire.News{
				Mark: identity.Sign(k.cfg.Self, k.catalog.Mark()), Keepers: k.welcome().Keepers,
				Set: set, Standing: standing, Conduct: conduct, Revoked: revoked,
			}
		}
		sent := time.Now()
		vitals, err := ask(pinging, k, k.deadline.Grace()+k.deadline.Beat(), call, record.Peer, req)
		if err != nil {
			return
		}
		k.withWatch(record.Num, w, func(h *host, heard judge.Time) {
			if k.heard(h, heard, now, sent, vitals); req.Padding != nil {
				w.paddedAt = heard.Real
			}
		})
		if req.AskMark && k.checkMemory(ctx, record, vitals) == nil {
			k.withWatch(record.Num, w, func(*host, judge.Time) { w.checked, w.checkedAt = v.Generation.Number, now.Real })
		}
	})
}

// heard takes in the answer to a ping.
func (k *Keeper) heard(h *host, now, asked judge.Time, sent time.Time, vitals wire.Vitals) {
	w, p := h.watch, &h.pulse
	w.dossier.Heard(now, asked)
	if sent.Before(h.pulseAt) {
		return // overtaken by a later ping
	}
	if w.boot != 0 && w.boot != vitals.Boot {
		w.dossier.Hurry() // it may have come back with another disk
		w.nextInventory = 0
	}
	w.boot, h.pulseAt, p.Word = vitals.Boot, sent, p.Word+1
	p.Free, p.Up, p.Down, p.Crowded = max(0, vitals.Free), plausible(vitals.Up), plausible(vitals.Down), vitals.Crowded
	p.Disk, p.Shed = max(0, vitals.Disk), vitals.Shed
	p.Spare, p.Building = vitals.Spare, slices.Clone(vitals.Building[:min(len(vitals.Building), maxClaims)])
	k.followOrders(h)

	p.Trashed = min(max(0, vitals.Trashed), maxLeftovers)
	k.startUntrash(h, vitals.Untrashed)

	num := h.record.Num
	if p.Shed != 0 {
		p.Free = 0 // whatever it says, or it could have shelves moved without end
	}
	if p.Shed != 0 || vitals.Leaving {
		// Other keepers move its shelves, and it waits for us to drop them.
		if seats := k.catalog.ShelfCount(num); seats != w.seats {
			w.seats, w.nextInventory = seats, 0
		}
	}
	if damaged := vitals.Damaged[:min(len(vitals.Damaged), maxClaims)]; len(damaged) > 0 {
		k.do(damageChore, num, func(ctx context.Context) error {
			errs := make([]error, len(damaged))
			each(len(damaged), func(i int) { errs[i] = k.recordDamage(ctx, num, damaged[i], sent) })
			return errors.Join(errs...)
		})
	}
	switch {
	case vitals.Leaving && h.record.Standing == wire.Good:
		k.setStanding(h.record, wire.Leaving, time.Now().UnixMilli())
	case !vitals.Leaving && h.record.Standing == wire.Leaving:
		k.setStanding(h.record, wire.Good, time.Now().UnixMilli())
	}
}

// plausible keeps a claimed rate between unknown and 10 Gbit/s.
func plausible(rate int64) int64 { return min(max(0, rate), 10e9/8) }
