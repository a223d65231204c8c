package overview

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/placement"
	"github.com/ferrowood/holdfast/internal/keeper/seats"
	"github.com/ferrowood/holdfast/internal/keeper/seats/seatstest"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAHoleCountsAgainstItsOwnFileAlone(t *testing.T) {
	rec := &group.Record{Code: erasure.Code{K: 2, N: 5}, Faults: []group.Fault{
		{Index: 2, Kind: group.Holed, Holes: []int64{0, 4096}},
		{Index: 3, Kind: group.Holed, Holes: []int64{0}},
	}}
	var needs []seats.Need
	for i, reason := range []seats.Reason{seats.Lost, seats.AtRisk, seats.Holed, seats.Holed} {
		needs = append(needs, seats.Need{Shelf: group.ShelfID{Index: i}, Reason: reason})
	}
	var o api.SwarmOverview
	countGroup(&o, rec, 10, needs)
	countGroup(&o, &group.Record{Code: rec.Code}, 100, nil)
	if !slices.Equal(o.Spare, []int64{1, 8, 0, 100}) || o.Unreadable != 1 || o.Now.Lost != 13 || o.Now.AtRisk != 10 {
		t.Errorf("got %v to spare, %d unreadable, %+v", o.Spare, o.Unreadable, o.Now)
	}
}

// fullSwarm has 40,000 hosts with as many long labels as they like. The last
// 2,000 share one, and are silent.
func fullSwarm() *view.View {
	v := new(view.View)
	for num := range group.HostNum(40_000) {
		region, standing := fmt.Sprintf("%064d", num%5000), api.Good
		if num >= 38_000 {
			region, standing = "storm", api.Silent
		}
		peer := rpc.Peer{ID: identity.ID{byte(num >> 8), byte(num)}, Addr: fmt.Sprintf("10.0.%d.%d:7500", num>>8, num&255)}
		v.Add(view.Host{
			Host: placement.Host{Num: num + 1, Region: region}, Record: catalog.Host{Peer: peer, Standing: api.Good}, Status: view.Status{Standing: standing},
		})
	}
	return v
}

func TestAnOverviewDoesNotGrowWithTheSwarm(t *testing.T) {
	var o api.SwarmOverview
	var h History
	CountHosts(fullSwarm(), func(h *view.Host) bool { return h.Num <= 100 }, &o)
	for i := range int64(5000) {
		o.History = h.Record(api.Sample{UnixMS: 1e12 + 500*i, Lost: 72e6, AtRisk: 72e6, Oldest: time.Hour, Floor: time.Hour, ProofRate: 1.2e6}, time.Second)
	}
	if o.Hosts.Total() != 39_900 || o.DepartedHosts != 100 || o.Regions[0].Name != "storm" || len(o.Regions)+o.MoreRegions != 5001 {
		t.Errorf("got %v in %d+%d regions, first %q", o.Hosts, len(o.Regions), o.MoreRegions, o.Regions[0].Name)
	}
	if span := o.History[len(o.History)-1].UnixMS - o.History[0].UnixMS; len(o.History) != api.MaxSamples || span < (api.MaxSamples-2)*1000 {
		t.Errorf("the history has %d samples over %d ms", len(o.History), span)
	}
	if size := len(codec.MustMarshal(o)); size > 20<<10 {
		t.Errorf("it takes %d bytes", size)
	}
}

func TestPickHosts(t *testing.T) {
	v, storm := fullSwarm(), "storm"
	for _, c := range []struct {
		query         api.HostQuery
		total, onPage int
		first         string
	}{
		{api.HostQuery{}, 40_000, api.HostsAPage, "10.0.148.112"}, // the first silent one
		{api.HostQuery{Standing: api.Good, Page: 1}, 38_000, api.HostsAPage, "10.0.0.50"},
		{api.HostQuery{Region: &storm, Page: 40}, 2000, 0, ""},
		{api.HostQuery{Prefix: "0102"}, 1, 1, "10.0.1.2"},
		{api.HostQuery{Prefix: "07", Page: 5}, 256, 6, "10.0.7.250"},
		{api.HostQuery{Prefix: "10.0.7."}, 0, 0, ""},
		{api.HostQuery{Page: -1}, 40_000, 0, ""},
	} {
		page, total := PickHosts(v, c.query)
		if total != c.total || len(page) != c.onPage || len(page) > 0 && !strings.HasPrefix(page[0].Record.Peer.Addr, c.first+":") {
			t.Errorf("%+v picked %d, with %d on the page", c.query, total, len(page))
		}
	}
}

func TestTheProofRateOutlivesKeepersComingAndGoing(t *testing.T) {
	var m ProofMeter
	a, b := identity.ID{1}, identity.ID{2}
	for i, step := range []struct {
		totals map[identity.ID]int64
		want   float64
	}{
		{map[identity.ID]int64{a: 5000}, 0},
		{map[identity.ID]int64{a: 5600, b: 1e9}, 10},      // b is first heard of
		{map[identity.ID]int64{a: 6200, b: 1e9 + 60}, 11}, // both work
		{map[identity.ID]int64{a: 6800, b: 3}, 10},        // b has started again
		{map[identity.ID]int64{a: 7400}, 10},              // and died
	} {
		if got := m.Rate(time.Unix(60*int64(i), 0), step.totals, time.Second); got != step.want {
			t.Errorf("step %d: %v a second, want %v", i, got, step.want)
		}
	}
}

// someGroups seats count groups of 60 files on random hosts of the full swarm.
func someGroups(count int) []*group.Record {
	rng, groups := rand.New(rand.NewPCG(1, 1)), make([]*group.Record, count)
	for i := range groups {
		groups[i] = &group.Record{Code: seatstest.Code, Stage: group.Indexed, Contents: group.Contents{Files: 60, Span: 1000}, Seats: make([]group.Seat, 24)}
		for j := range groups[i].Seats {
			groups[i].Seats[j].Host = 1 + group.HostNum(rng.IntN(40_000))
		}
	}
	return groups
}

func sealedContents(rec *group.Record) group.Contents { return rec.Contents }

func TestASilenceThatNobodyConfirmedIsNoCalm(t *testing.T) {
	v, now := fullSwarm(), time.Now()
	for h := range v.All() {
		h.Status = view.Status{Standing: api.Silent, SilentMS: now.Add(-time.Minute).UnixMilli()}
	}
	var o api.SwarmOverview
	backlog := CountFiles(v, now, slices.Values(someGroups(10)), sealedContents, &o)
	if o.Unreadable != 600 || o.Now.AtRisk != 600*24 || o.Now.Oldest.Truncate(time.Second) != time.Minute || backlog != 8*240_000 {
		t.Errorf("got %d unreadable, %+v, %v bytes", o.Unreadable, o.Now, backlog)
	}
}

// The chain's network at its full size: 60 million files.
func BenchmarkCountFiles(b *testing.B) {
	groups, storm, calm := someGroups(1_000_000), fullSwarm(), fullSwarm()
	for h := range calm.All() {
		h.Status.Standing = api.Good
	}
	for name, v := range map[string]*view.View{"calm": calm, "storm": storm} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				CountFiles(v, time.Now(), slices.Values(groups), sealedContents, new(api.SwarmOverview))
			}
		})
	}
}

func BenchmarkCountHosts(b *testing.B) {
	v := fullSwarm()
	for b.Loop() {
		CountHosts(v, func(*view.Host) bool { return false }, new(api.SwarmOverview))
		PickHosts(v, api.HostQuery{})
	}
}
