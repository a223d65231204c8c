package storm

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/field"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/unit"
)

// replay is a storm that was played in the field, put together from its records.
type replay struct {
	Report
	timeline
	events []field.Event
	hosts  map[string]client.HostReport // as last reported
	last   client.SwarmReport

	begin, end time.Time // of the storm
}

// Judge prints the figures of a storm that was played in the field, on hosts with
// the given link if they had one. As with [Run], a bad figure is no error.
func Judge(w io.Writer, events []field.Event, faults io.Reader, link unit.Rate) (err error) {
	r := &replay{events: events, hosts: map[string]client.HostReport{}}
	for _, e := range events {
		if e.Swarm != nil {
			r.last = *e.Swarm
			for _, h := range e.Swarm.Hosts {
				r.hosts[field.Name(h.ID)] = h
			}
		}
	}
	if r.timeline, err = readTimeline(faults, slices.Collect(maps.Values(r.hosts))); err != nil {
		return err
	}
	r.Params.Hosts, r.Params.Link, r.Params.Deadline = len(r.hosts), link, time.Duration(r.last.Deadline*float64(time.Second))
	r.followSlots()
	wrong := r.followTraffic()
	r.print(w)
	switch {
	case r.Lost == 0:
		return errors.Join(wrong, errors.New("the hosts that left held nothing"))
	case r.Unhealed > 0:
		return errors.Join(wrong, fmt.Errorf("%d slots had not healed when the record ends", r.Unhealed))
	}
	return wrong
}

// followSlots runs the groups' changes and the losses through a ledger. The storm
// ends with the last heal, or else with the watcher's record.
func (r *replay) followSlots() {
	l, losses := newLedger(r.Params.Deadline), r.losses
	r.begin = losses[0].at
	var watched time.Time
	for _, e := range r.events {
		for ; len(losses) > 0 && !losses[0].at.After(e.At); losses = losses[1:] {
			if r.Left++; r.Left == 1 {
				r.Held = l.total()
			}
			l.depart(losses[0].host, losses[0].at)
		}
		if g := e.Group; g != nil {
			heals := len(l.heals)
			l.observeGroup(e.At, reportOf(g), g.Files)
			if len(l.heals) > heals {
				r.end = e.At
			}
		}
		if e.Group != nil || e.Swarm != nil {
			watched = e.At
		}
	}
	if r.Healing = l.healing(watched); r.Unhealed > 0 {
		r.end = watched
	}
	r.RobbedHosts, r.RobbedSlots = l.robbed(slices.Collect(maps.Keys(r.liars))...)
	for id, h := range r.hosts {
		if h.Standing == "banned" && !r.liars[id] {
			r.Banned++
		}
	}
}

// reportOf makes one large file of a group.
func reportOf(g *field.Group) swarm.FileReport {
	report := swarm.FileReport{CID: g.Sample, Size: g.Bytes, K: g.K, N: len(g.Hosts)}
	for i, host := range g.Hosts {
		s := swarm.SlotReport{Index: i, Host: host}
		if !slices.Contains(g.Unheld, i) {
			s.State = "held"
		}
		report.Slots = append(report.Slots, s)
	}
	return report
}

func (r *replay) followTraffic() (wrongBytes error) {
	var all, during traffic
	for _, e := range r.events {
		if e.Request == nil {
			continue
		}
		req := request{start: e.At.Add(-e.Request.Took), end: e.At}
		if e.Request.Wrong {
			req.err = fmt.Errorf("%w: %s", load.ErrWrongBytes, e.Request.Error)
		} else if e.Request.Error != "" {
			req.err = errors.New(e.Request.Error)
		}
		all.add(e.Request.Kind, req)
		if req.start.Before(r.end) { // Nobody told the operators that it was over.
			during.add(e.Request.Kind, req)
		}
	}
	r.Calm, r.Storm = during.service(r.calm, r.begin, false), during.service(r.begin, r.end, true)
	r.Calm.Restore, r.Storm.Restore = r.slowestRestore(r.calm, r.begin), r.slowestRestore(r.begin, r.end)
	r.FailedFetches = all.failedFetches()
	return all.wrongBytes()
}

func (t *traffic) add(kind string, r request) {
	switch kind {
	case field.Fetch:
		t.fetches = append(t.fetches, r)
	case field.Store:
		t.stores = append(t.stores, r)
	case field.Restore:
		t.restores = append(t.restores, r)
	}
}

func (r *replay) slowestRestore(from, to time.Time) float64 {
	before, after := map[uint64]int64{}, map[uint64]int64{}
	for _, e := range r.events {
		if e.Restore != nil && !e.At.After(to) {
			if after[e.Restore.Operator] = e.Restore.Bytes; !e.At.After(from) {
				before[e.Restore.Operator] = e.Restore.Bytes
			}
		}
	}
	least := math.Inf(1)
	for operator, bytes := range after {
		least = min(least, float64(bytes-before[operator]))
	}
	if r.Params.Link > 0 {
		r.Params.Restores = len(after)
	}
	return least / float64(r.Params.Link.In(to.Sub(from)))
}

// challenges sums up the waits between proofs, on the honest hosts that stayed.
// A wait that never ended counts with as much of it as was seen.
func (r *replay) challenges() string {
	var waits load.Latencies
	var longest time.Duration
	var lag float64
	counts := func(host string) bool { return !r.liars[host] && !r.isLost(host) }
	for _, e := range r.events {
		if e.Swarm != nil && e.At.After(r.calm) {
			lag = max(lag, e.Swarm.ProofLag)
		}
		if e.Proofs == nil || e.At.Before(r.calm) {
			continue
		}
		for host, ended := range e.Proofs.Ended {
			for _, wait := range ended {
				if counts(host) {
					waits.Add(wait)
				}
			}
		}
		for host, wait := range e.Proofs.Open {
			if counts(host) {
				longest = max(longest, wait)
			}
		}
	}
	return fmt.Sprintf("p50 %.0f s, p99 %.0f s, longest %.0f s (%d waits); keepers own to a lag of %.0f s", waits.Percentile(50).Seconds(),
		waits.Percentile(99).Seconds(), max(longest, waits.Percentile(100)).Seconds(), waits.Len(), lag)
}

func (r *replay) print(w io.Writer) {
	for _, phase := range []struct {
		name     string
		from, to time.Time
	}{{"before the calm", time.Time{}, r.calm}, {"calm", r.calm, r.begin}, {"storm", r.begin, r.end}} {
		fmt.Fprintf(w, "%s:\n", phase.name)
		field.PrintUsage(w, r.events, phase.from, phase.to)
	}
	p, line := r.Params, lineTo(w)
	line("swarm", "%d hosts, %d files in %d groups, deadline %v", p.Hosts, r.last.Files, r.last.Groups, p.Deadline)
	if p.Link > 0 {
		r.printWeight(line)
	}
	r.printLoss(line, r.losses[len(r.losses)-1].at.Sub(r.begin))
	line("at the end", "%d keepers count %d slots lost, %d holes", r.last.Keepers, r.last.SlotsLost, r.last.Holes)
	r.printService(line)
	if len(r.liars) > 0 {
		standings := map[string]int{}
		for id := range r.liars {
			standings[string(r.hosts[id].Standing)]++
		}
		line("liars' standing", "%v", standings)
	}
	r.printHarm(line)
	line("between proofs", "%s", r.challenges())
	r.printHealing(line)
}
