package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// move is a planned move, with what the keeper has done about it so far.
type move struct {
	pace rebuildPace
	*planner.Move
	to         catalog.Host
	labelOrder uint32        // the version of the group's record that the new label names
	seated     *group.Record // the group's record after the swap; nil until then
	calledOff  bool          // the seat no longer needed it, as when its holder came back
	answered   func()        // if not nil, is told when the order has been answered, or has failed
	inRing     bool          // it is one of the moves that undo a ring, and not the planner's
	// The packing list that was sent with the order. Files that join the list later are holes in the new
	// shelf, so that a list that keeps growing cannot keep the other files from being repaired.
	contents group.Contents
	list     group.List
	ordered  *group.Record // the group's record at that time

	checked        group.BlockSums // as of the last check of its progress that passed
	showedWrongSum atomic.Bool     // so it gets no more checks, or it could guess until it passed
}

// maxSwapTries is how often a swap is tried while it conflicts with other writes.
const maxSwapTries = 5

var (
	errCancelled  = errors.New("the seat needs no new shelf")
	errNotOurs    = fmt.Errorf("%w from this keeper", errCancelled)
	errUnreached  = fmt.Errorf("%w from a keeper that cannot reach its holder", errCancelled)
	errHoles      = errors.New("the shelf still has holes")
	errAbandoned  = errors.New("the new host did not finish")
	errUnfollowed = errors.New("this keeper was unable to follow the rebuild")
	errPlaceTaken = errors.New("the holder keeps another slot in the place of a hole")
)

// move carries out one repair. It adds before it drops: the new host rebuilds the shelf and proves it, and
// only then takes the seat. The old shelf is left for an inventory to find.
//
// Only a verdict ends the host's rebuild: the shelf has its seat, or is not wanted, or its host has failed.
// After trouble of the keeper's own the order stands, and this keeper or the next resumes it.
func (s *Service) move(ctx context.Context, mv *move) error {
	err := s.order(ctx, mv)
	if mv.answered != nil {
		mv.answered()
	}
	if err != nil {
		return s.excuseHost(err)
	}
	report, err := s.rebuildAndSeat(ctx, mv)
	if err = s.excuseHost(err); !isVerdict(err) {
		return err
	}
	mv.calledOff = errors.Is(err, errCancelled)
	s.Tasks.Go(func(ctx context.Context) { s.endRebuild(ctx, mv) })
	if err != nil && s.groups.HasGrown(mv.Shelf.Group, mv.contents) {
		return errCancelled // The longer list may be the cause, so back off neither the host nor the shelf.
	} else if errors.Is(err, errHoles) {
		return s.judgeHoles(ctx, mv, report, err)
	} else if errors.Is(err, errAbandoned) && len(report.Miscoded) > 0 {
		s.startFileCheck(mv.Shelf, report, func() {}) // so that the next host need not try those files
	}
	return err
}

// isVerdict reports whether the end of a move says anything of its shelf or host, and not just of the keeper.
func isVerdict(err error) bool {
	return !errors.Is(err, errNotOurs) && endingOf(err) != planner.Interrupted
}

// excuseHost turns a host's failure into an interruption, if this keeper has no session or cannot make calls.
// It may then have missed the host's answers.
func (s *Service) excuseHost(err error) error {
	if errors.Is(err, errAbandoned) && (s.View().Session == 0 || s.Health.CallError() != nil) {
		return fmt.Errorf("%w (%v)", errUnfollowed, err)
	}
	return err
}

// rebuildAndSeat takes a move from its order to the swap, and returns the new host's last report.
func (s *Service) rebuildAndSeat(ctx context.Context, mv *move) (api.Progress, error) {
	report, err := s.awaitRebuild(ctx, mv)
	if err != nil {
		return report, err
	}
	s.scheduler.release(mv, report.Spare)
	s.RepairDue.Raise()
	if err := s.awaitGrace(ctx, mv); err != nil {
		return report, err
	}
	return report, s.proveAndSwap(ctx, mv, report.Holes)
}

// inPlace reports whether the move is a repair in place by the seat's own holder.
func (mv *move) inPlace() bool { return mv.To == mv.Holder }

