package audit

import (
	"context"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/members"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// Where the admin has signed for sums, the first attempt of a routine challenge may be answered with one. Nothing else may:
// no repeat of a seed, first proof, spot check, handover or check of a complaint. A sum that fails is followed by Merkle proofs
// with the same seed, and only those are judged.

const (
	// A host can always answer with Merkle proofs, at twenty times the bytes. Once it has lately done so for over
	// mostUnsummed of its tagged slots, its challenges go last. Guests who stay just under that add a twelfth of the cost of Merkle proofs.
	mostUnsummed = 0.25
	// unsummedMemory is about how many challenges that goes by.
	unsummedMemory = 8
)

// epochHasEnded reports whether a question allowed a sum under a secret that may by now be public.
func (s *Service) epochHasEnded(q challenge.Question) bool {
	return q.Sums != nil && q.Sums.Secret.Epoch() != s.Self.Trust().Set().Epoch.ID
}

// noteSum takes in the answer to a question that a host has passed.
func (s *Service) noteSum(held groups.Holding, q challenge.Question, answer challenge.Answer) {
	rec, ok := s.Catalog.Group(held.Shelf.Group)
	if !ok {
		return
	} else if answer.WrongSum {
		s.Log.Info("a sum was wrong, and the Merkle proofs were right", "group", rec.ID, "index", held.Shelf.Index, "host", s.HostName(held.Seat.Host))
	}
	if missed, ok := s.tagging.NoteAnswer(rec, q, answer); ok && !q.Sums.Hint {
		s.withAudit(held.Seat.Host, func(a *hostAudit) { a.unsummed += (missed - a.unsummed) / unsummedMemory })
	}
}

// goesLast reports whether a host's challenges are to wait for all others, and publishes that.
func (s *Service) goesLast(h members.OwnHost, a *hostAudit) bool {
	last := a.unsummed > mostUnsummed && s.Self.Trust().Set().UsesSums()
	if last != h.Status.Unsummed {
		h.Monitor.Publish(func(p *view.Status) { p.Unsummed = last })
	}
	return last
}

// answerBytes returns what to charge to the keeper's link for a routine challenge.
func (s *Service) answerBytes(id group.ID, unsummed bool) int64 {
	epoch := s.Self.Trust().Set().Epoch.ID
	if epoch == 0 {
		return 0
	}
	rec, ok := s.Catalog.Group(id)
	if !ok {
		return 0
	}
	return s.bytesOf(rec, !unsummed && rec.Tagging != nil && s.tagging.SumsFor(rec) != nil)
}

func (s *Service) bytesOf(rec *group.Record, summed bool) int64 {
	proofs := s.ContentsOf(rec).Files
	if summed {
		proofs = max(proofs-rec.Tagging.Files, 0) + sums.FewestFiles
	}
	return int64(proofs) * sums.MerkleBytes
}

// hintTask runs once for a host at a time.
var hintTask = &task.Kind{Name: "ask for sums of an earlier epoch", Limit: 64}

// startHints is for a keeper that has fallen behind since a new epoch voided its sums. Once a period, it asks a host whose
// proofs are late for sums under the old tags. A pass counts for nothing, since the old secret may be public. But
// hosts that are honest, or have not got that secret, still have their losses found in time.
func (s *Service) startHints(h members.OwnHost, a *hostAudit) {
	period := s.Settings.ProofPeriod()
	if !h.Ready || !s.load.Behind(h.Now.Real-h.Status.Proved) || h.Now.Real-a.lastHints < period*3/4 || !s.Self.Trust().Set().UsesSums() {
		return
	}
	record, w := h.Record, h.Monitor
	if s.Tasks.Start(hintTask, record.Num, func(ctx context.Context) error { return s.askHints(ctx, record, w) }) {
		a.lastHints = h.Now.Real
	}
}

func (s *Service) askHints(ctx context.Context, host catalog.Host, w *members.Monitor) error {
	for _, id := range s.Catalog.GroupsOf(host.Num) {
		var sound time.Duration
		w.WithHistory(func(history *judge.Host, _ judge.Time) { sound = history.LastSound(id) })
		if s.SteadyTime()-sound < s.Settings.ProofPeriod()/4 {
			continue
		} else if err := s.askHint(ctx, host, id); err != nil {
			return err
		}
	}
	return nil
}

// askHint has a seed of its own, or the host would know that of the challenge that it still owes.
func (s *Service) askHint(ctx context.Context, host catalog.Host, id group.ID) error {
	rec, ok := s.Catalog.Group(id)
	if !ok {
		return nil
	}
	held, holds := groups.HoldingOf(rec, host.Num)
	list, listed := s.Catalog.ListOf(rec)
	q := challenge.NewQuestion(host.Peer, held.Shelf, nil)
	if q.Sums = s.tagging.HintFor(rec); q.Sums == nil || !holds || !listed {
		return nil
	}
	q.Routine, q.Places = true, seats.Owed(rec, held.Shelf.Index, list)
	if err := s.load.AwaitLink(ctx, s.bytesOf(rec, true)); err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, s.Deadline.Recheck())
	defer cancel()
	answer, err := s.Challenger.Ask(asking, s.Client, q)
	if err == nil && answer.Slots.Loss() {
		return s.RecordLoss(ctx, held, answer.Slots)
	} else if err == nil {
		s.noteSum(held, q, answer)
	}
	return err
}
