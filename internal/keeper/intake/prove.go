package intake

import (
	"context"
	"crypto/rand"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
)

// A keeper says that a file is stored only if the fingerprints of its n slots have agreed, at
// this store or at an earlier one. It needs all n, and tries to outvote nobody: hosts that lie
// can then spoil a try, as they can by giving no proof, and can pass no wrong slot but their own.

// proveFiles has all n slots of some files proved now, and returns the indexes of
// those that were not. A missing proof counts against no host: for a new file the
// client may have sent nothing, and for an old one its own keeper will see.
//
// With checkEncoding it also asks for fingerprints, and returns them if all were given and they
// disagree. That counts against no host either, or an operator could frame one with a wrong slot.
//
// Unless the patience is zero, it gives up on the last few hosts once they have been silent for that long.
func (s *Service) proveFiles(ctx context.Context, rec *group.Record, places group.List, checkEncoding bool, patience time.Duration) (failed []int, _ *api.Mismatch) {
	var seed slot.Seed
	within := s.Deadline.CallTimeout()
	if checkEncoding {
		rand.Read(seed[:])
		within += api.FingerprintTime(places.Span())
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	passed, short, fingerprints := make([]bool, len(rec.Seats)), make([]bool, len(rec.Seats)), make([][]byte, len(rec.Seats))
	round := s.pings.NewRound(s.PeersOf(rec))
	if patience > 0 {
		go func() {
			defer cancel()
			round.AwaitSilence(ctx, patience)
		}()
	}
	task.Each(len(rec.Seats), func(i int) {
		defer round.End(i)
		if h, ok := s.Catalog.Host(rec.Seats[i].Host); ok {
			q := challenge.NewQuestion(h.Peer, group.ShelfID{Group: rec.ID, Index: i}, places)
			q.Fingerprint = seed
			a, err := s.Challenger.Ask(ctx, s.Client, q)
			passed[i], short[i], fingerprints[i] = err == nil && a.Slots == judge.Passed, a.ShortOfProcessor, a.Fingerprint
			if err == nil && a.Slots == judge.Lied {
				s.noteWrongProof(rec, h, places)
			}
		}
	})
	s.noteProcessors(rec, short)
	for i, ok := range passed {
		if !ok || checkEncoding && len(fingerprints[i]) != rec.Code.FingerprintSize() {
			failed = append(failed, i)
		}
	}
	if failed != nil {
		return failed, nil
	} else if checkEncoding && !rec.Code.IsCodeword(fingerprints) {
		return nil, &api.Mismatch{Seed: seed, Fingerprints: fingerprints}
	}
	for _, seat := range rec.Seats {
		s.provers.Set(node.HostInGroup{Group: rec.ID, Host: seat.Host})
	}
	for _, place := range places {
		s.firstProofs.Set(api.TicketID{Group: rec.ID, Offset: place.Offset})
		if checkEncoding {
			s.checkedRoots.Set(place.Entry.Root)
		}
	}
	return nil, nil
}

// encodingChecked reports whether the fingerprints of some files of a group are known to have agreed.
func (s *Service) encodingChecked(rec *group.Record, places group.List) bool {
	return rec.Checked || !slices.ContainsFunc(places, func(p group.Place) bool { return s.checkedRoots.Get(p.Entry.Root).IsZero() })
}