// stillFit fails if the move's new host has failed a read probe since the order. Such a host is likely to
// be dismissed, and moving the shelf again would then wait behind every lost shelf.
func (mv *move) stillFit(to catalog.Host) error {
	if to.Offences[judge.FailedRead].LastMS > mv.to.Offences[judge.FailedRead].LastMS {
		return fmt.Errorf("%w: it has since failed its readers", errAbandoned)
	}
	return nil
}

// endRebuild gives a shelf that has moved its assignment, and lets its host forget the
// rebuild. An inventory makes up for an assignment that does not arrive.
func (s *Service) endRebuild(ctx context.Context, mv *move) {
	if mv.seated != nil && !mv.inPlace() && s.groups.Assign(ctx, mv.seated, mv.Shelf.Index, mv.to) != nil {
		s.members.MonitorOf(mv.To).RequestInventory()
	}
	node.Ask(ctx, s.Node, s.Deadline.Grace(), api.EndRebuild, mv.to.Peer, mv.Shelf)
	if rec, ok := s.Catalog.Group(mv.Shelf.Group); ok && mv.calledOff && !mv.inPlace() && rec.IndexOf(mv.To) == mv.Shelf.Index {
		// An inventory found the seat's own shelf on this very host, and the order has replaced its assignment.
		s.members.MonitorOf(mv.To).RequestInventory()
	} else if mv.calledOff { // Until now readers were told of the shelf as a rebuild.
		s.noteSeatless(ctx, mv, mv.To)
	}
	if mv.seated != nil {
		s.noteSeatless(ctx, mv, mv.Holder)
		s.members.MonitorOf(mv.Holder).RequestInventory()
	}
}

// noteSeatless records as a spare the shelf that a move has left without the seat. A host that has yet to
// show its shelves may have this one in its trash, and its inventory would pass over a recorded spare.
func (s *Service) noteSeatless(ctx context.Context, mv *move, host group.HostNum) {
	if v := s.View(); !mv.inPlace() && v.Host(host).Reachable() && v.HasShown(host) {
		s.groups.NoteSpare(ctx, host, mv.Shelf)
	}
}

// currentNeed returns the group's record and the seat's need as they are now, or an error if the move
// should stop.
func (s *Service) currentNeed(mv *move) (*group.Record, seats.Need, error) {
	v := s.View()
	if err := mv.stillFit(v.Host(mv.to.Num).Record); err != nil {
		return nil, seats.Need{}, err
	}
	rec, ok := s.Catalog.Group(mv.Shelf.Group)
	if ok && mv.inRing && mv.ringStands(v, rec) {
		return rec, mv.Need, nil
	} else if !ok || mv.inRing {
		return nil, seats.Need{}, errCancelled
	} else if !v.Ours(rec.ID) {
		return nil, seats.Need{}, errNotOurs
	}
	need, ok := v.NeedOf(rec, mv.Shelf.Index, v.Holder)
	need = duringScan(v, need)
	if !ok || !mv.Meets(need) {
		return nil, seats.Need{}, errCancelled
	}
	return rec, need, nil
}

