package witness

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

var renewTask = &task.Kind{Name: "record the witnesses", Limit: 1}

// hostsPerBeat spaces out the choices in a larger swarm, as each sorts all its hosts.
const hostsPerBeat = 256

// Tick replaces the witnesses that have left. The list changes only while enough of both the old list and the new one
// answer, so keepers that are cut off cannot regain a quorum on their own side. One keeper does this for all.
func (s *Service) Tick(v *view.View) {
	old, lately := v.Generation.Witnesses(), s.lately()
	s.NoteWitnessed(v.Generation.Number, v.Witnessed) // An answer counts for its full time, even if the host then loses its disk.
	s.forgetAllBut(old)
	s.tellOfTakeover(v)
	if len(old) > 0 && s.IsWitnessed(v) {
		if ages := s.TakeLoadedAges(); len(ages) > 0 {
			s.Tasks.Go(func(ctx context.Context) { s.addDowntime(ctx, old, ages) })
		}
	}
	if !v.Ours(group.ID{}) || !s.CanWrite(v) {
		return
	} else if len(v.Generation.FormerWitnesses()) > 0 {
		s.Tasks.Start(renewTask, nil, s.finishReplacing)
		return
	} else if !s.IsWitnessed(v) && !slices.ContainsFunc(old, s.isRevoked) {
		return
	}
	s.tellOfCharges()
	due := s.SteadyTime()-s.chosen >= s.Deadline.Beat()*time.Duration(len(v.Hosts)/hostsPerBeat)
	if !due && !slices.ContainsFunc(old, s.hasLeft) {
		return
	}
	s.chosen = s.SteadyTime()
	g, next := v.Generation, s.choose(v)
	if len(old) == 0 && g.Unfounded() && len(next) < s.CodeForNewFiles().N {
		return // Nothing is stored or believed yet, and so few hosts could take the quorum with them.
	}
	if len(next) < len(old) && !v.Witnessed.After(lately) && !slices.ContainsFunc(old, s.isRevoked) {
		return // Calls have shown that the witnesses are back, and the view that next was chosen from has yet to.
	}
	if !slices.Equal(next, old) && (len(old) == 0 || len(next) == 0 || v.WitnessedSince(next, s.CodeForNewFiles()).After(lately)) {
		s.Tasks.Start(renewTask, nil, func(ctx context.Context) error { return s.replace(ctx, g, next) })
	}
}

var tellTask = &task.Kind{Name: "tell the witnesses of a takeover", Limit: 1}

// tellOfTakeover gives the witnesses this catalog's mark, which they then show to any keepers that it replaces.
func (s *Service) tellOfTakeover(v *view.View) {
	if g := v.Generation; !g.FearsRival() {
		s.NoteTold(false)
	} else if v.Session != 0 && len(g.Witnesses()) > 0 && !s.HasToldWitnesses(0) {
		s.Tasks.Start(tellTask, nil, func(ctx context.Context) error {
			if s.saveMark(ctx, g.Witnesses(), false) {
				s.NoteTold(true)
			}
			return nil
		})
	}
}

func (s *Service) lately() time.Time { return time.Now().Add(-s.Deadline.HeardLately()) }

func (s *Service) isRevoked(w group.Holder) bool { return s.Self.Trust().Revoked(w.Host) }

func (s *Service) hasLeft(w group.Holder) bool {
	h, _ := s.Catalog.HostByID(w.Host)
	return h.Standing != api.Good
}

// choose keeps a witness that is only silent, and passes over for a while any that could not save a mark.
func (s *Service) choose(v *view.View) group.Holders {
	s.mu.Lock()
	refused := map[identity.ID]bool{}
	for id, c := range s.contacts {
		refused[id] = s.hasRefused(c)
	}
	s.mu.Unlock()
	lately := s.lately()
	present := func(h *view.Host) bool {
		return h.StatusAt.After(lately) || v.Generation.Witnesses().Has(h.Record.Peer.ID)
	}
	if list := v.ChooseWitnesses(s.CodeForNewFiles(), func(h *view.Host) bool { return present(h) && !refused[h.Record.Peer.ID] }); len(list) > 0 {
		return list
	}
	return v.ChooseWitnesses(s.CodeForNewFiles(), present) // Or a fault that all have shared would stop stores for a grace after it.
}

func (s *Service) hasRefused(c *contact) bool { return time.Since(c.refusedAt) < s.Deadline.Grace() }

func (s *Service) forgetAllBut(list group.Holders) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.contacts, func(id identity.ID, c *contact) bool {
		return !c.calling && time.Since(c.answeredAt) > s.Deadline.Grace() && !s.hasRefused(c) && !list.Has(id)
	})
}

// replace does nothing unless both lists answer now: those that have just been cut off answered lately too.
// The new one must save a mark first, or hosts whose disks still fail would stop stores whenever they are tried again.
func (s *Service) replace(ctx context.Context, g belief.Generation, next group.Holders) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	now, old := time.Now(), g.Witnesses()
	if !s.haveAnswered(ctx, g, old, now) || len(old) > 0 && (!s.haveAnswered(ctx, g, next, now) || !s.saveMark(ctx, next, false)) {
		return nil
	}
	if err := s.Catalog.BeginReplacingWitnesses(ctx, g.Number, old, next); err != nil {
		return err
	}
	return s.finishReplacing(ctx)
}

// finishReplacing goes back to the former list if that cannot be told of the change.
func (s *Service) finishReplacing(ctx context.Context) error {
	g := s.Catalog.Generation()
	list := g.Witnesses()
	if len(g.FormerWitnesses()) == 0 {
		return nil
	} else if !s.tellFormer(ctx, g.FormerWitnesses()) {
		list = g.FormerWitnesses()
	}
	return s.Catalog.SetWitnesses(ctx, g.Number, g.Witnesses(), list)
}

// tellFormer gives the catalog's mark to the former witnesses, if there are any. One whose disk refuses it counts too,
// or such hosts could never be replaced. It has the mark until it restarts, and its disk has then gone back.
func (s *Service) tellFormer(ctx context.Context, former group.Holders) bool {
	if len(former) == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.ShortCallTimeout())
	defer cancel()
	mark := s.Catalog.Mark()
	p := poll{list: former, quorum: s.quorumOf(former).Write, save: true, counts: func(_ *view.Host, c *contact) bool { return c.told.Compare(mark) >= 0 }}
	for !s.poll(ctx, p) {
		if !pause.For(ctx, s.Deadline.Retry()) {
			return false
		}
	}
	return true
}
