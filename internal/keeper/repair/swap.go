package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/probe"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
	"github.com/ferrowood/holdfast/internal/keeper/view"
)

// maxSwapTries is how often a swap is tried while it conflicts with other writes.
const maxSwapTries = 5

// proveAndSwap swaps a rebuilt shelf in, if it passes its first proof.
func (s *Service) proveAndSwap(ctx context.Context, mv *move, holes []int64) error {
	rec, known := s.Catalog.Group(mv.Shelf.Group)
	if !known || mv.Shelf.Index >= len(rec.Seats) {
		return node.ErrNoList
	}
	built, err := s.prove(ctx, mv, rec, holes)
	if err != nil {
		return err
	} else if len(holes) == 0 && !mv.levels {
		s.scheduler.noteProved(mv)
	}
	return s.seat(ctx, mv, rec, built)
}

// proveEarly asks for the first proof together with the order, and yields the shelf if it passes. In turn, the order, a poll and the
// proof are three answers, and a keeper that keeps restarting would never have them all from a slow host.
func (s *Service) proveEarly(ctx context.Context, mv *move, rec *group.Record) <-chan seats.Rebuilt {
	proved := make(chan seats.Rebuilt, 1)
	s.Tasks.Go(func(context.Context) {
		defer close(proved)
		if built, err := s.prove(ctx, mv, rec, nil); err == nil {
			proved <- built
		}
	})
	return proved
}

// seat tries [Service.swap] a few times, since any change to either host's record fails it.
func (s *Service) seat(ctx context.Context, mv *move, rec *group.Record, built seats.Rebuilt) error {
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

// swap is the one catalog write that gives a seat to a new shelf. It checks again that the seat needs the
// shelf and that placement allows it, and commits only if the records of both hosts are unchanged.
func (s *Service) swap(ctx context.Context, mv *move, from group.Seat, built seats.Rebuilt) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	successor, _ := s.Catalog.Host(built.Host)
	if !successor.TakesRepairs() || successor.Peer.ID != mv.to.Peer.ID {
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
	standsBy := false
	unseat := func(t shelves.Table) shelves.Table {
		if !swapped || built.Host == from.Host {
			return t
		} else if t = t.Swapped(built.Index, from.Host, built.Host, standsBy); isListable(v, from.Host) {
			return t.Shown(built.Index, from.Host, standsBy)
		}
		return t
	}
	rec, err := s.Catalog.UpdateShelves(ctx, mv.Shelf.Group, func(rec *group.Record) (err error) {
		if s.RepairsWait(v) || v.Phase == view.Scanning && !mv.inPlace() || v.Generation.Number != s.Catalog.Generation().Number {
			return errCancelled // The catalog may have been rolled back since the plan, so the seat may only seem lost.
		}
		need, ok := s.needOf(v, rec, mv, func(group.HostNum) seats.Holder { return holder })
		if !ok || !mv.Meets(need) || rec.Seats[built.Index] != from || successor.Standing != api.Good && !need.LacksSlots() {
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
		standsBy = (mv.levels || shelves.StandsBy(rec, need)) && old.Blameless(s.Self.Trust()) // An open complaint is no verdict, and absence draws them.
		if need.Reason == seats.Holed && (mv.StandIn || !holder.Keeps(rec.ID) || rec.Redraw.Due.Has(built.Index)) {
			need.Reason = seats.Departing // The seat must move, even if its holes stay.
		}
		if swapped, err = seats.Swap(rec, built, need); swapped {
			seats.KeepDate(rec, need, s.Deadline, time.Now())
			rec.ShareWaived = rec.ShareWaived || mv.Limits.PerRegion > placement.Ideal(rec.Code).PerRegion
		}
		return err
	}, unseat, unchanged...)
	if err != nil {
		return err
	}
	holes := len(seats.FaultOf(rec, built.Index).Holes)
	if swapped {
		s.movedProofs.Set(node.HostInGroup{Group: rec.ID, Host: built.Host})
		mv.seated = rec
		s.Log.Info("shelf moved", "group", rec.ID, "index", built.Index, "from", old.Peer.ID.Short(), "host", successor.Peer.ID.Short(), "holes", holes, "standby", mv.Standby, "levels", mv.levels)
	}
	if !swapped || holes > 0 {
		return fmt.Errorf("%w: %d of %d files could not be rebuilt", errHoles, len(built.Holes), rec.Contents.Files)
	}
	return nil
}