// order sends the new host all that it needs for the rebuild. An open group is sealed first, so that the
// packing list is complete.
func (s *Service) order(ctx context.Context, mv *move) error {
	if v := s.View(); v.Phase == view.Scanning && v.Host(mv.To).Status.Scanned != v.Generation.Number {
		// It may have this very shelf, and the order would take the place of its assignment.
		return rpc.Errorf(rpc.Busy, "the host has yet to show its shelves")
	} else if !s.groups.FetchList(ctx, mv.Shelf.Group) {
		return node.ErrNoList
	}
	rec, _, err := s.currentNeed(mv)
	if err == nil && rec.Stage == group.Open {
		if err = s.Catalog.Seal(ctx, rec.ID); err == nil {
			rec, _, err = s.currentNeed(mv)
		}
	}
	if err != nil {
		return err
	}
	if mv.Stray != nil {
		s.makeRoom(ctx, mv, rec)
		if rec, _, err = s.currentNeed(mv); err != nil {
			return err
		}
	}
	sealed, err := s.groups.SealOrder(rec)
	if err != nil {
		return err
	}
	mv.contents, mv.ordered = rec.Contents, rec
	if mv.list, err = group.DecodeList(sealed.List); err != nil {
		return err
	}
	mv.labelOrder, mv.Bytes = rec.Version, rec.Contents.Span
	// The host may have another of the group's shelves in its trash, and reads that as any other source.
	ownShelf := func(s api.Source) bool { return s.Peer.ID == mv.to.Peer.ID && s.Index == mv.Shelf.Index }
	v := s.View()
	sources := slices.DeleteFunc(s.groups.RepairSources(v, rec), ownShelf)
	elsewhere := mv.list // The old shelves of a rescue are sources even once k of its seats are held, in case one of those lies.
	if !rec.Rescue {
		elsewhere = seats.LostFiles(rec, mv.list, seats.Needs(rec, v.Holder))
	}
	_, err = node.Ask(ctx, s.Node, s.Deadline.Grace(), api.Rebuild, mv.to.Peer, api.RebuildOrder{
		Label: s.groups.Label(rec, mv.Shelf.Index, mv.to), Seal: sealed.Seal, List: sealed.List, Sources: sources,
		WriteOffs: rec.WriteOffs, Copies: s.otherCopies(v, rec, elsewhere),
		Extra: mv.Yields, Beside: mv.Stray != nil, Permit: s.SharePermit(mv.to.Peer.ID, rec.ID, rec.Code),
	})
	if err != nil {
		return s.orderFailed(ctx, mv, err)
	} else if mv.Stray != nil {
		s.scheduler.noteHandover(mv)
	}
	return nil
}

// orderFailed returns the error that ends a move whose order was not accepted. It decides whether the host
// is to blame.
func (s *Service) orderFailed(ctx context.Context, mv *move, err error) error {
	_, occupied := api.OtherShelf(err)
	_, refused := errors.AsType[*rpc.Error](err)
	switch {
	case (rpc.CodeOf(err) == rpc.Busy || occupied) && !mv.Resumed:
		return err
	case rpc.CodeOf(err) == rpc.Conflict && s.wasOvertaken(ctx, mv):
		return errCancelled // The host works under the later order, which the planner will resume.
	case mv.inPlace() && !refused && !s.hostStalled(ctx, mv.to, err):
		return errUnreached // This keeper's network may be at fault, and blame would cost the holder its seat.
	}
	return fmt.Errorf("%w: %v", errAbandoned, err)
}

// awaitRebuild polls the new host until the rebuild ends, passes its time limit or is no longer needed.
// Reported progress does not extend the limit, since a host could make it up.
func (s *Service) awaitRebuild(ctx context.Context, mv *move) (api.Progress, error) {
	wait := api.RebuildWait{Shelf: mv.Shelf, Wait: s.Deadline.Prompt()}
	answerTime := s.Deadline.ShortCallTimeout()
	if mv.inPlace() || s.View().Host(mv.to.Num).Standing() == api.Slow {
		answerTime = s.Deadline.Grace() // Giving up on a slow holder would cost it the seat. Another slow host is a last resort.
	}
	began := time.Now()
	for {
		pause := time.After(wait.Wait / 2) // in case the host answers at once, instead of waiting
		p, err := s.pollRebuild(ctx, mv, wait, answerTime)
		_, refused := errors.AsType[*rpc.Error](err)
		switch {
		case err == nil && p.Done:
			return p, nil
		case rpc.CodeOf(err) == rpc.Conflict && mv.inPlace():
			return p, fmt.Errorf("%w: %v", errPlaceTaken, err)
		case refused || err != nil && !s.View().Host(mv.to.Num).Reachable():
			return p, fmt.Errorf("%w: %v", errAbandoned, err)
		case time.Since(began) > mv.Limit:
			return p, fmt.Errorf("%w: after %v it claimed %d of %d bytes", errAbandoned, time.Since(began).Round(time.Second), p.Bytes, mv.Bytes)
		case err == nil && !mv.inRing:
			if check := s.scheduler.noteProgress(mv, p.Bytes); check && !mv.showedWrongSum.Load() {
				s.startProgressCheck(mv)
			}
		}
		if _, _, err := s.currentNeed(mv); err != nil {
			return p, err
		}
		select {
		case <-pause:
		case <-ctx.Done():
			return p, ctx.Err()
		}
	}
}

