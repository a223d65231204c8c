package lookup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func (s *Service) Stat(ctx context.Context, from rpc.Caller, cid slot.ContentID) (api.FileReport, error) {
	return s.statRoot(ctx, from, api.RootRequest{CID: cid})
}

// statRoot reports on the root that is asked for, or else on the one that is worst
// off: any operator can store other bytes under a content ID, and keep those whole.
func (s *Service) statRoot(ctx context.Context, _ rpc.Caller, req api.RootRequest) (api.FileReport, error) {
	cid := req.CID
	judged := func() node.Miss { return node.Miss{} }
	if len(s.Catalog.Find(cid)) == 0 {
		judged = s.judgeMiss(ctx)
	}
	v, unlisted := s.View(), s.Catalog.FindUnlisted(cid, 1)
	copies := ofOneTerm(s.bestOfEachRoot(v, s.Catalog.Find(cid)), req)
	if session, _ := s.Catalog.Session(); session == 0 || session != v.Session {
		return api.FileReport{}, node.ErrNoQuorum // we ping no host, and the seats may have moved
	} else if v.Phase == view.Scanning {
		return api.FileReport{}, node.ErrNoQuorum // the hosts may yet show that our disk is old, and its seats others'
	} else if len(copies) == 0 && len(unlisted) > 0 {
		return api.FileReport{}, unlistedError("some hosts keep slots of %v, but it is in no packing list, so nothing repairs it; store it again", cid)
	} else if miss := judged(); len(copies) == 0 && miss.Never {
		return api.FileReport{}, rpc.Errorf(rpc.NotFound, "the swarm has never stored %v", cid)
	} else if len(copies) == 0 && miss.Loss != "" {
		return api.FileReport{}, api.UnknownAfterLoss(cid, miss.Loss)
	} else if len(copies) == 0 && v.Session != 0 {
		return api.FileReport{}, rpc.Errorf(rpc.Unavailable, "this keeper has no record of %v, but cannot be sure yet; `holdfast status` says why", cid)
	} else if len(copies) == 0 {
		return api.FileReport{}, node.ErrNoQuorum
	}

	worstFirst := []string{api.FileLost, api.FileUnavailable, api.FileRepairing, api.FileWhole}
	c := slices.MinFunc(copies, func(a, b copyOf) int {
		return cmp.Compare(slices.Index(worstFirst, a.state(v)), slices.Index(worstFirst, b.state(v)))
	})
	if req.Root != (slot.Hash{}) {
		i := slices.IndexFunc(copies, func(c copyOf) bool { return c.place.Entry.Root == req.Root })
		if i < 0 {
			return api.FileReport{}, unlistedError("this keeper knows of no root %v under %v", req.Root, cid)
		}
		c = copies[i]
	}
	s.giveMarkOf(ctx, []catalog.Found{{Group: c.record.ID, Place: c.place}})
	code := c.record.Code
	report := api.FileReport{CID: cid, Size: c.place.Entry.Size, K: code.K, N: code.N, Root: c.place.Entry.Root, Kind: c.place.Entry.Kind, Term: c.place.Entry.Term}
	report.Left = s.leftOf(v, c.place.Entry)
	report.Slots, report.State = s.slotsOf(ctx, v, c)
	sameRoot := func(f catalog.Found) bool { return f.Group != c.record.ID && f.Place.Entry == c.place.Entry }
	if report.State == api.FileLost && slices.ContainsFunc(s.Catalog.FindUnlisted(cid, code.K), sameRoot) {
		report.State = api.FileUnavailable // as when it is being rescued from those hosts
	}
	report.MayLackRoots = v.Phase != view.Complete || s.Catalog.Generation().WordWanted() ||
		slices.ContainsFunc(unlisted, func(f catalog.Found) bool {
			return f.Place.Entry.Root != report.Root && f.Place.Entry.Term == report.Term
		})
	if len(copies) > 1 || report.MayLackRoots {
		others := slices.DeleteFunc(copies, func(other copyOf) bool { return other == c })
		for _, c := range append([]copyOf{c}, others[:min(len(others), api.MaxRoots-1)]...) {
			report.Roots = append(report.Roots, api.RootReport{Root: c.place.Entry.Root, Size: c.place.Entry.Size, State: c.state(v), Kind: c.place.Entry.Kind, Term: c.place.Entry.Term})
		}
		report.Roots[0].State, report.MoreRoots = report.State, 1+len(others)-len(report.Roots)
	}
	report.NowMS = time.Now().UnixMilli()
	return report, nil
}

