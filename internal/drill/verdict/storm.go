package verdict

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// Storm is the figures of one storm. cmd/drill/doc.go says what each means.
type Storm struct {
	record.Storm
	Hosts   int
	Held    int64       // by all hosts, as the calm began
	Left    int         // hosts
	Leaving record.Span // from the first of them to the last
	During  record.Span // from the first until the storm ended
	Healing

	InCalm, InStorm Service
	FailedFetches   []string

	Banned                   int            // honest hosts
	Robbed                   map[string]int // the slots of each honest host
	Liars, LiarsBanned, Lies int

	record *record.Record
	liars  map[string]bool
	losses *Losses
}

// Service is how the operators fared in one phase.
type Service struct {
	Fetches               int
	FetchP50, FetchP99    time.Duration // failed fetches count with the time that they took
	Offered, Acknowledged int           // stores; one still waiting at the end is not acknowledged
	StoreP50, StoreP99    time.Duration // of those that were
	Restores              int
	Restore               float64 // the slowest one's file bytes, as a share of its link
}

// JudgeStorm returns a storm's figures, if the record has a storm. Its error is what
// makes them worthless. A figure that is merely bad is no error.
func JudgeStorm(r *record.Record) (*Storm, error) {
	s := &Storm{record: r, liars: map[string]bool{}}
	for _, part := range r.Storms {
		s.Title, s.Deadline, s.Link = cmp.Or(part.Title, s.Title), cmp.Or(part.Deadline, s.Deadline), cmp.Or(part.Link, s.Link)
		s.Calm, s.End, s.Healed = cmp.Or(part.Calm, s.Calm), cmp.Or(part.End, s.End), cmp.Or(part.Healed, s.Healed)
		s.SlotScale, s.RepairCost = cmp.Or(part.SlotScale, s.SlotScale), cmp.Or(part.RepairCost, s.RepairCost)
		s.Forecast, s.Full = cmp.Or(part.Forecast, s.Forecast), part.Full || s.Full
	}
	slices.SortStableFunc(r.Faults, func(a, b record.Fault) int { return cmp.Compare(a.From, b.From) })
	slices.SortStableFunc(r.Seats, func(a, b record.Seats) int { return cmp.Compare(a.To, b.To) })
	slices.SortStableFunc(r.Reports, func(a, b record.Report) int { return cmp.Compare(a.To, b.To) })
	slices.SortStableFunc(r.Readings, func(a, b record.Reading) int { return cmp.Compare(a.At, b.At) })
	departures := slices.DeleteFunc(slices.Clone(r.Faults), func(f record.Fault) bool { return !f.Has(record.Down) || f.To != record.Forever })
	if s.Deadline == 0 {
		return nil, errors.New("the record has no storm: include the file that the watch wrote")
	} else if s.Calm == 0 || len(departures) == 0 || departures[0].From <= s.Calm {
		return nil, errors.New("the timeline needs a calm, and after it a loss")
	}
	s.Hosts = len((&history{Record: r}).named(record.Host))
	s.Leaving = record.Span{From: departures[0].From, To: departures[len(departures)-1].From}
	s.followSlots(departures)
	s.countHarm()
	s.InCalm, s.InStorm = s.service(record.Span{From: s.Calm, To: s.During.From}), s.service(s.During)
	for _, f := range r.Fetches {
		if !f.OK() && f.Code != record.Stopped {
			s.FailedFetches = append(s.FailedFetches, fmt.Sprintf("fetch %s: %s", f.CID, f.Error))
		}
	}

	errs := []error{s.wrongBytes(), s.confirm()}
	if s.Lost == 0 {
		errs = append(errs, errors.New("the hosts that left held nothing"))
	} else if s.Unhealed > 0 {
		errs = append(errs, fmt.Errorf("%d slots had not healed at the end", s.Unhealed))
	}
	return s, errors.Join(errs...)
}

