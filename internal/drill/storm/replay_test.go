package storm

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/field"
	"github.com/ferrowood/holdfast/internal/identity"
)

// story is a swarm of hosts 0 to 5, each on machine mN, with one group of ten
// files on the first three.
func story(more ...field.Event) []field.Event {
	swarm := &client.SwarmReport{Deadline: 100}
	for i := range 6 {
		swarm.Hosts = append(swarm.Hosts, client.HostReport{ID: identity.ID{byte(i)}, Addr: fmt.Sprintf("m%d:7500", i), Standing: "good"})
	}
	events := append([]field.Event{{At: at(1), Swarm: swarm}, groupOn(2, 0, 1, 2), {At: at(200), Swarm: &client.SwarmReport{Deadline: 100}}}, more...)
	slices.SortStableFunc(events, func(a, b field.Event) int { return a.At.Compare(b.At) })
	return events
}

func hostName(i int) string { return field.Name(identity.ID{byte(i)}) }

func groupOn(when int, hosts ...int) field.Event {
	g := &field.Group{Files: 10, Bytes: 2e6, Sample: "f", K: 2}
	for _, h := range hosts {
		g.Hosts = append(g.Hosts, hostName(h))
	}
	return field.Event{At: at(when), Group: g}
}

func TestJudgingARecord(t *testing.T) {
	const lossOfOne = "10 calm\n20 lost m0 # a remark\n"
	fetch := func(end int, r field.Request) field.Event {
		r.Kind = field.Fetch
		return field.Event{At: at(end), Request: &r}
	}
	unproved := groupOn(50, 3, 1, 2)
	unproved.Group.Unheld = []int{0}
	for name, c := range map[string]struct {
		timeline string
		events   []field.Event
		want     []string // in the figures
		fails    string
	}{
		"a group counts for all its files": {lossOfOne, story(unproved, groupOn(60, 3, 1, 2)), []string{"10 slots, of which 10 healed (1 MB)", "heal time: 40.0 s", "robbed: 0"}, ""},
		"unhealed":                         {lossOfOne, story(unproved), []string{"not healed after: 180.0 s"}, "10 slots had not healed"},
		"robbed":                           {lossOfOne, story(groupOn(60, 3, 4, 2)), []string{"robbed: 1, of 10 slots"}, ""},
		"a liar is not robbed":             {lossOfOne + "20 lies m1:7500", story(groupOn(60, 3, 4, 2)), []string{"robbed: 0"}, ""},
		"fetches after the last heal do not thin out the storm's": {lossOfOne, story(groupOn(60, 3, 1, 2),
			fetch(15, field.Request{Took: time.Second}), fetch(70, field.Request{Took: 20 * time.Second}), fetch(80, field.Request{Took: time.Second, Error: "late"})),
			[]string{"storm: 20000 ms (p50 20000 ms, 1 fetches), 20.00 times calm", "failed fetches: 1"}, ""},
		"wrong bytes": {lossOfOne, story(groupOn(60, 3, 1, 2), fetch(30, field.Request{Error: "x", Wrong: true})), nil, "wrong bytes"},
		"only hosts that stay must be proved": {lossOfOne, story(groupOn(60, 3, 1, 2), field.Event{At: at(100), Proofs: &field.Proofs{
			Ended: map[string][]time.Duration{hostName(1): {60 * time.Second}},
			Open:  map[string]time.Duration{hostName(0): 99 * time.Second, hostName(2): 70 * time.Second},
		}}), []string{"p50 60 s, p99 60 s, longest 70 s"}, ""},
		"an unknown machine": {"10 calm\n20 lost m9", story(), nil, "line 2"},
		"no calm":            {"20 lost m0", story(), nil, "needs a calm"},
	} {
		var out strings.Builder
		err := Judge(&out, c.events, strings.NewReader(c.timeline), 0)
		if (err == nil) != (c.fails == "") || err != nil && !strings.Contains(err.Error(), c.fails) {
			t.Errorf("%s: error %v, want %q", name, err, c.fails)
		}
		for _, want := range c.want {
			if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), want) {
				t.Errorf("%s: no %q in\n%s", name, want, &out)
			}
		}
	}
}
