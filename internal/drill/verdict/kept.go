package verdict

import (
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

// A day and a week, in deadlines.
const (
	day  = 48
	week = 7 * day
)

// drop is a slot of an acknowledged file leaving a shelf by the system's own act.
type drop struct {
	*holding
	placing *placing
	index   int
}

// drops returns those that needed a successor.
func (h *history) drops() []drop {
	return slices.DeleteFunc(h.dropsAndExpiries(), func(d drop) bool { return h.mayHaveExpired(d.placing, d.holding) })
}

// dropsAndExpiries leaves out a rebuilt slot that was lost to a crash or a failing disk before
// it had settled, as its host may not have synced it yet.
func (h *history) dropsAndExpiries() (drops []drop) {
	for _, p := range h.ackedPlacings() {
		for i, holdings := range p.holdings {
			for _, c := range holdings {
				if c.went == never || c.destroyed || p.replacedBeforeAck(c) || h.liarPassedOver(p, c) {
					continue
				}
				if h.settled(p, c, c.went.From) || !h.under(c.host, record.Down, record.Full).Touches(c.perhaps()) {
					drops = append(drops, drop{c, p, i})
				}
			}
		}
	}
	return drops
}

// liarPassedOver reports whether a holding is an upload to a liar, in whose place the store then took another host. Nobody
// need have challenged it, and a host frees such a slot without keeping it in the trash.
func (h *history) liarPassedOver(p *placing, c *holding) bool {
	i := c.slot.Index
	return h.under(c.host, record.Dishonest).Touches(c.came) && i < len(p.ackedOn) && c.host != p.ackedOn[i] &&
		slices.ContainsFunc(p.holdings[i], func(named *holding) bool {
			return named.host == p.ackedOn[i] && c.came.To < named.came.From && named.came.From <= p.acked &&
				(named.went.From > c.went.To || h.unseatedAfterRollback(p, c, named))
		})
}

// unseatedAfterRollback reports whether the host that replaced a liar lost its slot along with the catalog, and the liar did not get the seat then.
// No report may name the liar until a grace after the drop. The group must have had one before it, and k other slots be left, unless the file was past saving.
func (h *history) unseatedAfterRollback(p *placing, c, named *holding) bool {
	if !named.destroyed || !h.catalogLost(named.went.Widen(h.grace, h.grace)) {
		return false
	}
	since, reported := record.Span{From: named.went.To, To: c.went.To.Add(h.grace)}, false
	for other, reports := range h.seatsOf() {
		for _, r := range reports {
			if other.group != p.group || !r.Touches(since) {
				continue
			} else if r.Hosts[c.slot.Index] == c.host {
				return false
			}
			reported = reported || r.From > since.From && r.To <= c.went.From
		}
	}
	return reported && h.readableSlots(p, c.went) >= h.run.K || h.slotsNotDestroyed(p, c.went.From) < h.run.K
}

// slotsNotDestroyed returns of how many indexes a file has a slot, at any time, that the drill had not destroyed before t.
func (h *history) slotsNotDestroyed(p *placing, t record.Time) (count int) {
	for _, holdings := range p.holdings {
		if slices.ContainsFunc(holdings, func(c *holding) bool { return !c.destroyed || c.went.To >= t }) {
			count++
		}
	}
	return count
}

func checkKept(h *history, f *Finding) {
	h.wantUnrottedWhole(f)
	told := map[shelf]bool{}
	for _, d := range h.drops() {
		f.Checked++
		before, after := h.holdersAround(d)
		silent := h.silentIndexAt(d)
		switch story := h.story(d.placing.holdings[d.index]); {
		case told[d.shelf]:
			continue
		case len(after[d.index]) == 0:
			f.violate(d.went, "host %s lost slot %d of %v, which no other host could prove: %s", d.host, d.index, d.placing, story)
		case len(unmatched(after)) > len(unmatched(before)):
			f.violate(d.went, "host %s left slot %d of %v to %v, which must keep another of its slots: %s", d.host, d.index, d.placing, after[d.index], story)
		case h.feignedIndexAt(d) >= 0:
			f.violate(d.went, "host %s dropped slot %d of %v, whose slot %d only a label stood for: %s", d.host, d.index, d.placing, h.feignedIndexAt(d), story)
		case silent >= 0:
			f.violate(d.went, "host %s dropped slot %d of %v while the holder of slot %d was silent: %s", d.host, d.index, d.placing, silent, h.story(d.placing.holdings[silent]))
		default:
			continue
		}
		told[d.shelf] = true
	}
}

// wantUnrottedWhole demands that a repair which was cut short has added no damage to the drill's own.
func (h *history) wantUnrottedWhole(f *Finding) {
	for _, undone := range h.Faults {
		if !undone.Has(record.Unrotted) {
			continue
		}
		for _, s := range undone.Slots {
			p := h.placingAt(s.Root, s.Group, s.Offset)
			whole := func(c *holding) bool {
				return slices.Contains(undone.Nodes, c.host) && c.came.From <= undone.To && undone.To <= c.went.To
			}
			if f.Checked++; p != nil && !slices.ContainsFunc(p.holdings[s.Index], whole) {
				f.violate(undone.Span, "a repair that was cut short destroyed good cells of slot %d of %v: %s", s.Index, p, h.story(p.holdings[s.Index]))
			}
		}
	}
}

// silentIndexAt returns an index whose every holder had been silent for half a grace at a drop, or -1.
// Keepers order drops only in a whole group, or one liar could take two seats in turn and delete both.
// The exception is a group that has no free host for a vacant seat.
func (h *history) silentIndexAt(d drop) int {
	lately := d.went.Widen(h.grace/2, 0)
	for i, holdings := range d.placing.holdings {
		holders := slices.DeleteFunc(slices.Clone(holdings), func(c *holding) bool { return !c.perhaps().Touches(lately) })
		heard := func(c *holding) bool { return lately.Minus(h.surelyDown(c.host)).Length() > 0 }
		if i == d.index || len(holders) == 0 || slices.ContainsFunc(holders, heard) {
			continue
		}
		if c := h.erasedSuccessor(d.placing, i, lately); c != nil && heard(c) {
			continue
		} else if slices.ContainsFunc(holdings, func(c *holding) bool {
			return h.justErased(c, lately) && heard(c) && h.wasSeated(d.group, i, c, lately.From)
		}) {
			continue // The silent hosts have only strays.
		}
		if h.undisturbed(lately) && !h.stoppedFor(d.placing, i).Touches(lately) && h.orderedDuring(d, lately) && !h.mayMakeWay(d, lately) {
			return i
		}
	}
	return -1
}

// feignedIndexAt returns an index that no host had at a drop, and whose last holder only showed a lost catalog its label, or -1.
func (h *history) feignedIndexAt(d drop) int {
	for i, holdings := range d.placing.holdings {
		held := func(c *holding) bool { return c.perhaps().Touches(d.went.Widen(h.grace/2, 0)) }
		feigned := func(c *holding) bool {
			return slices.ContainsFunc(h.faultsOf[c.host], func(f record.Fault) bool { return f.Has(record.Feigned) && f.Covers(d.group) && f.To < d.went.From })
		}
		if slices.ContainsFunc(holdings, feigned) && !slices.ContainsFunc(holdings, held) && !h.mayMakeWay(d, d.went) {
			return i
		}
	}
	return -1
}

// erasedSuccessor returns the last holding of an index before s, if it had taken the seat, and the drill
// then destroyed it less than a period before s. Keepers may not know that yet, and no longer listen for the earlier holders.
func (h *history) erasedSuccessor(p *placing, index int, s record.Span) *holding {
	var last *holding
	for _, c := range p.holdings[index] {
		if c.came.To <= s.From && (last == nil || c.came.To > last.came.To) {
			last = c
		}
	}
	if last == nil || !h.justErased(last, s) {
		return nil
	}
	if !h.wasSeated(p.group, index, last, s.From) && !h.settled(p, last, last.went.From) {
		return nil
	}
	return last
}

// justErased reports whether the drill destroyed a slot during s, or less than a period before.
func (h *history) justErased(c *holding, s record.Span) bool {
	return c.destroyed && c.went.Widen(0, h.run.Deadline*2/3).Touches(s)
}

// wasSeated reports whether the last stat of a group before t named a holding's host. The drill follows only one file of each group.
func (h *history) wasSeated(group string, index int, c *holding, t record.Time) (seated bool) {
	latest := c.came.From
	for p, reports := range h.seatsOf() {
		for _, r := range reports {
			if p.group == group && latest <= r.To && r.To <= t {
				named := r.Hosts[index] == c.host && r.Held(index)
				latest, seated = r.To, named || seated && r.To == latest // Reports of one instant come in any order.
			}
		}
	}
	return seated
}

// orderedDuring reports whether a drop must have been ordered by an honest keeper during s. A fault of
// either host can delay one, but for the silence in which the host that drops had lost its seat.
func (h *history) orderedDuring(d drop, s record.Span) bool {
	holdings := d.placing.holdings[d.index]
	successor := holdings[len(holdings)-1]
	if i := slices.Index(holdings, d.holding); i+1 < len(holdings) {
		successor = holdings[i+1]
	}
	return !slices.ContainsFunc(holdings, func(c *holding) bool {
		return c.perhaps().Touches(s) && slices.ContainsFunc(h.faultsOf[c.host], func(f record.Fault) bool {
			if c != d.holding || !f.Has(record.Down) || d.came.To >= f.From {
				return f.Touches(s)
			}
			// With no later holding, its successor is a standby that had kept its shelf.
			lostSeat := f.From < successor.came.From || successor == c && h.wasSeated(d.group, d.index, c, f.From)
			return f.Touches(s) && !lostSeat
		})
	})
}

// mayMakeWay reports whether a drop may have freed its host for a vacant seat: the host got other
// slots or another shelf of the group within a grace, or every other host had some already, or was unfit during s.
func (h *history) mayMakeWay(d drop, s record.Span) bool {
	if slices.ContainsFunc(h.made[d.shelf], func(m making) bool {
		return m.index != d.index && d.went.From <= m.at && m.at <= d.went.To.Add(h.grace)
	}) {
		return true
	}
	taken := map[string]bool{}
	for _, sweep := range h.Sweeps {
		if !slices.ContainsFunc(sweep.Gained, func(slot record.Slot) bool { return slot.Group == d.group }) {
			continue
		} else if sweep.Host == d.host && sweep.Touches(d.went.Widen(0, h.grace)) {
			return true
		}
		taken[sweep.Host] = taken[sweep.Host] || sweep.From <= s.To
	}
	return !slices.ContainsFunc(h.hosts, func(host string) bool { return !taken[host] && !h.unfit(host).Prolong(h.grace).Touches(s) })
}

// holdersAround returns, by index, the hosts that could be counted on for a file
// before a drop and after it. A successor may fail between its proof and the drop,
// which are at most a move apart, unless the host that drops was stopped meanwhile.
func (h *history) holdersAround(d drop) (before, after [][]string) {
	move := h.run.Deadline / 20
	handover := d.went.Widen(move, 0)
	for _, down := range slices.Backward(h.under(d.host, record.Down)) {
		if down.Touches(handover) {
			handover.From = min(handover.From, down.From.Add(-move))
		}
	}
	after = make([][]string, len(d.placing.holdings))
	for i, holdings := range d.placing.holdings {
		for _, c := range holdings {
			life := c.perhaps()
			if c.rotted { // It may pass a proof yet.
				life = life.Widen(0, h.run.Deadline)
			}
			lasted := c.went.To >= d.went.From || c.destroyed && i == d.index
			if (i != d.index || c.host != d.host) && life.Minus(h.surelyDown(c.host)).Touches(handover) && lasted {
				after[i] = append(after[i], c.host)
			}
		}
	}
	before = slices.Clone(after)
	before[d.index] = append(slices.Clip(after[d.index]), d.host)
	return before, after
}

func (h *history) surelyDown(host string) record.Spans {
	var spans []record.Span
	for _, f := range h.faultsOf[host] {
		if f.Has(record.Down) {
			spans = append(spans, f.Sure().Widen(-h.skew, -h.skew))
		}
	}
	return record.Union(spans...)
}

// heldSlot is one slot on one host.
type heldSlot struct {
	host string
	record.Slot
}

// readTrash returns when each slot lay in its host's trash.
func (h *history) readTrash() map[heldSlot][]record.Span {
	stays := map[heldSlot][]record.Span{}
	leave := func(s heldSlot, at record.Time) {
		if last := len(stays[s]) - 1; last >= 0 {
			stays[s][last].To = min(stays[s][last].To, at)
		}
	}
	for _, sweep := range h.Sweeps {
		if sweep.First {
			for s := range stays {
				if s.host == sweep.Host {
					leave(s, sweep.To)
				}
			}
		}
		for _, s := range sweep.Emptied {
			leave(heldSlot{sweep.Host, s}, sweep.To)
		}
		for _, s := range sweep.Trashed {
			s := heldSlot{sweep.Host, s}
			stays[s] = append(stays[s], record.Span{From: sweep.From, To: record.Forever})
		}
	}
	return stays
}

func checkTrash(h *history, f *Finding) {
	stays, told, gaps := h.readTrash(), map[shelf]bool{}, map[string][]gap{}
	for _, g := range h.gaps() {
		gaps[g.placing.group] = append(gaps[g.placing.group], g)
	}
	for _, d := range h.dropsAndExpiries() {
		f.Checked++
		inTrash := stays[heldSlot{d.host, d.slot}]
		gone, how := h.leftHost(d, inTrash), "destroyed"
		if gone != record.Forever {
			f.Longest = max(f.Longest, gone.Sub(d.went.To))
		}
		switch {
		case told[d.shelf], h.cameBackAndExpired(d, gone):
			continue
		case h.leftTooSoon(d, gone):
		case h.mayHaveExpired(d.placing, d.holding):
			continue
		case h.leftWhileNeeded(d, gone, gaps[d.group]):
			how = "destroyed the last copy of"
		case h.stayedTooLong(d.host, inTrash, gaps[d.group]):
			gone, how = min(gone, h.end), "still had"
		default:
			continue
		}
		told[d.shelf] = true
		f.violate(record.Span{From: d.went.From, To: gone}, "host %s %s slot %d of %v, %v after it had dropped it",
			d.host, how, d.index, d.placing, gone.Sub(d.went.To).Round(time.Second))
	}
}

// leftHost returns when a dropped slot was neither in its host's trash, nor back on
// its shelf. A sweep may miss a file that is being renamed, so short absences do not count.
func (h *history) leftHost(d drop, inTrash []record.Span) record.Time {
	there := slices.Clone(inTrash)
	for _, c := range d.placing.holdings[d.index] {
		if c.host == d.host {
			there = append(there, c.perhaps())
		}
	}
	for _, absence := range (record.Span{From: d.went.To, To: record.Forever}).Minus(record.Union(there...)) {
		if absence.Length() > h.grace {
			return absence.From
		}
	}
	return record.Forever
}

func (h *history) leftTooSoon(d drop, gone record.Time) bool {
	when := record.Span{From: gone, To: gone}.Widen(h.skew, h.skew)
	if h.under(d.host, record.Full).Touches(d.came) && d.came.From > d.placing.acked && h.under(d.host, record.Down).Touches(when) {
		return false // It was rebuilt on a failing disk, so it may never have been synced.
	}
	least := week * h.run.Deadline
	if h.mayHaveExpired(d.placing, d.holding) {
		least = min(day*h.run.Deadline, d.slot.Term/7)
	} else if h.under(d.host, record.Full).Prolong(h.grace).Touches(when) || h.rooms.of[d.host] != nil {
		least = day * h.run.Deadline
	}
	return gone.Sub(d.went.From) < least && !h.hit(d.host, d.slot, when, record.Forgets, record.Erased, record.Rotted)
}

// leftWhileNeeded reports whether a slot left the trash though the keepers had had time to find that
// no other host has it. A host goes by their answer for a grace, and waits half as long for the next.
func (h *history) leftWhileNeeded(d drop, gone record.Time, gaps []gap) bool {
	when := record.Span{From: gone, To: gone}.Widen(h.skew, h.skew)
	return !h.hit(d.host, d.slot, when, record.Forgets, record.Erased, record.Rotted) && slices.ContainsFunc(gaps, func(g gap) bool {
		return g.placing == d.placing && g.index == d.index && d.went.To < g.From && when.To <= g.To && h.noticeable(g, when.From.Add(-h.grace*3/2))
	})
}

// stayedTooLong allows a day over the week, as a host's crash may cost the trash some of its age.
// Time for which the host was at fault does not count. Nor, after the week, does time for which the
// group lacked a slot, or no keeper could say that it lacked none: the host must then keep its trash.
func (h *history) stayedTooLong(host string, inTrash []record.Span, gaps []gap) bool {
	needed := h.unwatched
	for _, g := range gaps {
		needed = needed.Plus(record.Spans{g.Span})
	}
	return slices.ContainsFunc(inTrash, func(s record.Span) bool {
		s.To = min(s.To, h.end)
		young, overdue := week*h.run.Deadline, time.Duration(0)
		for _, running := range s.Minus(h.under(host, record.Down, record.Full)) {
			aged := min(young, running.Length())
			young, running.From = young-aged, running.From.Add(aged)
			overdue += running.Minus(needed).Length()
		}
		return overdue > day*h.run.Deadline
	})
}
