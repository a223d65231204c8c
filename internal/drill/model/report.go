package model

import (
	"fmt"
	"io"
	"time"
)

// Report holds a run's figures. They go by what befell the hosts, never by what
// the keepers believed.
type Report struct {
	Params Params
	Days   float64

	Calm     Heals // of hosts that fell silent outside any storm
	Dropped  Heals // of shelves that were quietly deleted
	Storms   []Storm
	Unhealed int // shelves that are missing now

	// LowestMargin is the fewest shelves beyond k that any group had in reach.
	LowestMargin int

	Liars, LiarsBanned, HonestBanned int
	Spells                           int
	Robbed                           int // good shelves taken from honest hosts inside the grace
	Forfeited                        int // good shelves taken from liars, or from hosts that came back too late
	Refused                          int // orders that found their host busy, or their seat well
	Wasted                           int // rebuilds that were begun and never seated

	// Since the swarm has aged, in shelves:
	LostForGood int     // that hosts held as they left
	Rebuilt     float64 // made of what helpers sent, whether or not they were finished
	Reseated    int     // seated from the trash, with no transfer
	Levelled    int     // likewise, in place of a sound holder

	Held           Spread // now
	Used           Spread // that, and the trash that does not give way yet
	Sent, Received Spread // in 30 days, at the pace of each volunteer that stayed a day or more

	volunteers []usage
	holdings   []float64 // now, in order
}

// Storm holds the heal times of all hosts that fell silent while one raged.
type Storm struct {
	Day   float64
	Hosts int
	Held  Spread // as it began
	Heals
	Before, After time.Duration // admission's forecasts
	Admitted      float64       // how many times the swarm's files keepers would have taken, as it began
}

func newReport(p Params) Report {
	none := Heals{deadline: p.Deadline}
	return Report{Params: p, Calm: none, Dropped: none, LowestMargin: p.Code.N - p.Code.K}
}

func (r *Report) noteBan(honest bool) {
	if honest {
		r.HonestBanned++
	} else {
		r.LiarsBanned++
	}
}

func (r *Report) noteVolunteer(u usage) {
	if u.stay >= r.Params.days(1) {
		r.volunteers = append(r.volunteers, u)
	}
}

// SentForEachLost returns how many shelves were rebuilt for each that departures alone would have needed.
func (r *Report) SentForEachLost() float64 { return r.Rebuilt / float64(r.LostForGood) }

// HealTime returns the longest that any shelf was missing before it was replaced.
func (r *Report) HealTime() time.Duration {
	longest := max(r.Calm.Longest, r.Dropped.Longest)
	for _, s := range r.Storms {
		longest = max(longest, s.Longest)
	}
	return longest
}

// Print writes one figure a line, with the heal time last.
func (r *Report) Print(w io.Writer) {
	p := r.Params
	line := func(name, format string, args ...any) {
		fmt.Fprintf(w, "%-22s %s\n", name+":", fmt.Sprintf(format, args...))
	}
	line("swarm", "%d hosts on %v, %d groups of %v, deadline %v, seed %d, %.2f days", p.Hosts, p.Link, p.Groups, p.Code, p.Deadline, p.Seed, r.Days)
	line("held by a host", "%v", r.Held)
	line("with its day's trash", "%v", r.Used)
	if r.LostForGood > 0 {
		line("shelves sent", "%.2f for each of %d lost for good; %d more were seated with no transfer", r.SentForEachLost(), r.LostForGood, r.Reseated)
	}
	if r.Levelled > 0 {
		line("seats levelled", "%d, which is %.2f of them a day", r.Levelled, float64(r.Levelled)/float64(p.Groups*p.Code.N)/p.Days)
	}
	if len(r.volunteers) > 0 {
		line("sent in a month", "%v", r.Sent)
		line("received in a month", "%v", r.Received)
	}
	line("moves", "%d orders refused, %d rebuilds wasted", r.Refused, r.Wasted)
	line("liars", "%d, of which %d were banned", r.Liars, r.LiarsBanned)
	line("honest hosts banned", "%d, after %d slow spells", r.HonestBanned, r.Spells)
	line("good shelves moved", "%d wrongly; %d from liars or after the grace", r.Robbed, r.Forfeited)
	line("lowest margin", "%d of %d spare shelves", r.LowestMargin, p.Code.N-p.Code.K)
	line("churn", "%v", &r.Calm)
	line("quietly dropped", "%v", &r.Dropped)
	for _, s := range r.Storms {
		line(fmt.Sprintf("storm on day %.1f", s.Day), "%d hosts, %v; forecast %v, and afterwards %v", s.Hosts, &s.Heals, round(s.Before), round(s.After))
		line("  in short", "%.2f%% of the shelves healed in %.2f of the deadline; the median host held %.2f times the mean, and p99 %.2f",
			100*float64(s.Shelves)/float64(p.Groups*p.Code.N), float64(s.Longest)/float64(p.Deadline), s.Held.Median/s.Held.Mean, s.Held.P99/s.Held.Mean)
		line("  at 40,000 hosts", "%.2f PB held, and keepers would admit %.2f", p.atTarget()/1e15, s.Admitted*p.atTarget()/1e15)
	}
	line("still missing", "%d shelves", r.Unhealed)
	line("heal time", "%v, %.2f of the deadline", round(r.HealTime()), float64(r.HealTime())/float64(p.Deadline))
}

func (h *Heals) String() string {
	return fmt.Sprintf("%d shelves: median %v, p99 %v, longest %v, %d late", h.Shelves, round(h.Within(0.5)), round(h.Within(0.99)), round(h.Longest), h.Late)
}

func (s Spread) String() string {
	return fmt.Sprintf("mean %.4g GB, median %.4g, p99 %.4g, most %.4g", s.Mean/1e9, s.Median/1e9, s.P99/1e9, s.Most/1e9)
}

func round(d time.Duration) time.Duration { return d.Round(100 * time.Millisecond) }