// ofOneTerm returns the copies that a report may be on. A temporary one says nothing of the health of a permanent one.
func ofOneTerm(copies []copyOf, req api.RootRequest) []copyOf {
	if len(copies) == 0 {
		return nil
	}
	fitness := func(c copyOf) time.Duration {
		switch e := c.place.Entry; {
		case e.Root == req.Root && req.Root != slot.Hash{}:
			return math.MaxInt64
		case e.Term == req.Term:
			return math.MaxInt64 - 1
		case e.Term == settings.Permanent:
			return math.MaxInt64 - 2
		default:
			return e.Term.Duration()
		}
	}
	term := slices.MaxFunc(copies, func(a, b copyOf) int { return cmp.Compare(fitness(a), fitness(b)) }).place.Entry.Term
	return slices.DeleteFunc(copies, func(c copyOf) bool { return c.place.Entry.Term != term })
}

// leftOf returns the least time for which a temporary file is still kept, in the copy that ends last of those that are not lost.
func (s *Service) leftOf(v *view.View, e slot.Entry) (left time.Duration) {
	if !e.Term.IsTemporary() {
		return 0
	}
	for _, f := range s.Catalog.Find(e.CID) {
		rec, ok := s.Catalog.Group(f.Group)
		if !ok || f.Place.Entry != e || (copyOf{rec, f.Place}).state(v) == api.FileLost {
			continue
		} else if !rec.Term.IsTemporary() { // Hosts have added a permanent file to its group.
			return e.Term.Duration()
		}
		left = max(left, rec.Left(s.Catalog.ClockAtMost()))
	}
	return min(left, e.Term.Duration())
}

func unlistedError(format string, args ...any) error {
	err := *api.ErrUnlisted
	err.Message = fmt.Sprintf(format, args...)
	return &err
}

// slotsOf reports on a copy's slots, and sums them up in a state. A slot whose proof is
// overdue is suspect, whoever's fault that is. So is one whose host is disputed.
func (s *Service) slotsOf(ctx context.Context, v *view.View, c copyOf) (slots []api.SlotReport, state string) {
	code, counts := c.record.Code, map[string]int{}
	overdue := time.Now().Add(-s.Settings.ProofPeriod() - s.Deadline.ProofLimit())
	proved := s.gatherLastProofs(ctx, v, api.TicketID{Group: c.record.ID, Offset: c.place.Offset}, c.record.Seats)
	if c.record.Unproved.Count() > 0 { // A first proof reaches the record only together with the group's others.
		c.record = c.record.Clone()
		for i, at := range proved {
			if at.After(overdue) {
				seats.MarkProved(c.record, i)
			}
		}
	}
	states := s.slotStates(ctx, v, c)
	s.proveUntimed(ctx, v, c, states, proved)
	for i, peer := range s.PeersOf(c.record) {
		state, after := states[i], time.Time{}
		since := s.provedSince(v.Host(c.record.Seats[i].Host), c.record)
		if seats.Lacks(c.record, i, c.place.Offset) {
			proved[i] = time.Time{} // The shelf's proofs leave this slot out.
		} else if proved[i].IsZero() && state != view.Lost || proved[i].Before(since) && state == view.Held {
			proved[i], after = time.Time{}, since // The keeper that checked the last proof has restarted, or cannot be called.
		}
		if time.Since(after) > s.WatchedFor() {
			after = time.Time{} // Only wall clocks have measured the time in which no keeper ran.
		}
		if state == view.Held && (proved[i].Before(overdue) && since.Before(overdue) || v.Host(c.record.Seats[i].Host).IsDisputed()) {
			state = view.Suspect
		}
		counts[state]++
		slots = append(slots, api.SlotReport{
			Index: i, Host: peer.ID, State: state, LastProof: proved[i], ProvedAfter: after,
			WrittenOff: seats.WrittenOff(c.record, i, c.place.Offset),
			Peer:       peer, At: api.SlotOnShelf{Shelf: group.ShelfID{Group: c.record.ID, Index: i}, Offset: c.place.Offset},
		})
	}
	return slots, fileState(v, code, counts[view.Held], counts[view.Lost])
}

// slotStates returns the states of a copy's slots. Before a file is called lost or unavailable, the slots
// that may be better than they seem are challenged.
func (s *Service) slotStates(ctx context.Context, v *view.View, c copyOf) []string {
	states := make([]string, len(c.record.Seats))
	for i := range states {
		states[i] = v.SlotState(c.record, i, c.place.Offset)
	}
	file := c.state(v)
	if file != api.FileLost && file != api.FileUnavailable {
		return states
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.QuickCallTimeout())
	defer cancel()
	task.Each(len(states), func(i int) {
		if file == api.FileLost && (c.mayServeOthers(v, i) || states[i] == view.Lost && s.spareMayHave(ctx, v, c, i)) {
			states[i] = view.Suspect
			return
		}
		if better := c.stateIfProved(v, i, file); better != states[i] && s.passes(ctx, v.Host(c.record.Seats[i].Host).Record.Peer, c, i) {
			states[i] = better
		}
	})
	return states
}

