package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
)

// search looks for the host of one move.
type search struct {
	*round
	*history
	rec    *group.Record
	begun  group.HostNum    // has begun by an earlier order; or Vacant
	extra  bool             // any idle host will do
	others []*Move          // under way in the group
	seated []placement.Host // in the group's other seats, or on their way to them
	tier   tier             // that is being searched

	fitsNowhere bool          // no host of the tier has room, so no draw is made
	awaits      group.HostNum // a busy host that might do; or Vacant
	cost        budget        // of its failed draws
}

func (r *round) newSearch(h *history, rec *group.Record, begun group.HostNum, extra bool) *search {
	s := &search{round: r, history: h, rec: rec, begun: begun, extra: extra, others: r.movesIn[rec.ID]}
	s.seated = r.Seated(rec, h.need.Shelf.Index)
	for i, seat := range rec.Seats {
		if other, ok := r.onTimeMove(s.others, i); ok && other.To != seat.Host && i != h.need.Shelf.Index {
			holder, successor := r.host(seat.Host), r.host(other.To).Host
			if holder.Member { // Either of them may end up with the seat.
				successor = successor.Besides(holder.Host)
			} else {
				s.seated = slices.DeleteFunc(s.seated, func(h placement.Host) bool { return h.Num == seat.Host })
			}
			s.seated = append(s.seated, successor)
		}
	}
	return s
}

// choose returns the move to make, or nil to wait. It takes a host of a worse tier only if no better one can do the work in time.
func (s *search) choose() *Move {
	for i, tier := range s.tiers() {
		if i > 0 && !s.overdue() && s.worthWaiting() {
			break
		}
		s.tier = tier
		if s.fitsNowhere = !s.anyHasRoom(); s.fitsNowhere {
			s.cost += setupCost
		}
		if mv := s.chooseInTier(); mv != nil {
			return mv
		} else if s.holderMayRepair() {
			s.noteBusy(s.host(s.need.Holder).Host)
		}
	}
	return nil
}

// chooseInTier prefers a new host to the holder, and a host that has not been tried to one that has:
// if only liars are well placed, a worse place is better than none.
func (s *search) chooseInTier() *Move {
	need := s.need
	// The holder fills its own holes. Another host is asked only after a step, and not if too few slots are left.
	// Nor for holes in partial files, which other hosts may have added to make the holder fail, unless it cannot write or has earned a ban.
	if need.Reason == seats.Holed && !s.holderAsked && s.holderCanRepair() {
		return s.inPlace()
	}
	holder := s.host(need.Holder)
	mayMove := need.Reason != seats.Holed || s.steps > 0 && need.Margin >= 0 && (holder.Unwritable || holder.BanWaits || !seats.OnlyPartialHoles(s.rec, need.Shelf.Index))
	for _, tried := range []bool{false, true} {
		if tried && s.now.Before(s.retryTriedAt) {
			break
		}
		if mayMove {
			if mv, wait := s.drawNewHost(tried); mv != nil || wait {
				return mv
			}
		}
		if s.tried(need.Holder) == tried && s.holderCanRepair() {
			return s.inPlace()
		}
	}
	return nil
}

// inPlace returns the move by which the holder repairs its own shelf. An old disk may have another shelf of the group instead.
func (s *search) inPlace() *Move {
	return &Move{Need: s.need, To: s.need.Holder, Beside: s.strays.blocks(s.need.Holder, s.need.Shelf)}
}

// holderMayRepair reports whether the holder could repair its own shelf, once it is free. A stand-in may
// fill its holes, but has no first claim to rebuild a whole shelf.
func (s *search) holderMayRepair() bool {
	holder, reason := s.host(s.need.Holder), s.need.Reason
	return holder.answering() && !s.lacksRoom(holder) && (reason == seats.Holed || reason == seats.Lost && s.tier(holder.Host))
}

func (s *search) holderCanRepair() bool {
	holder := s.need.Holder
	return s.holderMayRepair() && s.mayAsk(holder) && (s.begun == holder || s.rebuilders[holder].free())
}

// mayAsk reports false if a host is rebuilding some shelf of the group, or would get a second extra move.
func (s *search) mayAsk(num group.HostNum) bool {
	return !s.rebuildsInGroup(num) && (!s.extra || s.rebuilders[num].extra == nil)
}

func (s *search) rebuildsInGroup(num group.HostNum) bool {
	return slices.ContainsFunc(s.others, func(mv *Move) bool { return mv.To == num })
}

func (s *search) hasRoom(h placement.Host) bool {
	if !s.tier(h) {
		return false
	} else if s.need.Reason == seats.Misplaced && h.Newcomer {
		return false // A good shelf can wait until the host has been here for a day.
	}
	return s.maySeat(h.Num) && s.roomOn(s.host(h.Num)) >= s.need.Bytes && !s.rebuildsInGroup(h.Num)
}