// followSlots runs the departures and what stat said through [Losses], in order. If
// nobody ended the storm, it ends with the last heal, or else with the watch.
func (s *Storm) followSlots(departures []record.Fault) {
	s.losses, s.During = NewLosses(s.Deadline), record.Span{From: s.Leaving.From, To: s.End}
	seats, watched, lastHeal := s.record.Seats, s.lastReport().To, s.During.From
	departBy := func(t record.Time) {
		for ; len(departures) > 0 && departures[0].From <= t; departures = departures[1:] {
			for _, host := range departures[0].Nodes {
				s.losses.Depart(host, departures[0].From)
			}
		}
	}
	advance := func(to record.Time) {
		for ; len(seats) > 0 && seats[0].To <= to; seats = seats[1:] {
			departBy(seats[0].To)
			heals := len(s.losses.heals)
			if s.losses.Observe(seats[0]); len(s.losses.heals) > heals {
				lastHeal = seats[0].To
			}
			watched = max(watched, seats[0].To)
		}
		departBy(to)
	}
	advance(s.Calm)
	_, s.Held = s.losses.Held()
	advance(cmp.Or(s.End, record.Forever))
	if s.Healing = s.losses.Healing(cmp.Or(s.End, watched)); s.Unhealed > 0 {
		lastHeal = watched
	}
	s.Left, s.During.To = len(s.losses.departed), cmp.Or(s.End, lastHeal)
	advance(record.Forever) // A last roll call may yet find a host robbed.
}

// onDisk turns bytes that count a slot as a kth of its file into those of the slots, still without padding and trees.
func (s *Storm) onDisk(bytes int64) int64 { return int64(float64(bytes) * cmp.Or(s.SlotScale, 1)) }

func (s *Storm) lastReport() record.Report { return (&history{Record: s.record}).lastReport() }

func (s *Storm) countHarm() {
	for _, f := range s.record.Faults {
		for _, host := range f.Nodes {
			if f.Has(record.Dishonest) {
				s.liars[host] = true
			}
		}
	}
	banned := map[string]bool{}
	for _, r := range s.record.Reports {
		for _, host := range slices.Concat(r.Banned, r.BanWaits) {
			if !s.liars[host] {
				banned[host] = true
			}
		}
	}
	for _, host := range s.lastReport().Banned {
		if s.liars[host] {
			s.LiarsBanned++
		}
	}
	s.Banned, s.Liars, s.Lies, s.Robbed = len(banned), len(s.liars), len(s.record.Lies), maps.Clone(s.losses.taken)
	maps.DeleteFunc(s.Robbed, func(host string, _ int) bool { return s.liars[host] })
}

// service sums up a phase. A fetch counts where it ended, so that one caught by the
// storm does not spoil the calm. One that outlasts the storm belongs to it.
func (s *Storm) service(phase record.Span) (sum Service) {
	var latencies, stores load.Latencies
	for _, f := range s.record.Fetches {
		if !f.Restore && f.To > phase.From && (f.To <= phase.To || phase == s.During && f.From < phase.To) {
			latencies.Add(f.Span.Length())
		}
	}
	sum.Fetches, sum.FetchP50, sum.FetchP99 = latencies.Len(), latencies.Percentile(50), latencies.Percentile(99)
	for _, store := range s.record.Stores {
		if store.From > phase.From && store.From <= phase.To {
			if sum.Offered++; store.OK() && store.To <= phase.To {
				stores.Add(store.Span.Length())
			}
		}
	}
	sum.Acknowledged, sum.StoreP50, sum.StoreP99 = stores.Len(), stores.Percentile(50), stores.Percentile(99)
	if restored := s.rises(record.Restored, phase); len(restored) > 0 && s.Link > 0 {
		sum.Restores, sum.Restore = len(restored), ratio(slices.Min(restored), int64(s.Link.In(phase.Length())))
	}
	return sum
}

// rises returns by how much each meter of one kind rose during a span.
func (s *Storm) rises(meter record.Meter, during record.Span) (rises []int64) {
	before, after := map[string]int64{}, map[string]int64{}
	for _, r := range s.record.Readings {
		if r.Meter == meter && r.At <= during.To {
			if after[r.Of] = r.Value; r.At <= during.From {
				before[r.Of] = r.Value
			}
		}
	}
	for of, value := range after {
		rises = append(rises, value-before[of])
	}
	return rises
}

