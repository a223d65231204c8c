package generation

import (
	"context"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var generationTask = &task.Kind{Name: "record a generation", Limit: 1}

// beginOrEnd begins a generation when one is due. It records the end of a wait, so that a keeper
// that starts later need not wait for the same hosts, and carries the admin's word over a restart.
func (s *Service) beginOrEnd(v *view.View) {
	_, alive := s.Catalog.Session()
	number := v.Generation.Number
	switch {
	case alive && s.restored.Load():
		s.Tasks.Start(generationTask, nil, s.declareRestore)
	case alive && v.Generation.Number == 0: // The catalog begins the later ones by itself.
		s.Tasks.Start(generationTask, nil, func(ctx context.Context) error { return s.Catalog.NewGeneration(ctx, s.HasRun) })
	case alive && s.Catalog.Damaged() && !s.Catalog.Generation().WordWanted(): // A record is as good as lost.
		s.Tasks.Start(generationTask, nil, func(ctx context.Context) error { return s.Catalog.NewGeneration(ctx, true) })
	case alive && !(v.Phase == view.Scanning && v.Generation.WasLost()) && s.Catalog.WentBack(): // Such a scan will account for it.
		s.Tasks.Start(generationTask, nil, s.Catalog.CatchUpWithPast)
	case alive && s.Catalog.Outdated(v.Generation):
		s.Tasks.Start(generationTask, nil, s.Catalog.FollowSet)
	case v.Phase == view.Complete && !v.Generation.WaitOver():
		unheard := v.Unheard()
		s.Tasks.Start(generationTask, nil, func(ctx context.Context) error { return s.Catalog.EndWait(ctx, number, unheard...) })
	case v.WordResumes(s.Self.Trust().Set(), s.Deadline):
		s.Tasks.Start(generationTask, nil, func(ctx context.Context) error { return s.Catalog.GiveWord(ctx, number) })
	}
}

var noteRunTask = &task.Kind{Name: "note that this keeper has had a catalog", Limit: 1}

// noteRun waits for a generation. A member of a new network may be restarted before
// the others are up, and must not then take the empty catalog for a lost one.
func (s *Service) noteRun(v *view.View) {
	if s.NoteRun == nil || s.HasRun || s.runNoted.Load() || v.Generation.Number == 0 {
		return
	}
	s.Tasks.Start(noteRunTask, nil, func(context.Context) error {
		err := s.NoteRun()
		s.runNoted.Store(err == nil)
		return err
	})
}

var shownTask = &task.Kind{Name: "record the forgotten hosts that have been heard", Limit: 1}

// noteShown records which forgotten hosts are no longer missing, so that they do not count as such
// again if they leave later. One keeper does this for all.
func (s *Service) noteShown(v *view.View) {
	if len(v.Generation.Forgotten()) == 0 || !v.Ours(group.ID{}) || !s.CanWrite(v) || s.SteadyTime()-s.shownNoted < s.drawInterval(v) {
		return
	}
	s.shownNoted = s.SteadyTime()
	missing := v.Forgotten(s.Self.Trust())
	shown := slices.DeleteFunc(slices.Clone(v.Generation.Forgotten()), func(id identity.ID) bool { return slices.Contains(missing, id) })
	if number := v.Generation.Number; len(shown) > 0 {
		s.Tasks.Start(shownTask, nil, func(ctx context.Context) error { return s.Catalog.NoteShown(ctx, number, shown) })
	}
}

// CheckMark compares what a host remembers of the catalog with the catalog.
func (s *Service) CheckMark(ctx context.Context, h catalog.Host, reply api.PingReply) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	s.trust.HearSet(reply.Set, reply.Overruled...)
	s.Self.Trust().Revoke(reply.Revoked...) // false or old lists change nothing
	if err := s.catchUpWith(ctx, h, s.memoryOf(reply)); err != nil {
		return err
	}
	return s.restoreCharges(ctx, reply.Charges)
}

// restoreCharges takes back what a lost catalog had counted.
func (s *Service) restoreCharges(ctx context.Context, pages []identity.Signed[api.ChargePage]) error {
	for _, signed := range pages[:min(len(pages), api.ChargePages)] {
		g := s.Catalog.Generation()
		if !g.WasLost() {
			break
		}
		page, removed, err := signed.OpenPast(s.Self.Trust())
		if err != nil || !g.Forgot(page.Changed) || removed && !s.heedsRemovedKeepers() {
			continue
		} else if err := s.Catalog.RestoreCharges(ctx, page.Charges); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) catchUpWith(ctx context.Context, h catalog.Host, memory belief.Memory) error {
	if s.Catalog.Generation().AccountsFor(memory) {
		return nil
	}
	s.checking.Lock()
	defer s.checking.Unlock()
	if err := s.Catalog.Sync(ctx); err != nil || s.Catalog.Generation().AccountsFor(memory) {
		return err
	}
	s.Log.Warn("the catalog has gone back in time; catching up from the shelves",
		"host", h.Peer.ID.Short(), "generation", memory.Mark.Generation, "revision", memory.Mark.Revision)
	known, _ := s.Catalog.HostByID(h.Peer.ID)
	v := s.View()
	memory.Recent, memory.Outvoted = v.Host(known.Num).Status.Scanned != 0, len(v.Generation.Witnesses()) > 0 && s.IsWitnessed(v)
	return s.Catalog.CatchUp(ctx, memory)
}

// Overtaken reports whether a host has heard from a catalog other than this one, as from
// a copy that has been started elsewhere. If so, a generation above that one's has begun.
func (s *Service) Overtaken(ctx context.Context, host rpc.Peer) bool {
	before := s.Catalog.Generation().Number
	reply, err := node.Ask(ctx, s.Node, s.Deadline.CallTimeout(), api.PingForMark, host, api.PingRequest{AskMark: true})
	return err == nil && (s.CheckMark(ctx, catalog.Host{Peer: host}, reply) != nil || s.Catalog.Generation().Number != before)
}

// heedsRemovedKeepers reports whether what they signed may be the only sign of what was lost. At other times
// such a key could begin one recovery scan after another.
func (s *Service) heedsRemovedKeepers() bool {
	return s.View().Phase == view.Scanning || s.Catalog.Generation().Unfounded()
}

// memoryOf returns what a host holds that keepers truly signed.
func (s *Service) memoryOf(reply api.PingReply) (m belief.Memory) {
	trust := s.Self.Trust()
	m.Tally, _ = reply.Tally.Open(trust)
	if reply.Mark != nil {
		if mark, removed, err := reply.Mark.OpenPast(trust); err == nil && (!removed || s.heedsRemovedKeepers()) {
			m.Mark, m.SignerRemoved = mark, removed
		}
	}
	return m
}
