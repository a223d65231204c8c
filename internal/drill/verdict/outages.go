package verdict

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Outages follows the hosts' standings while hosts go away and come back, and judges the run. It is safe for concurrent use.
type Outages struct {
	title    string
	deadline settings.Deadline
	k        int
	oldest   float64 // the most deadlines for which a loss may last

	mu        sync.Mutex
	hosts     map[string]*outageHost
	run, hour outageFigures
	hours     int
	traffic   outageTraffic
}

// outageHost is what is known of one host.
type outageHost struct {
	awayAt, backAt record.Time // of its latest outage; backAt is zero while that lasts
	departed       bool
	starvesAt      record.Time
	foundAt        record.Time // when a starver was first seen to be gone or banned
	uncovered      bool        // it is away or a starver, and still has seats
	coveredIn      time.Duration
	last           api.HostReport
	dismissed      bool // at any time
	banned         bool
}

// outageFigures are those of an hour, or of a whole run.
type outageFigures struct {
	outages, polls, storing int
	resting                 int // polls at which a keeper had given up its work
	givenUp                 int // times that an honest host went from good to gone, though it had been back for a deadline
	mostLost                int64
	oldestLoss              time.Duration // as status has it
	slowestCover            time.Duration // from an outage until the host had no seat, or was back
}

type outageTraffic struct {
	stores, refused, fetches, failed, wrong int
	fewestSlots                             int
}

// NewOutages returns the tally of a run whose files need k slots, and whose losses may last so many deadlines.
func NewOutages(title string, d settings.Deadline, k int, oldest float64) *Outages {
	return &Outages{title: title, deadline: d, k: k, oldest: oldest, hosts: map[string]*outageHost{}}
}

// with runs f on a host, under the lock.
func (o *Outages) with(name string, f func(*outageHost)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.hosts[name] == nil {
		o.hosts[name] = new(outageHost)
	}
	f(o.hosts[name])
}

func (o *Outages) count(f func(*outageFigures)) { f(&o.run); f(&o.hour) }

// Away records the start of an outage.
func (o *Outages) Away(host string, forGood bool, at record.Time) {
	o.with(host, func(h *outageHost) {
		h.awayAt, h.backAt, h.departed, h.uncovered = at, 0, forGood, true
		o.count(func(f *outageFigures) { f.outages++ })
	})
}

// Back records the end of an outage.
func (o *Outages) Back(host string, at record.Time) {
	o.with(host, func(h *outageHost) { h.backAt, h.uncovered = at, false })
}

// Starves records that a host fails its readers from now on.
func (o *Outages) Starves(host string, at record.Time) {
	o.with(host, func(h *outageHost) { h.starvesAt, h.uncovered = at, true })
}

// Departed reports whether a host has left for good.
func (o *Outages) Departed(host string) (departed bool) {
	o.with(host, func(h *outageHost) { departed = h.departed })
	return departed
}

// Observe takes in a status that was asked for at some time.
func (o *Outages) Observe(status api.SwarmReport, at record.Time) {
	for _, report := range status.Hosts {
		o.with(record.Name(report.ID[:]), func(h *outageHost) { o.observeHost(h, report, at) })
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.count(func(f *outageFigures) {
		f.polls++
		f.mostLost = max(f.mostLost, status.SlotsLost)
		f.oldestLoss = max(f.oldestLoss, time.Duration(status.OldestLoss*float64(time.Second)))
		if status.Storing {
			f.storing++
		}
		if status.KeepersResting > 0 {
			f.resting++
		}
	})
}

func (o *Outages) observeHost(h *outageHost, now api.HostReport, at record.Time) {
	retired := func(r api.HostReport) bool { return r.Standing == api.Gone || r.Standing == api.Banned }
	if since := max(h.awayAt, h.starvesAt); h.uncovered && at > since {
		if h.coveredIn, h.uncovered = time.Duration(at-since), now.Shelves > 0; h.starvesAt == 0 {
			o.count(func(f *outageFigures) { f.slowestCover = max(f.slowestCover, h.coveredIn) })
		}
	}
	if h.starvesAt != 0 {
		if h.foundAt == 0 && retired(now) {
			h.foundAt = at
		}
	} else {
		h.dismissed, h.banned = h.dismissed || now.Dismissed, h.banned || now.Standing == api.Banned || now.BanWaits
		settled := h.awayAt == 0 || h.backAt != 0 && time.Duration(at-h.backAt) > time.Duration(o.deadline)
		if settled && retired(now) && !retired(h.last) {
			o.count(func(f *outageFigures) { f.givenUp++ })
		}
	}
	h.last = now
}

func (o *Outages) deadlines(d time.Duration) float64 { return float64(d) / float64(o.deadline) }

// punished counts the honest hosts that have been dismissed, and banned.
func (o *Outages) punished() (dismissed, banned int) {
	for _, h := range o.hosts {
		if h.dismissed {
			dismissed++
		}
		if h.banned {
			banned++
		}
	}
	return dismissed, banned
}

// EndHour returns a line on the time since it was last called.
func (o *Outages) EndHour() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	f := o.hour
	o.hour, o.hours = outageFigures{}, o.hours+1
	dismissed, _ := o.punished()
	return fmt.Sprintf("hour %d: %d outages, up to %d slots lost, oldest loss %.2f, storing %d%%, a keeper resting %d%%, %d running hosts given up, %d dismissed so far",
		o.hours, f.outages, f.mostLost, o.deadlines(f.oldestLoss), 100*f.storing/max(f.polls, 1), 100*f.resting/max(f.polls, 1), f.givenUp, dismissed)
}

