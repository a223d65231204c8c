package dashboard

import (
	"cmp"
	"math"
	"net/http"
	"regexp"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
)

type overviewPage struct {
	api.SwarmOverview
	Warnings  []string
	Verdict   verdict
	Deadline  time.Duration
	Lag       time.Duration // of proofs
	Unproved  time.Duration // the oldest slot's wait for a proof
	StormHeal time.Duration
	Bars      []bar

	Backlog, Oldest, Proofs chart
	ProofsNeeded            float64 // a second, to challenge every slot once a period
}

func (d *dashboard) overview(r *http.Request) (overviewPage, error) {
	o, err := d.swarm.Overview(r.Context())
	if err != nil {
		return overviewPage{}, err
	}
	p := overviewPage{
		SwarmOverview: o, Verdict: judge(o), Deadline: time.Duration(o.Settings.Deadline), Bars: bars(o),
		Lag: inSeconds(o.Report.ProofLag), Unproved: inSeconds(o.Report.OldestUnproved), StormHeal: inSeconds(o.Report.StormHeal),
		ProofsNeeded: float64(o.Slots) / o.Settings.ProofPeriod().Seconds(),
	}
	for _, warning := range o.Report.Warnings {
		p.Warnings = append(p.Warnings, hideAddresses(warning, o.Keepers))
	}
	// By name, so that a region keeps its place as its trouble comes and goes.
	p.Regions = slices.SortedFunc(slices.Values(o.Regions), func(a, b api.Region) int {
		return cmp.Or(len(a.Name)-len(b.Name), cmp.Compare(a.Name, b.Name))
	})

	lost := func(s api.Sample) float64 { return float64(s.Lost) }
	all := func(s api.Sample) float64 { return float64(s.Lost + s.AtRisk) }
	age := func(s api.Sample) float64 { return s.Oldest.Seconds() }
	rate := func(s api.Sample) float64 { return s.ProofRate }
	seconds := func(s float64) string { return span(inSeconds(s)) }
	p.Backlog = plot("Slots to rebuild, over time", o.History, brief, rule{}, trace{"silent", all}, trace{"lost", lost})
	p.Oldest = plot("Age of the oldest loss, over time", o.History, seconds, rule{"deadline", p.Deadline.Seconds()}, trace{"plain", age})
	p.Proofs = plot("Proofs checked a second, over time", o.History, brief, rule{"needed", p.ProofsNeeded}, trace{"plain", rate})
	return p, nil
}

// address matches what a warning may quote of a failed call: an IP address, or a name with a port.
var address = regexp.MustCompile(`(\[[^\]\s]+\]|[\w-]+(\.[\w-]+)+):\d+|\d+(\.\d+){3}`)

// hideAddresses leaves only the keepers', which are public.
func hideAddresses(text string, keepers []api.KeeperReport) string {
	return address.ReplaceAllStringFunc(text, func(addr string) string {
		if slices.ContainsFunc(keepers, func(k api.KeeperReport) bool { return k.Peer.Addr == addr }) {
			return addr
		}
		return "(an address)"
	})
}

func inSeconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// bar is the files that have so many slots to spare, or -1 for too few.
type bar struct {
	Spare       int
	Files       int64
	Tone        tone
	Top, Height percent
}

// bars uses a log scale, on which one file at risk shows beside sixty million that are not.
func bars(o api.SwarmOverview) []bar {
	const tallest = 88 // leaves room for the figure
	counts := append([]int64{o.Unreadable}, o.Spare...)
	most := math.Log1p(float64(max(1, slices.Max(counts))))
	bars := make([]bar, len(counts))
	for i, files := range counts {
		height := percent(tallest * math.Log1p(float64(files)) / most)
		bars[i] = bar{i - 1, files, toneOf(i-1, o.WhenWhole(i-1)), 100 - height, height}
	}
	return bars
}

// share is one standing's part of a strip.
type share struct {
	Standing    api.Standing
	Hosts       int
	Left, Width percent
}

// shares leaves out the standings that no host has.
func shares(hosts api.Headcount) (strip []share) {
	var left percent
	for _, standing := range api.Standings {
		if n := hosts[standing]; n > 0 {
			width := percent(100 * float64(n) / float64(hosts.Total()))
			strip, left = append(strip, share{standing, n, left, width}), left+width
		}
	}
	return strip
}

func answering(hosts api.Headcount) int {
	return hosts[api.Good] + hosts[api.Slow] + hosts[api.Leaving]
}
