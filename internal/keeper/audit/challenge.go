package audit

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/load"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/cpu"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// dueChallenges returns those of a host's challenges that are due, once a beat. If full is set, it leaves out those that can wait.
func (s *Service) dueChallenges(h members.OwnHost, a *hostAudit, full bool) (due []load.Challenge) {
	if h.Now.Real-a.lastRound < s.Deadline.Beat() {
		return nil
	}
	a.lastRound = h.Now.Real
	if s.rebuildsLack(h.Record.Num, func(c erasure.Code) int { return c.K }) {
		a.lastSource = h.Now.Real
	}
	s.held = s.Catalog.GroupsInto(s.held, h.Record.Num)
	w, record := h.Monitor, h.Record
	behind := s.load.Behind(s.load.Lag())
	link := judge.Link{Up: h.Status.Up, Slots: s.slotsIn, Storm: s.load.InStorm() || behind, KeeperFull: full, KeeperBehind: behind}
	last := s.goesLast(h, a)
	w.WithHistory(func(history *judge.Host, now judge.Time) {
		history.SetLink(link)
		for _, id := range history.Due(now, s.held) {
			due = append(due, load.Challenge{Due: history.DueSince(id), Last: last, Bytes: s.answerBytes(id, last), Run: func(ctx context.Context, permit *load.Permit) {
				outcome, covered := judge.Void, s.filesSoFar(id)
				guard.Run(func() { outcome = s.challenge(ctx, permit, record, w, id) })
				w.WithHistory(func(history *judge.Host, now judge.Time) {
					if history.Close(now, id, outcome); outcome == judge.Passed {
						history.Covers(id, covered)
					}
				})
			}})
		}
	})
	return due
}

// filesSoFar returns the offsets in a group that may still be taking files, and nil for any other.
func (s *Service) filesSoFar(id group.ID) *[]int64 {
	rec, ok := s.Catalog.Group(id)
	if !ok || rec.Stage == group.Indexed {
		return nil
	}
	list, _ := s.Catalog.ListOf(rec)
	return new(list.Offsets())
}

// slotsIn returns how many slots each shelf of a group has.
func (s *Service) slotsIn(id group.ID) int {
	rec, ok := s.Catalog.Group(id)
	if !ok {
		return 0
	}
	return s.ContentsOf(rec).Files
}

// enqueueInTurn queues one challenge of each host, and then the next of each. If a host's all began
// together, each would need a connection, and a keeper that is catching up would spend half of its time on handshakes.
func (s *Service) enqueueInTurn(byHost [][]load.Challenge) {
	for turn := 0; len(byHost) > 0; turn++ {
		byHost = slices.DeleteFunc(byHost, func(due []load.Challenge) bool { return turn >= len(due) })
		for _, due := range byHost {
			s.load.Enqueue(due[turn])
		}
	}
}

// QuestionFor returns a challenge of every slot that a seat's holder should have. It reports
// false if this keeper lacks the group's packing list.
func (s *Service) QuestionFor(rec *group.Record, index int, holder rpc.Peer) (challenge.Question, bool) {
	q, _, ok := s.question(rec, index, holder)
	return q, ok
}

// question is [Service.QuestionFor], and also reports whether the seed has never been sent.
func (s *Service) question(rec *group.Record, index int, holder rpc.Peer) (_ challenge.Question, fresh, ok bool) {
	list, ok := s.Catalog.ListOf(rec)
	q := challenge.NewQuestion(holder, group.ShelfID{Group: rec.ID, Index: index}, seats.Owed(rec, index, list))
	q.Routine = true
	drawn := q.Seed
	if rec.Stage == group.Indexed {
		q.List = &rec.Contents
	}
	// An unanswered seed is reused. With a new one each time, a host could stall until it was
	// asked for cells that it has.
	written, held := seats.FaultOf(rec, index).Seed, groups.Holding{Shelf: q.Shelf, Seat: rec.Seats[index]}
	q.Seed = cmp.Or(written, q.Seed)
	// The check of a complaint may challenge the shelf too, before that seed is in the catalog.
	s.withAudit(held.Seat.Host, func(a *hostAudit) {
		q.Seed = cmp.Or(written, a.unanswered[held], q.Seed)
		set(&a.unanswered, held, q.Seed)
	})
	return q, q.Seed == drawn, ok
}

