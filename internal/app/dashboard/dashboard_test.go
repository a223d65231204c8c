package dashboard

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// hostile is a label that a host might choose.
const hostile = `"><img src=x onerror=alert(1)><script>alert(2)</script>&x=y`

var (
	someFile = slot.ContentID{7}
	someHost = api.HostReport{ID: identity.ID{0xab}, Addr: "192.0.2.77:7500", Version: api.Version{Protocol: 2, Build: hostile}, Region: hostile, Standing: api.Silent, Shelves: 600}
)

// calm is the chain's network at its full size, with every list as long as it may be.
func calm() api.SwarmOverview {
	o := api.SwarmOverview{
		Slots:    24 * 60e6,
		Report:   api.SwarmReport{Files: 60e6, Bytes: 2e15, Keepers: 32, StormHeal: 1380, ProofLag: 1.5, Storing: true, Complete: true},
		Settings: settings.Network{Code: erasure.Code{K: 8, N: 24}, Deadline: settings.DefaultDeadline},
		Spare:    append(make([]int64, 16), 60e6), Hosts: api.Headcount{api.Good: 40_000}, MoreRegions: 12,
		Regions: []api.Region{{Name: hostile, Hosts: api.Headcount{api.Good: 1}}, {Hosts: api.Headcount{api.Good: 1}}},
	}
	for i := range api.MaxRegions - 2 {
		o.Regions = append(o.Regions, api.Region{Name: fmt.Sprint("region-", i), Hosts: api.Headcount{api.Good: 800, api.Slow: 9, api.Gone: 40}})
	}
	for i := range 32 {
		o.Keepers = append(o.Keepers, api.KeeperReport{Peer: rpc.Peer{Addr: fmt.Sprintf("k%d.example.org:7400", i)}, Member: i < 5, Hosts: 1250})
	}
	for i := range int64(api.MaxSamples) {
		o.Now = api.Sample{UnixMS: 15_000 * i, ProofRate: 1.2e6}
		o.History = append(o.History, o.Now)
	}
	return o
}

// storm is that network, ten minutes after a region dropped.
func storm() api.SwarmOverview {
	o := calm()
	o.Age = 25 * time.Second
	o.Report.BytesOffered, o.Report.BytesUsed, o.Report.BytesFree, o.Report.BytesAdmissible = 12<<50, 7<<50, 4<<50, 300<<40
	o.Report.LimitedBy, o.Report.Standbys = api.LimitLinks, 1200
	copy(o.Spare[9:], []int64{1, 12_000, 250_000, 1_400_000, 5_200_000, 13_400_000, 22_100_000, 17_637_999})
	o.Hosts = api.Headcount{api.Good: 38_000, api.Silent: 1000, api.Gone: 1000}
	for i := range int64(41) {
		s := &o.History[api.MaxSamples-41+i]
		s.Lost, s.AtRisk, s.Oldest, s.Floor = i*900_000, i*900_000, time.Duration(i)*15*time.Second, time.Duration(i)*20*time.Second
		o.Now = *s
	}
	return o
}

// fake is a swarm that says what it is told to.
type fake struct {
	mu       sync.Mutex
	overview api.SwarmOverview
	err      error
	query    api.HostQuery // the last
}

func (f *fake) set(o api.SwarmOverview, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.overview, f.err = o, err
}

func (f *fake) lastQuery() api.HostQuery {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.query
}

func (f *fake) Overview(context.Context) (api.SwarmOverview, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.overview, f.err
}

func (f *fake) Hosts(_ context.Context, q api.HostQuery) (api.HostList, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.query = q
	list := api.HostList{Total: 40_000}
	for range api.HostsAPage {
		list.Hosts = append(list.Hosts, someHost)
	}
	return list, nil
}

func (f *fake) Host(_ context.Context, id identity.ID) (api.HostDetail, error) {
	if id != someHost.ID {
		return api.HostDetail{}, rpc.Errorf(rpc.NotFound, "no such host")
	}
	return api.HostDetail{Host: someHost, Up: 12_500_000, Standbys: 17, Shelves: []api.ShelfReport{{Slots: 60, Bytes: 250 << 20, State: "suspect"}}}, nil
}

func (f *fake) File(_ context.Context, cid slot.ContentID) (api.FileReport, error) {
	report := api.FileReport{CID: cid, Size: 4 << 30, K: 8, N: 24, Slots: []api.SlotReport{{State: "lost"}}}
	for i := 1; i < report.N; i++ {
		report.Slots = append(report.Slots, api.SlotReport{Index: i, Host: someHost.ID, State: "held", LastProof: time.Now().Add(-3 * time.Hour)})
	}
	return report, nil
}

func start(t *testing.T, o api.SwarmOverview) (*fake, *httptest.Server) {
	swarm := &fake{overview: o}
	server := httptest.NewServer(New(swarm))
	t.Cleanup(server.Close)
	return swarm, server
}

func get(t *testing.T, url string, status int) string {
	t.Helper()
	reply, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil || reply.StatusCode != status {
		t.Fatalf("%s: %s, %v\n%s", url, reply.Status, err, body)
	}
	return strings.ReplaceAll(string(body), noBreak, " ")
}

var allPages = []string{"/", Prefix + "hosts", Prefix + "hosts/" + someHost.ID.String(), Prefix + "files/" + someFile.String()}