// roomOn returns the bytes that the shelf may take on a host. One that is not lost, and whose holder may stay, leaves
// the room for losses alone, since one of its two copies will lie in the trash for a day.
func (s *search) roomOn(h *Host) int64 {
	if s.need.Reason != seats.AtRisk && !s.isOptional() {
		return h.Free
	}
	b := &s.rebuilders[h.Num] // Its status may not count the latest moves, of any keeper.
	return h.Free - h.ForLosses - int64((b.moves+b.released)*max(s.Planners, 1))*s.need.Bytes
}

// isOptional reports whether the shelf is good, and its holder could keep it.
func (s *search) isOptional() bool {
	holder := s.host(s.need.Holder)
	return !s.need.LacksSlots() && holder.Member && !holder.Shedding && !holder.OutOfReach
}

// anyHasRoom reports whether [search.hasRoom] holds for some host of the pool. Seats that fit nowhere come by the
// thousand, so after the first the round sorts its hosts, and looks only at those with the bytes.
func (s *search) anyHasRoom() bool {
	if s.byRoom == nil {
		for h := range s.Pool.All() {
			if s.hasRoom(h) {
				return true
			}
		}
		s.byRoom = make([]group.HostNum, 0, s.Pool.Len())
		for h := range s.Pool.All() {
			s.byRoom = append(s.byRoom, h.Num)
		}
		slices.SortFunc(s.byRoom, func(a, b group.HostNum) int { return cmp.Compare(s.Hosts[b].Free, s.Hosts[a].Free) })
		return false
	}
	for looked, num := range s.byRoom {
		if s.Hosts[num].Free < s.need.Bytes {
			s.cost += budget(looked)
			return false
		} else if s.hasRoom(s.Hosts[num].Host) {
			return true
		}
	}
	s.cost += budget(len(s.byRoom))
	return false
}

// maySeat reports false if a host has a seat in the group, or is mostly down, so that the loss would only
// be hidden. But at k slots, any disk is better than none.
func (s *search) maySeat(num group.HostNum) bool {
	return s.rec.IndexOf(num) < 0 && (!s.host(num).MostlyDown || s.need.Margin <= 0)
}

// shortOfRoom returns the hosts that have no room for a whole shelf, but may have some of this one already: from
// a rebuild that was interrupted, as a stray, or in the trash. Only such a host can tell whether the rest fits.
// So it is with one whose room is unknown: keepers that keep restarting have no time to wait for a slow host's first ping.
func (s *search) shortOfRoom(tried bool) (hosts []placement.Host) {
	if s.need.Reason == seats.Misplaced {
		return nil
	}
	nums := slices.Clone(s.triedHosts)
	if s.Spares != nil {
		nums = append(nums, s.Spares(s.need.Shelf)...)
	}
	for _, num := range nums {
		h := s.host(num)
		available := h.answering() && s.isIdle(h.Host) || h.unheard() && tried && s.need.Reason == seats.Lost
		short := h.Free < s.need.Bytes || s.isOptional() && !tried && s.roomOn(h) < s.need.Bytes
		if short && available && s.mayComplete(h) && s.tried(num) == tried {
			hosts = append(hosts, h.Host)
		}
	}
	s.rng.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	return hosts
}

// mayComplete reports whether a host that may have some of the shelf can be asked for the rest, whatever room it has.
func (s *search) mayComplete(h *Host) bool {
	return !h.Shedding && !s.lacksRoom(h) && s.tier(h.Host) && s.maySeat(h.Num) && s.mayAsk(h.Num) && !s.strays.blocks(h.Num, s.need.Shelf)
}

// preferred reports whether a host is well placed, and has lately been neither backed off nor slow to rebuild.
func (s *search) preferred(h placement.Host) bool {
	b := &s.rebuilders[h.Num]
	return !b.slow && !s.now.Before(b.lastResortUntil) && s.wellPlaced(h)
}

// wellPlaced reports whether a host is not slow, not in a failing region, and not wanted for another seat.
func (s *search) wellPlaced(h placement.Host) bool {
	return !s.host(h.Num).Slow && !s.inFailingRegion(h, s.need) && !slices.ContainsFunc(s.rec.Faults, func(f group.Fault) bool {
		return f.Index != s.need.Shelf.Index && s.rec.Seats[f.Index].Host == group.Vacant && slices.Contains(f.ExtraSources, h.Num)
	})
}