// challenge runs one challenge of one shelf to its outcome, and records any loss.
func (s *Service) challenge(ctx context.Context, permit *load.Permit, host catalog.Host, w *members.Monitor, id group.ID) judge.Outcome {
	if !s.groups.FetchList(ctx, id) {
		s.Health.NoteWork(node.ErrNoList)
		return judge.Void
	}
	rec, ok := s.Catalog.Group(id)
	if !ok {
		return judge.Excused
	}
	held, ok := groups.HoldingOf(rec, host.Num)
	if !ok {
		return judge.Excused
	}
	q, fresh, ok := s.question(rec, held.Shelf.Index, host.Peer)
	if !ok {
		s.Health.NoteWork(node.ErrNoList)
		return judge.Void
	} else if len(q.Places) == 0 {
		s.groups.NoteProved(rec, held) // It owes nothing.
		return judge.Excused
	} else if fresh && !rec.Unproved.Has(held.Shelf.Index) {
		q.Sums = s.tagging.SumsFor(rec)
	}
	outcome := s.awaitAnswer(ctx, permit, w, held, q)
	if outcome == judge.Passed && s.epochHasEnded(q) {
		return judge.Void // The shelf is challenged afresh, with a whole grace.
	} else if outcome == judge.Passed {
		s.groups.NoteProved(rec, held)
	}
	var err error
	switch now, fault, _ := s.latest(held); {
	case outcome == judge.Stalled:
		err = s.RecordLoss(ctx, now, outcome)
	case outcome.Loss():
		err = s.RecordLoss(ctx, held, outcome)
	case outcome == judge.Passed && fault.Seed != slot.Seed{}:
		err = s.groups.Amend(ctx, now, func(rec *group.Record) { seats.Answered(rec, held.Shelf.Index) })
	}
	if s.Health.NoteWork(err); err != nil {
		return judge.Void
	}
	return outcome
}

// latest returns a holding as it is now, and what the catalog has against it. It reports false if the host
// no longer holds the shelf. A seat changes whenever a stray is dropped, which a holder can bring about
// by going silent, and that must not void the finding that it does not answer.
func (s *Service) latest(held groups.Holding) (_ groups.Holding, _ group.Fault, holds bool) {
	if rec, ok := s.Catalog.Group(held.Shelf.Group); ok {
		if now, ok := groups.HoldingOf(rec, held.Seat.Host); ok && now.Shelf == held.Shelf {
			return now, seats.FaultOf(rec, held.Shelf.Index), true
		}
	}
	return held, group.Fault{}, false
}

