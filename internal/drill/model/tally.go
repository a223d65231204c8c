package model

import (
	"math"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// month is what traffic is reckoned by.
const month = 30 * 24 * time.Hour

// Heals is the spread of the times from a shelf's loss until it had a new host.
type Heals struct {
	Shelves, Late int // late is past the deadline
	Longest       time.Duration

	deadline time.Duration
	counts   []int // by bins
}

const binsPerDeadline = 360

func (h *Heals) add(took time.Duration) {
	bin := int((took - 1) * binsPerDeadline / h.deadline)
	for len(h.counts) <= bin {
		h.counts = append(h.counts, 0)
	}
	h.counts[bin]++
	h.Shelves, h.Longest = h.Shelves+1, max(h.Longest, took)
	if took > h.deadline {
		h.Late++
	}
}

// Within returns the time in which a share of the shelves had healed.
func (h *Heals) Within(share float64) time.Duration {
	sum := 0
	for bin, count := range h.counts {
		if sum += count; float64(sum) >= share*float64(h.Shelves) {
			return min(h.Longest, time.Duration(bin+1)*h.deadline/binsPerDeadline)
		}
	}
	return 0
}

// noteMove records that a host has lost a seat, and reports whether the shelf
// was in truth missing.
func (w *world) noteMove(s seat, from *host) (missing bool) {
	r := &w.report
	if at, dropped := from.dropped[s]; dropped {
		r.Dropped.add(w.now - at)
		return true
	}
	switch grace := w.deadline.Grace(); {
	case from.vice != admits:
		r.Forfeited++
	case from.up() && from.lastOutage < grace, !from.up() && w.now-from.downSince < grace:
		r.Robbed++
	case from.up():
		r.Forfeited++
	case w.storm.raging() || w.storm != nil && from.downSince < w.storm.ended:
		r.Storms[len(r.Storms)-1].add(w.now - from.downSince)
	default:
		r.Calm.add(w.now - from.downSince)
	}
	return !from.up()
}

// usage is one volunteer's traffic in bytes, and how long it stayed.
type usage struct {
	sent, received float64
	stay           time.Duration
}

// usage adds proofs, which are reckoned and not carried, to what the link counted.
func (w *world) usage(h *host) usage {
	w.hold(h, 0)
	file := slot.Entry{Code: w.Code, Size: int64(math.Round(float64(w.ShelfSize)*float64(w.Code.N)/w.Code.DiskCost())) / int64(w.Files)}
	proofs := h.slotTime * float64(w.Files) / settings.Network{Deadline: w.deadline}.ProofPeriod().Seconds()
	u := usage{sent: w.links[h.num].sent + proofs*slot.RoutineProofSize(file), received: w.links[h.num].received, stay: w.now - h.joined}
	if h.left {
		u.stay = h.leftAt - h.joined
	}
	return u
}

// measuring reports whether the swarm has aged, and its faults have yet to stop.
func (w *world) measuring() bool { return w.now >= w.aged && w.now < w.end }

// forgetTraffic starts the volunteers' accounts anew, once the swarm has aged.
func (w *world) forgetTraffic() {
	w.report.volunteers = nil
	for _, h := range w.hosts {
		if h != nil {
			w.hold(h, 0)
			h.joined, h.slotTime, w.links[h.num].sent, w.links[h.num].received = w.now, 0, 0, 0
		}
	}
}

func (w *world) day() float64 { return float64(w.now-epoch) / float64(w.deadline.Day()) }

// tally returns the figures so far.
func (w *world) tally() *Report {
	r := w.report
	r.Days, r.Unhealed = w.day(), 0
	for _, count := range w.absent {
		r.Unhealed += int(count)
	}
	r.volunteers = slices.Clone(r.volunteers)
	var held, used []float64
	for _, h := range w.hosts {
		if h != nil {
			r.noteVolunteer(w.usage(h))
			held = append(held, float64(h.held)*float64(w.ShelfSize))
			used = append(used, float64(h.held+h.trash.kept)*float64(w.ShelfSize))
		}
	}
	r.holdings = w.holdings()
	var sent, received []float64
	for _, u := range r.volunteers {
		months := float64(u.stay) / float64(month)
		sent, received = append(sent, u.sent/months), append(received, u.received/months)
	}
	r.Held, r.Sent, r.Received = spreadOf(held), spreadOf(sent), spreadOf(received)
	r.Used = spreadOf(used)
	return &r
}

// Spread sums up one figure in bytes, over hosts.
type Spread struct{ Mean, Median, P99, Most float64 }

func spreadOf(values []float64) Spread {
	n := len(values)
	if n == 0 {
		return Spread{}
	}
	slices.Sort(values)
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	return Spread{Mean: sum / float64(n), Median: values[n/2], P99: values[n*99/100], Most: values[n-1]}
}