// drawNewHost draws a host from those that have been tried, or from the rest. It takes the host that has begun,
// then a standby, then a preferred host, then any that fits, then one that may have some of the shelf, then one that has
// a stray of the group, and loosens the placement limits until it finds one. If the best kind of host exists but
// is busy, a first move waits, so that load alone does not worsen a group's placement. An extra move takes a
// host in any region, and a worse kind too, unless the seat is only waiting its turn in a storm.
func (s *search) drawNewHost(tried bool) (mv *Move, wait bool) {
	need, limits := s.need, s.LimitsOf(s.rec.Code)
	fits := func(h placement.Host) bool {
		return s.hasRoom(h) && s.tried(h.Num) == tried && !s.strays.blocks(h.Num, need.Shelf)
	}
	best := func(h placement.Host) bool { return fits(h) && s.preferred(h) }
	n, short := s.rec.Code.N, s.shortOfRoom(tried)
	resumable := s.host(s.begun).answering() && s.mayComplete(s.host(s.begun))
	// That a host is busy must be more than its own word. In a swarm too young to limit newcomers, any host counts.
	working := func(h placement.Host) bool {
		b := s.rebuilders[h.Num]
		return best(h) && (!h.Newcomer || s.LimitsOf(s.rec.Code).Newcomers >= n) && b.moves > 0 && b.failures == 0
	}
	// Nearly every seat outwaits a step in a storm's queue. An extra move on a slow host would start its clock
	// and not finish, and n-k hosts would then rebuild the shelf together, just as the storm's last shelves need the links.
	queued := s.extra && s.storm && !s.asked && s.queueIsQuickEnough()
	for range n + 1 {
		if resumable && limits.Admits(s.seated, s.host(s.begun).Host) {
			return &Move{Need: need, To: s.begun, Limits: limits, Resumed: true}, false
		} else if mv, wait := s.standby(limits); mv != nil || wait {
			return mv, wait
		}
		for i, kind := range []func(placement.Host) bool{best, fits} {
			if h, ok := s.drawIdle(limits, kind); ok {
				return &Move{Need: need, To: h.Num, Limits: limits}, false
			} else if !s.extra && s.exists(limits, kind) {
				return nil, true
			} else if i == 0 && queued && s.exists(limits, working) {
				break
			}
		}
		for _, h := range short {
			if limits.Admits(s.seated, h) {
				return &Move{Need: need, To: h.Num, Limits: limits}, false
			}
		}
		if mv, exists := s.besideStray(limits); mv != nil || exists && !s.extra {
			return mv, true
		}
		if s.extra && limits.PerRegion < n {
			limits.PerRegion = n
			continue
		}
		// Free keys are always idle. So the limits on machines and newcomers hold while an older host has room.
		if s.extra && !tried && s.exists(limits, working) {
			return nil, true
		}
		// Do not loosen the limits if no host would fit under any, or a few such needs would use up every round.
		candidate := func(h placement.Host) bool {
			return fits(h) && (!s.extra || s.isIdle(h)) || s.hasRoom(h) && s.strays.blocks(h.Num, need.Shelf)
		}
		if s.onlyImproves() || len(short) == 0 && !resumable && !s.exists(limits.Anywhere(s.rec.Code), candidate) {
			break
		}
		if limits = limits.Loosen(); s.mayAddNewcomer(limits, fits) {
			limits.Newcomers++
		}
	}
	return nil, false
}

// queueIsQuickEnough reports whether a waiting shelf will be rebuilt by its deadline, if the moves under way keep their number
// and their pace. Where only a few preferred hosts have room it will not, and slow hosts must take the end of the queue.
func (s *search) queueIsQuickEnough() bool {
	rebuilds := 2 + float64(s.behind/max(s.lostMoves, 1)) // in a row: one that is under way, those that wait ahead, and its own
	takes := rebuilds * cmp.Or(s.speeds.median(), calmTurns) * float64(s.turn(s.need, s.rec))
	due := s.deadlineOf(s.need)
	if due.Before(s.since) { // It was late when this keeper first saw it, as every seat is after an outage.
		due = s.since.Add(time.Duration(s.deadline))
	}
	return s.need.Extant || takes < float64(due.Sub(s.now)-2*s.deadline.Move()) // That leaves a slow host a step.
}

// mayAddNewcomer reports whether the limit on newcomers may be loosened. They may all have one owner, so an
// older host that fits is waited for. An extra move waits only if newcomers could else take the file away.
func (s *search) mayAddNewcomer(limits placement.Limits, fits func(placement.Host) bool) bool {
	n := s.rec.Code.N
	if limits.Newcomers >= n || s.extra && limits.Newcomers < n-s.rec.Code.K {
		return true
	}
	limits.PerMachine, limits.PerRegion, limits.Newcomers = max(s.LimitsOf(s.rec.Code).PerMachine, placement.OneOwner(s.rec.Code)), n, 0
	return !s.exists(limits, fits)
}

// exists reports whether the pool has a host of some kind, idle or busy. Each kind requires [search.hasRoom].
func (s *search) exists(limits placement.Limits, kind func(placement.Host) bool) bool {
	if s.fitsNowhere {
		return false
	}
	h, ok := s.Pool.Draw(s.rng, limits, s.seated, kind)
	if ok {
		s.noteBusy(h)
	} else {
		s.cost += budget(s.Pool.Len())
	}
	return ok
}

// noteBusy notes a host that might meet the need, unless it is idle, and so has been passed over for another reason.
func (s *search) noteBusy(h placement.Host) {
	if !s.isIdle(h) {
		s.awaits = h.Num
	}
}