// Judge takes in the run's record and the files that it must have kept, and returns what the swarm did wrong.
func (o *Outages) Judge(r *record.Record, files []string) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.traffic = trafficIn(r, files)
	var errs []error
	fault := func(is bool, format string, args ...any) {
		if is {
			errs = append(errs, fmt.Errorf(format, args...))
		}
	}
	dismissed, banned := o.punished()
	oldest := o.deadlines(max(o.run.oldestLoss, o.run.slowestCover))
	fault(o.run.polls == 0, "the keepers never gave a status")
	fault(dismissed+banned > 0, "%d honest hosts were dismissed, and %d banned", dismissed, banned)
	fault(oldest > o.oldest, "a loss grew %.2f deadlines old", oldest)
	fault(o.traffic.failed+o.traffic.wrong > 0, "%d fetches failed, and %d had wrong bytes", o.traffic.failed, o.traffic.wrong)
	fault(o.traffic.fewestSlots < o.k, "a file has only %d slots left", o.traffic.fewestSlots)
	for _, h := range o.hosts {
		fault(h.starvesAt != 0 && (h.foundAt == 0 || h.uncovered || h.last.Standing == api.Good), "the host that starves its readers is %s, with %d seats", h.last.Standing, h.last.Shelves)
	}
	return errors.Join(errs...)
}

func trafficIn(r *record.Record, files []string) (t outageTraffic) {
	for _, s := range r.Stores {
		if t.stores++; s.Acked == "" {
			t.refused++
		}
	}
	for _, f := range r.Fetches {
		if t.fetches++; f.Got != f.Want {
			t.wrong++
		} else if f.Code != "" {
			t.failed++
		}
	}
	slots := map[string]map[int]bool{}
	for _, cid := range files {
		slots[cid] = map[int]bool{}
	}
	for _, disk := range r.Inspections {
		for _, s := range disk.Intact {
			if slots[s.CID] != nil {
				slots[s.CID][s.Index] = true
			}
		}
	}
	t.fewestSlots = len(slices.MinFunc(slices.Collect(maps.Values(slots)), func(a, b map[int]bool) int { return len(a) - len(b) }))
	return t
}

// Print writes the figures for people. [Outages.Judge] must have been called.
func (o *Outages) Print(w io.Writer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	f, t := o.run, o.traffic
	dismissed, banned := o.punished()
	row := func(what, format string, args ...any) {
		fmt.Fprintf(w, "%-28s %s\n", what, fmt.Sprintf(format, args...))
	}
	fmt.Fprintf(w, "%s: %d outages\n", o.title, f.outages)
	row("honest hosts", "%d dismissed, %d banned; %d times one was given up while it ran", dismissed, banned, f.givenUp)
	row("oldest loss, by status", "%.2f deadlines; at most %d slots were lost at once", o.deadlines(f.oldestLoss), f.mostLost)
	row("slowest cover of an outage", "%.2f deadlines", o.deadlines(f.slowestCover))
	for _, h := range o.hosts {
		if h.foundAt != 0 {
			row("starver", "given up after %.2f deadlines, and without seats after %.2f; at the end %s, with %d (dismissed: %v)",
				o.deadlines(time.Duration(h.foundAt-h.starvesAt)), o.deadlines(h.coveredIn), h.last.Standing, h.last.Shelves, h.last.Dismissed)
		}
	}
	row("a keeper was resting", "%.1f%% of the time", 100*float64(f.resting)/float64(max(f.polls, 1)))
	row("stores", "%d of %d acknowledged", t.stores-t.refused, t.stores)
	row("fetches", "%d of %d failed, %d wrong", t.failed, t.fetches, t.wrong)
	row("fewest slots of a file", "%d, on all disks at the end", t.fewestSlots)
}