// awaitAnswer repeats a challenge until the host answers, has stalled with no excuse, or has lost
// the seat. Meanwhile it keeps the wait in the catalog, where it has the shelf rebuilt.
//
// An attempt that hangs is left open, since the host may only be slow. Another is sent beside
// it, since the connection may be dead.
func (s *Service) awaitAnswer(ctx context.Context, permit *load.Permit, w *members.Monitor, held groups.Holding, q challenge.Question) judge.Outcome {
	num := held.Seat.Host
	_, before, _ := s.latest(held)
	var timer judge.Challenge
	var silent, everSilent, excused bool
	if !w.WithHistory(func(history *judge.Host, now judge.Time) { timer, silent = history.Open(now), history.Silent(now) }) {
		return judge.Void
	} else if silent {
		permit.Leave()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, open, began := make(chan judge.Outcome), 0, time.Duration(0)
	first := q
	attempt := func() {
		open, began = open+1, s.SteadyTime()
		asked, withheldSum := q, first.Sums != nil && q.Sums == nil && !everSilent
		q.Sums = nil // A sum gets no second try.
		s.Tasks.Go(func(context.Context) {
			outcome := judge.Void
			guard.Run(func() {
				answer := s.Attempt(ctx, held, asked)
				// To stall or break off a sum forces Merkle proofs too. A silence has costs of its own.
				if outcome = answer.Slots; outcome == judge.Passed && withheldSum {
					s.noteSum(held, first, answer)
				}
			})
			select {
			case outcomes <- outcome:
			case <-ctx.Done():
			}
		})
	}
	beat := time.NewTicker(s.Deadline.Beat())
	defer beat.Stop()
	for attempt(); ; {
		select {
		case <-ctx.Done():
			return judge.Void
		case outcome := <-outcomes:
			if open--; outcome != judge.Void {
				s.load.NoteAnswer(permit)
				return outcome
			}
			continue
		case <-beat.C:
		}
		var isLate, expired, again, pingsLate bool
		var wait time.Duration
		var overdue group.Overdue
		wasSilent := silent
		ours := w.WithHistory(func(history *judge.Host, now judge.Time) {
			isLate, expired, silent = history.Late(now, timer), history.Expired(now, timer), history.Silent(now)
			again, pingsLate = history.Again(now, timer, began), history.PingsLate(now)
			if wait, overdue = history.Unanswered(now, timer, before.Unanswered); isLate {
				history.Owes(now)
			}
		})
		if !ours {
			return judge.Void
		}
		record, _ := s.Catalog.Host(num)
		if record.Peer.ID == q.Host.ID {
			q.Host = record.Peer // Its address may have changed.
		}
		// Under several keepers, no one timer need run out. A host that has had no excuse with this one has stalled.
		everSilent = everSilent || silent || wasSilent
		expired = expired || overdue == group.Replace && wait > before.Unanswered && !everSilent
		// Every host that owes an answer counts as slow, so an excuse needs a further sign of load.
		excused = excused || (isLate || expired) && (pingsLate || s.View().Host(num).SlowLink) && s.loadedByRepair(num)
		if limit := 2 * s.Deadline.ReplaceAfter(); excused && wait < limit && s.wasLastSource(num, limit) {
			overdue = min(overdue, group.Rebuild)
		}
		// A host that keeps us waiting must not hold a permit that other challenges need. But
		// while the processor is overloaded, the answer may be waiting for this keeper.
		overtaken := s.load.Overtaken(permit)
		if silent || (overtaken || isLate) && !cpu.Overloaded() {
			permit.Leave()
		}
		switch now, saved, holds := s.latest(held); {
		case silent && record.Standing == api.Gone:
			return judge.Void
		case !overtaken && s.load.Behind(s.load.Lag()):
			// The delay may be this keeper's own, so it counts against nobody.
		case !holds && (isLate || overdue != 0):
			return judge.Void
		case expired && !excused:
			return judge.Stalled
		case wasSilent && !silent && overdue == 0:
			// It has just come back, and will most likely answer now.
		case isLate && saved.Seed == slot.Seed{}, wait > saved.Unanswered && saved.Overdue != group.Replace:
			s.recordWait(ctx, now, q.Seed, wait, overdue)
		}
		if !silent && (open == 0 || again) {
			attempt()
		}
	}
}

// wasLastSource reports whether, within some time, rebuilds of one of a host's groups could not do without
// slow hosts. Over n−k of that group have then failed or are slow, and the few others bear all the load. Their
// shelves are rebuilt as soon as any, but they have twice as long to keep their seats.
func (s *Service) wasLastSource(num group.HostNum, within time.Duration) (was bool) {
	s.withAudit(num, func(a *hostAudit) { was = a.lastSource != 0 && s.SteadyTime()-a.lastSource < within })
	return was
}

// Attempt sends a challenge once. The outcome for the slots is Void if no answer came.
func (s *Service) Attempt(ctx context.Context, held groups.Holding, q challenge.Question) challenge.Answer {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.AttemptTimeout())
	defer cancel()
	a, err := s.Challenger.Ask(ctx, s.Client, q)
	if err != nil {
		s.Health.NoteCall(err)
		return challenge.Answer{Slots: judge.Void}
	}
	s.withAudit(held.Seat.Host, func(audit *hostAudit) { delete(audit.unanswered, held) })
	if a.Slots == judge.Passed && q.Sums != nil {
		s.noteSum(held, q, a)
	}
	if a.Slots == judge.Passed && a.List.Loss() {
		// This is a task of its own, or a slow host would have one grace for three calls.
		s.Tasks.Start(groups.ListTask, held, func(ctx context.Context) error { return s.restoreList(ctx, held, q.Host) })
	}
	return a
}

// restoreList gives a shelf the packing list that it lacks, as it may just after a move. A host
// that refuses the list is told to repair the shelf in place, unless it only lacks room.
func (s *Service) restoreList(ctx context.Context, held groups.Holding, holder rpc.Peer) error {
	if s.View().CatchingUp() {
		return node.ErrTooSoon // The catalog may be wrong about who has the seat.
	}
	if rec, ok := s.Catalog.Group(held.Shelf.Group); ok {
		err := s.groups.SealShelf(ctx, rec, held.Shelf.Index, holder)
		if err == nil || rpc.CodeOf(err) == rpc.Busy || errors.Is(err, node.ErrTooSoon) {
			return err
		}
	}
	return s.groups.Doubt(ctx, held)
}