// repairing is the storm without its last roll call, during which the links carry a liar's shelves, or nothing.
func (s *Storm) repairing() record.Span {
	return record.Span{From: s.During.From, To: cmp.Or(s.Healed, s.During.To)}
}

// rise returns by how much all the meters of one kind rose until the last heal.
func (s *Storm) rise(meter record.Meter) (total int64) {
	for _, each := range s.rises(meter, s.repairing()) {
		total += each
	}
	return total
}

// peak returns the highest reading of a meter in the storm.
func (s *Storm) peak(meter record.Meter) (most int64) {
	for _, r := range s.record.Readings {
		if r.Meter == meter && r.At > s.During.From && r.At <= s.During.To {
			most = max(most, r.Value)
		}
	}
	return most
}

// wrongBytes returns the first wrong answer, if there was one.
func (s *Storm) wrongBytes() error {
	var f Finding
	checkTrueBytes(&history{Record: s.record}, &f)
	for _, store := range s.record.Stores {
		if store.OK() && store.Acked != store.CID {
			f.violate(store.Span, "%s was acknowledged as %s", store.CID, store.Acked)
		}
	}
	if len(f.Violations) > 0 {
		return fmt.Errorf("%w: %s", load.ErrWrongBytes, f.Violations[0].Account)
	}
	return nil
}

// confirm checks the keepers' word against the disks: every slot that they call healed
// must lie, intact, on the host that they name. On many machines no disk is inspected.
func (s *Storm) confirm() error {
	if s.End == 0 {
		return nil
	}
	intact := map[string]map[record.FileSlot]bool{}
	for _, disk := range s.record.Inspections {
		intact[disk.Host] = map[record.FileSlot]bool{}
		for _, slot := range disk.Intact {
			intact[disk.Host][slot] = true
		}
	}
	for host, slots := range s.losses.HealedOnto() {
		for _, slot := range slots {
			if !intact[host][slot] {
				return fmt.Errorf("slot %d of %s is said to have healed onto %s, but is not intact on its disk", slot.Index, slot.CID, s.label(host))
			}
		}
	}
	return nil
}

// label returns what people call a host.
func (s *Storm) label(host string) string {
	for _, n := range s.record.Nodes {
		if n.Name == host {
			return cmp.Or(n.Dir, n.Addr, host)
		}
	}
	return host
}

// proofWaits returns the waits from one passed proof of a slot to the next, on the honest
// hosts that stayed, and the longest that was seen, whether or not it ended. It keeps
// its own memory of each slot's last proof, since a keeper's dies with it.
func (s *Storm) proofWaits() (ended *load.Latencies, longest time.Duration) {
	type proof struct {
		host string
		at   record.Time
	}
	ended, last := new(load.Latencies), map[record.FileSlot]proof{}
	slices.SortStableFunc(s.record.Proofs, func(a, b record.Seats) int { return cmp.Compare(a.To, b.To) })
	for _, seats := range s.record.Proofs {
		for i, proved := range seats.Proved[:min(len(seats.Proved), len(seats.Hosts))] {
			slot, host := record.FileSlot{CID: seats.CID, Index: i}, seats.Hosts[i]
			counts := seats.To >= s.Calm && !s.liars[host] && !s.losses.isGone(host)
			switch was, seen := last[slot]; {
			case seen && host != was.host:
				last[slot] = proof{host, seats.To} // The keeper may not have heard yet of the proof that won it the seat.
			case was.at == 0:
				last[slot] = proof{host, proved}
			case proved > was.at:
				if last[slot] = (proof{host, proved}); counts {
					ended.Add(proved.Sub(was.at))
				}
			case counts:
				longest = max(longest, seats.To.Sub(was.at))
			}
		}
	}
	return ended, max(longest, ended.Percentile(100))
}
