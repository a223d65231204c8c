package repair

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/repair/planner"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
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
	levels     bool          // it gives a sound seat back to its standby, and is not the planner's either
	// The packing list that was sent with the order. Files that join the list later are holes in the new
	// shelf, so that a list that keeps growing cannot keep the other files from being repaired.
	contents group.Contents
	list     group.List
	ordered  *group.Record // the group's record at that time

	earlyProof <-chan seats.Rebuilt // see [Service.proveEarly]; nil if none was asked for

	checked        group.BlockSums // as of the last check of its progress that passed
	showedWrongSum atomic.Bool     // so it gets no more checks, or it could guess until it passed
}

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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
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
	if mv.earlyProof != nil {
		select {
		case built, passed := <-mv.earlyProof:
			if passed {
				return api.Progress{Done: true}, s.seat(ctx, mv, mv.ordered, built)
			}
		case <-time.After(s.Deadline.Prompt()): // It was sent with the order, which has been answered.
		}
	}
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
	if last := to.Offences[judge.FailedRead].Last; last != 0 && last != mv.to.Offences[judge.FailedRead].Last {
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
	if mv.seated != nil && !mv.levels { // Levelling would have full hosts list their shelves without end, so it waits for their routine.
		s.noteSeatless(ctx, mv, mv.Holder)
		s.members.MonitorOf(mv.Holder).RequestInventory()
	}
}

// noteSeatless records as a spare the shelf that a move has left without the seat.
func (s *Service) noteSeatless(ctx context.Context, mv *move, host group.HostNum) {
	if !mv.inPlace() && isListable(s.View(), host) {
		s.groups.NoteSpare(ctx, host, mv.Shelf)
	}
}

// isListable reports whether a host's shelf can be recorded as a spare with no inventory. A host that has yet to
// show its shelves may have this one in its trash, and its inventory would pass over a recorded spare.
func isListable(v *view.View, host group.HostNum) bool {
	return v.Host(host).Reachable() && v.HasShown(host)
}

// demote takes its claim to the seat from a standby that has failed. It is then drawn like any other host.
func (s *Service) demote(ctx context.Context, mv *move) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	// If this fails, the standby costs its seat's next repair another try.
	_ = s.Catalog.UpdateSpares(ctx, mv.Shelf.Group, func(t shelves.Table) shelves.Table { return t.Demoted(mv.Shelf.Index, mv.To) })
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
	need, ok := s.needOf(v, rec, mv, v.Holder)
	need = duringScan(v, need)
	if !ok || !mv.Meets(need) || mv.Surplus.Load() {
		return nil, seats.Need{}, errCancelled
	}
	return rec, need, nil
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