func TestPages(t *testing.T) {
	_, server := start(t, storm())
	for _, c := range []struct {
		path   string
		status int
		want   string
	}{
		{allPages[0], 200, "72,000,000 slots lost or on silent hosts, with 20 min of the deadline left. The weakest file could lose 9 more slots."},
		{allPages[0], 200, "would heal in</dt><dd>23 min"},
		{allPages[0], 200, "Offered</dt><dd>12 PiB"},
		{allPages[0], 200, "Used</dt><dd>7 PiB"},
		{allPages[0], 200, "Free</dt><dd>4 PiB"},
		{allPages[0], 200, "Would take</dt><dd>300 TiB<small>of files, limited by the hosts' links"},
		{allPages[0], 200, "<b>1,200</b> on standby"},
		{allPages[2], 200, "Standbys</dt><dd>17"},
		{allPages[0], 200, "lag <b>1.5 s"},
		{allPages[0], 200, "These figures are 25 s old"},
		{allPages[1] + "?page=3", 200, "101 to 150"},
		{allPages[2], 200, "100 Mbit/s up"},
		{allPages[3], 200, "23 of its 24 slots are held"},
		{allPages[3], 200, "proved 3 h ago"},
		{Prefix + "find?q=+" + someFile.String(), 200, "This copy is safe"},
		{Prefix + "find?q=" + someHost.ID.String(), 200, "This host is silent"},
		{Prefix + "find?q=%3Cscript%3Ealert(3)", 200, "40,000 hosts starting with"},
		{Prefix + "hosts/" + identity.ID{1}.String(), 404, "No such host."},
		{Prefix + "files/%3Cscript%3Ealert(4)", 400, "That is not an ID"},
	} {
		page := get(t, server.URL+c.path, c.status)
		if !strings.Contains(page, c.want) {
			t.Errorf("%s lacks %q:\n%s", c.path, c.want, page)
		}
		if strings.Contains(page, "<script>alert") || strings.Contains(page, "<img src=x") || strings.Contains(page, "ZgotmplZ") {
			t.Errorf("%s is not escaped as it should be:\n%s", c.path, page)
		}
		if len(page) > 64<<10 {
			t.Errorf("%s takes %d bytes at each refresh", c.path, len(page))
		}
	}
}

func TestTheWorstNewsComesFirst(t *testing.T) {
	o := calm()
	for _, step := range []struct {
		worsen func()
		want   verdict
	}{
		{func() {}, verdict{Tone: safe, Headline: "The history is safe"}},
		{func() { o.Now.AtRisk = 1e6 }, verdict{Tone: safe, Headline: "The history is safe"}},
		{func() { o = storm() }, verdict{Tone: healing, Headline: "The history is safe, and healing"}},
		{func() { o.Report.ComplaintsOverdue = 1 }, verdict{Tone: unknown, Headline: "Some hosts may be failing their readers"}},
		{func() { o.Report.FilesUnprotected = 2 }, verdict{Tone: unknown, Headline: "2 files may be unprotected"}},
		{func() { o.Report.Complete = false }, verdict{Tone: unknown, Headline: "Too soon to say"}},
		{func() { o.Report.OldestUnproved = 8 * 60 }, verdict{Tone: danger, Headline: "Slots are going unproved"}},
		{func() { o.Now.Oldest = 31 * time.Minute }, verdict{Tone: danger, Headline: "Repair is late"}},
		{func() { o.Spare[5] = 1 }, verdict{Tone: danger, Headline: "Some files are close to loss"}},
		{func() { o.Unreadable = 1 }, verdict{Tone: danger, Headline: "1 file cannot be read now"}},
		{func() { o.Report.KeepersFailing, o.Report.Warnings = true, []string{"why"} }, verdict{Tone: danger, Headline: "Repair may have stopped"}},
	} {
		step.worsen()
		if got := judge(o); got.Tone != step.want.Tone || got.Headline != step.want.Headline {
			t.Errorf("got %v, want %v", got, step.want)
		}
	}
}

func TestANewNetworkHasAPage(t *testing.T) {
	_, server := start(t, api.SwarmOverview{Settings: calm().Settings, Report: api.SwarmReport{Complete: true}, History: []api.Sample{{}}})
	if page := get(t, server.URL, 200); !strings.Contains(page, "Nothing is stored yet") || strings.Contains(page, "NaN") {
		t.Error(page)
	}
}

func TestFormats(t *testing.T) {
	for got, want := range map[string]string{
		count(-123456): "-123,456", count(int64(1000)): "1,000", brief(999.7): "1k", brief(17_637_999): "18M", brief(0.25): "0.2",
		size(1536): "1.5 KiB", size(2e15): "1.8 PiB", span(0): "0 s", span(30 * time.Minute): "30 min", span(72 * time.Hour): "3 days",
	} {
		if strings.ReplaceAll(got, noBreak, " ") != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func BenchmarkOverview(b *testing.B) {
	pages := New(&fake{overview: storm()})
	for b.Loop() {
		reply := httptest.NewRecorder()
		pages.ServeHTTP(reply, httptest.NewRequest("GET", "/", nil))
		b.ReportMetric(float64(reply.Body.Len()), "B/page")
	}
}