// proveUntimed challenges the held slots whose last proofs may be from before a time with no keeper. Only wall clocks have
// measured that, so such a proof may be of any age. A slot that passes has a proof now, and any other is suspect.
func (s *Service) proveUntimed(ctx context.Context, v *view.View, c copyOf, states []string, proved []time.Time) {
	var untimed []int
	for i, seat := range c.record.Seats {
		since := s.provedSince(v.Host(seat.Host), c.record)
		if states[i] == view.Held && proved[i].IsZero() && !since.IsZero() && time.Since(since) > s.WatchedFor() {
			untimed, states[i] = append(untimed, i), view.Suspect
		}
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.QuickCallTimeout())
	defer cancel()
	task.Each(len(untimed), func(n int) {
		i := untimed[n]
		holder := v.Host(c.record.Seats[i].Host)
		room := s.proving[int(holder.Num)%len(s.proving)]
		// A bulk stat asks for one file after another, and must not wait for the same host each time.
		if time.Since(s.stalled.Get(holder.Num)) < s.Deadline.CallTimeout() || room.Acquire(ctx, 1) != nil {
			return
		}
		defer room.Release(1)
		if asked := time.Now(); s.passes(ctx, holder.Record.Peer, c, i) {
			states[i], proved[i] = view.Held, time.Now().Truncate(time.Millisecond).UTC()
		} else if time.Since(asked) > s.Deadline.QuickCallTimeout()/2 {
			s.stalled.Set(holder.Num)
		}
	})
}

// passes reports whether a host answers a challenge for one of a copy's slots with a sound proof.
func (s *Service) passes(ctx context.Context, host rpc.Peer, c copyOf, index int) bool {
	a, err := s.Challenger.Ask(ctx, s.Client, challenge.NewQuestion(host, group.ShelfID{Group: c.record.ID, Index: index}, group.List{c.place}))
	return err == nil && a.Slots == judge.Passed
}

// spareMayHave reports whether a shelf with no seat passes a challenge for one of a copy's slots, or its host is silent and within its grace.
func (s *Service) spareMayHave(ctx context.Context, v *view.View, c copyOf, index int) bool {
	return slices.ContainsFunc(s.groups.SparesFor(c.record, index), func(num group.HostNum) bool {
		spare, known := s.groups.Source(v, num, true)
		if h, _ := s.Catalog.Host(num); !known || spare.Silent && view.HolderOf(h).Presence != seats.Gone {
			return known
		}
		return s.passes(ctx, spare.Peer, c, index)
	})
}

// mayServeOthers reports whether all that is known against a slot is that keepers cannot reach its host.
func (c copyOf) mayServeOthers(v *view.View, index int) bool {
	holder := v.Host(c.record.Seats[index].Host)
	failed := seats.FaultOf(c.record, index).Kind == group.Lost || seats.Lacks(c.record, index, c.place.Offset)
	return !failed && holder.Num != group.Vacant && !holder.Reachable() && !holder.Status.Vanished
}

// stateIfProved returns the state that a slot would have if it passed a challenge now. A shelf is lost as a whole when any of its
// slots fails, so a slot there is then only suspect. A silence that no prober has confirmed may be the fault of the host's keeper.
func (c copyOf) stateIfProved(v *view.View, index int, file string) string {
	state, holder := v.SlotState(c.record, index, c.place.Offset), v.Host(c.record.Seats[index].Host)
	switch {
	case file == api.FileLost && state == view.Lost && holder.Reachable() && !seats.Lacks(c.record, index, c.place.Offset):
		return view.Suspect
	case file == api.FileUnavailable && state == view.Suspect && !holder.Status.Missed && !holder.OutOfReach() && !seats.InDoubt(c.record, index):
		return view.Held
	}
	return state
}

// provedSince returns the earliest that a slot's last proof can have been, or zero, for when the keeper that checked it has
// restarted. Each shelf was proved in the period before its host's time, which is by this keeper's clock. The bound
// may lie before the file was stored. The date in the group's ID would be tighter, but another clock gave it.
func (s *Service) provedSince(h *view.Host, rec *group.Record) time.Time {
	turn := time.Now().Add(h.Status.Proved - s.SteadyTime() - s.Settings.ProofPeriod()).UnixMilli()
	if turn <= 0 || rec.RecoveredMS != 0 && turn < max(rec.RecoveredMS, h.Record.SinceMS) {
		return time.Time{} // The shelf may have taken a vacant seat since, which needs no proof.
	}
	return time.UnixMilli(turn).UTC()
}