// awaitGrace waits while the seat's holder may still come back: it is silent but within its grace, or
// the recovery scan may yet find it.
func (s *Service) awaitGrace(ctx context.Context, mv *move) error {
	for {
		_, need, err := s.currentNeed(mv)
		if err != nil || need.Reason != seats.AtRisk {
			return err
		}
		if v := s.View(); v.Phase == view.Scanning {
			// This wait can last for graces, and the group must outlive further losses in it.
			if v.Holder(mv.To).Presence == seats.Gone {
				return fmt.Errorf("%w: it was lost while its shelf waited for the recovery scan", errAbandoned)
			} else if need.Endangered && !slices.Contains(s.Catalog.SparesOn(mv.To), mv.Shelf) {
				s.groups.NoteSpare(ctx, mv.To, mv.Shelf) // so that other rebuilds read from it
			}
		}
		select {
		case <-time.After(s.Deadline.BusyTick()):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// proveAndSwap swaps a rebuilt shelf in, if it passes its first proof.
func (s *Service) proveAndSwap(ctx context.Context, mv *move, holes []int64) error {
	rec, known := s.Catalog.Group(mv.Shelf.Group)
	if !known || mv.Shelf.Index >= len(rec.Seats) {
		return node.ErrNoList
	}
	built, err := s.prove(ctx, mv, rec, holes)
	if err != nil {
		return err
	} else if len(holes) == 0 {
		s.scheduler.noteProved(mv)
	}
	// A change to either host's record fails the swap, even if it does not matter to the move. So try again.
	for tries := 1; ; tries++ {
		if err := s.swap(ctx, mv, rec.Seats[built.Index], built); !errors.Is(err, catalog.ErrConflict) || tries == maxSwapTries {
			return err
		}
	}
}

// prove challenges every slot of a rebuilt shelf but for its holes.
func (s *Service) prove(ctx context.Context, mv *move, rec *group.Record, holes []int64) (seats.Rebuilt, error) {
	shelf := mv.Shelf
	built := seats.Rebuilt{Index: shelf.Index, Host: mv.to.Num, Order: mv.labelOrder}
	q := challenge.NewQuestion(mv.to.Peer, shelf, nil)
	q.List = &mv.contents
	holes = slices.Sorted(slices.Values(holes))
	for _, p := range mv.list {
		if _, hole := slices.BinarySearch(holes, p.Offset); hole || seats.WrittenOff(rec, shelf.Index, p.Offset) {
			built.Holes = append(built.Holes, p.Offset)
		} else {
			q.Places = append(q.Places, p)
		}
	}
	proving, cancel := context.WithTimeout(ctx, s.Deadline.Grace())
	defer cancel()
	if a, err := s.Challenger.Ask(proving, s.Client, q); err != nil || a.Outcome() != judge.Passed {
		if a.Slots == judge.Lied { // Audits reach only seated hosts, so record its offences here.
			err = s.audit.RecordOffence(ctx, mv.to, judge.Lie, shelf.Group)
		} else if proving.Err() != nil && s.hostStalled(ctx, mv.to, err) {
			_ = s.audit.RecordOffence(ctx, mv.to, judge.Stall, shelf.Group)
		}
		return built, fmt.Errorf("%w: its first proof was %v (%v)", errAbandoned, a.Outcome(), err)
	}
	return built, s.checkServes(ctx, mv, q.Places)
}

// checkServes reads a random stripe of the new shelf, if its host has ever failed its readers. Such a host passes
// its proofs, so a proof alone would end the loss, and the next verdict would give it a new date.
func (s *Service) checkServes(ctx context.Context, mv *move, places group.List) error {
	if mv.to.Offences[judge.FailedRead].Count == 0 || len(places) == 0 {
		return nil
	}
	place := places[node.Rand.IntN(len(places))]
	finding := probe.ReadByAnyPath(ctx, s.Node, api.ReadProbeRequest{
		Source: api.Source{Index: mv.Shelf.Index, Peer: mv.to.Peer}, Group: mv.Shelf.Group,
		Place: place, Stripe: node.Rand.Int64N(max(1, place.Entry.Layout().Stripes())), Within: s.Deadline.AnswerLimit(),
	})
	if finding != api.Served {
		return fmt.Errorf("%w: it has failed its readers before, and did not serve this shelf", errAbandoned)
	}
	return nil
}

// hostStalled reports whether a call failed because of its host, and not of a relay or of this keeper's link to it.
// The view cannot tell, since it may come from another keeper's pings.
func (s *Service) hostStalled(ctx context.Context, h catalog.Host, failure error) bool {
	if errors.Is(failure, rpc.ErrRelayed) || !s.View().Host(h.Num).Reachable() {
		return false
	}
	_, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), api.LinkTest, h.Peer, api.LinkTestPing())
	return err == nil
}

// swap is the one catalog write that gives a seat to a new shelf. It checks again that the seat needs the
// shelf and that placement allows it, and commits only if the records of both hosts are unchanged.
func (s *Service) swap(ctx context.Context, mv *move, from group.Seat, built seats.Rebuilt) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	successor, _ := s.Catalog.Host(built.Host)
	if successor.Standing != api.Good || successor.Peer.ID != mv.to.Peer.ID {
		return errAbandoned
	} else if err := mv.stillFit(successor); err != nil {
		return err
	}
	unchanged := []catalog.Host{successor}
	old, known := s.Catalog.Host(from.Host)
	if known && old.Num != successor.Num {
		unchanged = append(unchanged, old)
	}
	if built.Host != from.Host { // Stat may see the new seat before the write returns.
		s.movedProofs.Set(node.HostInGroup{Group: mv.Shelf.Group, Host: built.Host})
	}
	v, swapped, holder := s.View(), false, view.HolderOf(old)
	holder.Shed = v.Holder(from.Host).Shed // only the holder's request to move shelves, so a stale value is harmless
	rec, err := s.Catalog.UpdateGroup(ctx, mv.Shelf.Group, func(rec *group.Record) (err error) {
		if s.RepairsWait(v) || v.Phase == view.Scanning && !mv.inPlace() || v.Generation.Number != s.Catalog.Generation().Number {
			return errCancelled // The catalog may have been rolled back since the plan, so the seat may only seem lost.
		}
		need, ok := v.NeedOf(rec, built.Index, func(group.HostNum) seats.Holder { return holder })
		if !ok || !mv.Meets(need) || rec.Seats[built.Index] != from {
			return errCancelled
		}
		if built.Host != from.Host && !mv.Limits.Admits(v.Swarm.Seated(rec, built.Index), v.Host(built.Host).Host) {
			return seats.ErrOvertaken
		}
		built := built
		if rec.Contents != mv.contents {
			list, ok := s.Catalog.ListOf(rec)
			if !ok {
				return catalog.ErrConflict
			}
			built.Holes = slices.Concat(built.Holes, list.Without(mv.list).Offsets())
		}
		swapped, err = seats.Swap(rec, built, need)
		return err
	}, unchanged...)
	if err != nil {
		return err
	}
	holes := len(seats.FaultOf(rec, built.Index).Holes)
	if swapped {
		s.movedProofs.Set(node.HostInGroup{Group: rec.ID, Host: built.Host})
		mv.seated = rec
		s.Log.Info("shelf moved", "group", rec.ID, "index", built.Index, "from", old.Peer.ID.Short(), "host", successor.Peer.ID.Short(), "holes", holes)
	}
	if !swapped || holes > 0 {
		return fmt.Errorf("%w: %d of %d files could not be rebuilt", errHoles, len(built.Holes), rec.Contents.Files)
	}
	return nil
}

// makeRoom asks the move's host to hand over its stray shelf of the same group. Handovers usually wait until
// the group is whole, but here no other host is free to make it whole. The repair must not depend on the
// stray's successor, which may be slow or lying. So the wait is short, and the host can keep both shelves.
func (s *Service) makeRoom(ctx context.Context, mv *move, rec *group.Record) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.Move()/2)
	defer cancel()
	l, err := s.handover.StrayOn(ctx, mv.to, rec, *mv.Stray)
	if err == nil {
		_, err = s.handover.HandOverShelf(ctx, l, rec)
	}
	if err != nil {
		s.Log.Info("a host keeps its stray shelf beside the one that it rebuilds", "group", rec.ID, "index", mv.Stray.Index, "host", mv.to.Peer.ID.Short(), "error", err)
	}
}