// bestOfEachRoot returns the healthiest copy of each root, in the order in which they were found.
func (s *Service) bestOfEachRoot(v *view.View, found []catalog.Found) (best []copyOf) {
	at := map[slot.Hash]int{}
	for _, f := range found {
		rec, ok := s.Catalog.Group(f.Group)
		if !ok {
			continue
		}
		c := copyOf{rec, f.Place}
		if i, seen := at[f.Place.Entry.Root]; !seen {
			at[f.Place.Entry.Root], best = len(best), append(best, c)
		} else if c.count(v, view.Held) > best[i].count(v, view.Held) {
			best[i] = c
		}
	}
	return best
}

func (c copyOf) state(v *view.View) string {
	return fileState(v, c.record.Code, c.count(v, view.Held), c.count(v, view.Lost))
}

func fileState(v *view.View, code erasure.Code, held, lost int) string {
	switch {
	case lost-v.Unseen > code.N-code.K:
		return api.FileLost
	case held < code.K:
		return api.FileUnavailable
	case held < code.N:
		return api.FileRepairing
	}
	return api.FileWhole
}

// Passed proofs are not written down, so only the keeper that checked one knows of it.
var lastProofsCall = rpc.Call[api.TicketID, []int64]{Path: "/v1/keepers/last-proofs", From: identity.Keeper}

// lastProofs returns when each slot of a file last passed a proof here, in
// milliseconds since 1970, or zero. After those comes the time now, since this clock may be wrong, and then each slot's holder.
func (s *Service) lastProofs(_ context.Context, _ rpc.Caller, file api.TicketID) ([]int64, error) {
	rec, ok := s.Catalog.Group(file.Group)
	if !ok {
		return nil, nil
	}
	times := make([]int64, len(rec.Seats))
	for i, seat := range rec.Seats {
		times[i] = max(0, s.intake.FirstProof(file, seat.Host).UnixMilli(), s.repair.MoveProof(rec.ID, seat.Host).UnixMilli())
		times[i] = max(times[i], s.DateMS(s.members.MonitorOf(seat.Host).LastProofOf(rec.ID, file.Offset)))
	}
	times = append(times, time.Now().UnixMilli())
	for _, seat := range rec.Seats {
		times = append(times, int64(seat.Host))
	}
	return times, nil
}

// byOurClock corrects the n dates of a reply to [lastProofsCall] that has just come. The reply is empty if that keeper lacks the group.
func byOurClock(reply []int64, n int, asked time.Time) []int64 {
	if len(reply) > n {
		behind := api.ClockLag(reply[n], asked).Milliseconds()
		for i, ms := range reply[:n] {
			if ms > 0 {
				reply[i] += behind
			}
		}
	}
	return reply
}

// gatherLastProofs asks every keeper that can be called. A late one is not worth waiting for if the
// others know of a proof of every slot. But of a new file's proofs only one keeper knows.
func (s *Service) gatherLastProofs(ctx context.Context, v *view.View, file api.TicketID, holders []group.Seat) []time.Time {
	n := len(holders)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	others := slices.DeleteFunc(v.Others(), func(other rpc.Peer) bool {
		failing, _ := s.members.CallsFail(v.Self, other.ID)
		return failing > s.Deadline.Prompt()
	})
	replies := make(chan []int64, len(others)+1)
	own, _ := s.lastProofs(ctx, rpc.Caller{}, file)
	replies <- own
	for _, other := range others {
		go func() {
			asked := time.Now()
			reply, _ := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), lastProofsCall, other, file) // What it knows is then left out.
			replies <- byOurClock(reply, n, asked)
		}()
	}
	times, late := make([]time.Time, n), time.After(s.Deadline.Retry())
	for waiting := len(others) + 1; waiting > 0 && (late != nil || slices.ContainsFunc(times, time.Time.IsZero)); {
		select {
		case <-late:
			late = nil
		case reply := <-replies:
			waiting--
			for i, ms := range reply[:min(n, len(reply))] {
				moved := len(reply) > 2*n && reply[n+1+i] != int64(holders[i].Host) // That keeper's record may be later than the caller's.
				if t := time.UnixMilli(ms).UTC(); ms > 0 && !moved && t.After(times[i]) {
					times[i] = t
				}
			}
		}
	}
	return times
}
