package metrics

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/host"
	"github.com/ferrowood/holdfast/internal/keeper"
)

const deploy = "../../../deploy/prometheus/"

// fakeKeeper has a quorum if it has a swarm.
type fakeKeeper struct{ swarm *api.SwarmOverview }

func (k fakeKeeper) Readings(context.Context) keeper.Readings {
	return keeper.Readings{ProofsChecked: 7, Swarm: k.swarm}
}

func (k fakeKeeper) Ready(context.Context) error {
	if k.swarm == nil {
		return errors.New("no quorum")
	}
	return nil
}

var inAStorm = OfKeeper(fakeKeeper{&api.SwarmOverview{
	Settings: settings.Network{Code: erasure.Code{K: 2, N: 5}, Deadline: settings.DefaultDeadline},
	Now:      api.Sample{Lost: 12, Oldest: time.Minute}, Spare: []int64{0, 3, 6, 100},
	Report: api.SwarmReport{BytesOffered: 900, BytesUsed: 300, BytesFree: 500, BytesAdmissible: 70, LimitedBy: api.LimitLinks, Standbys: 4},
	Hosts:  api.Headcount{api.Good: 9, api.Silent: 2}, Keepers: []api.KeeperReport{{Member: true, Down: true}, {}, {}},
}})

// want returns a node's answer, which must have a status and some whole lines.
func want(t *testing.T, n Node, path string, status int, lines ...string) string {
	t.Helper()
	reply := httptest.NewRecorder()
	n.Handler().ServeHTTP(reply, httptest.NewRequest("GET", path, nil))
	if reply.Code != status {
		t.Errorf("%s: %d, want %d", path, reply.Code, status)
	}
	for _, line := range lines {
		if !strings.Contains("\n"+reply.Body.String(), "\n"+line+"\n") {
			t.Errorf("%s lacks %q", path, line)
		}
	}
	return reply.Body.String()
}

func TestAKeeper(t *testing.T) {
	want(t, inAStorm, "/readyz", 200, "ok")
	want(t, inAStorm, "/metrics", 200, `holdfast_ready{role="keeper"} 1`, "holdfast_swarm_least_spare_slots 1", `holdfast_swarm_files_by_spare{spare="3"} 100`,
		"holdfast_swarm_oldest_loss_seconds 60", `holdfast_swarm_hosts{standing="banned"} 0`, "holdfast_swarm_members_down 1")
}

func TestAKeeperReportsCapacityAndTheLimitThatBinds(t *testing.T) {
	want(t, inAStorm, "/metrics", 200, "holdfast_swarm_offered_bytes 900", "holdfast_swarm_used_bytes 300", "holdfast_swarm_free_bytes 500", "holdfast_swarm_admissible_bytes 70",
		`holdfast_swarm_limited_by{limit="links"} 1`, `holdfast_swarm_limited_by{limit="room"} 0`, "holdfast_swarm_shelves_standby 4")
}

func TestAKeeperWithoutAQuorumDoesNotSpeakForTheSwarm(t *testing.T) {
	alone := OfKeeper(fakeKeeper{})
	want(t, alone, "/healthz", 200, "ok")
	want(t, alone, "/readyz", 503, "no quorum")
	if text := want(t, alone, "/metrics", 200, `holdfast_ready{role="keeper"} 0`, "holdfast_keeper_proofs_checked_total 7"); strings.Contains(text, "holdfast_swarm") {
		t.Error(text)
	}
}

type fakeHost struct{ fakeKeeper }

func (fakeHost) Readings() host.Readings {
	return host.Readings{Status: host.Status{PingedAt: time.Unix(99, 0), Up: host.Flow{Limit: 1000}}, Standing: api.Slow, Shelves: 3}
}

func TestAHost(t *testing.T) {
	want(t, OfHost(fakeHost{}), "/metrics", 200, "holdfast_host_shelves 3", `holdfast_host_standing{standing="slow"} 1`, `holdfast_host_standing{standing="good"} 0`,
		`holdfast_host_link_limit_bytes_per_second{direction="up"} 1000`, "holdfast_host_last_ping_timestamp_seconds 99")
}

// busyGateway has answered one fetch, and broken another off.
func busyGateway(t *testing.T) Node {
	counts := NewGateway()
	server := httptest.NewServer(counts.Count("fetch", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The gateway ends idle transfers by deadlines, which counting must not hide.
		if err := http.NewResponseController(w).SetWriteDeadline(time.Time{}); err != nil {
			t.Error(err)
		}
		if r.URL.Path == "/break" {
			panic(http.ErrAbortHandler)
		}
		http.NotFound(w, r)
	})))
	defer server.Close()
	for _, path := range []string{"/break", "/"} {
		if reply, err := http.Get(server.URL + path); err == nil {
			io.Copy(io.Discard, reply.Body)
			reply.Body.Close()
		}
	}
	return counts.Node(func(context.Context) error { return nil })
}

func TestAGateway(t *testing.T) {
	want(t, busyGateway(t), "/metrics", 200, `holdfast_gateway_requests_total{code="404",route="fetch"} 1`,
		`holdfast_gateway_broken_total{route="fetch"} 1`, `holdfast_gateway_requests_running{route="fetch"} 0`)
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// A rule about a metric that does not exist is accepted, and never fires.
func TestEveryAlertNamesWhatExists(t *testing.T) {
	scrape, runbook := want(t, inAStorm, "/metrics", 200), read(t, "../../../docs/runbook.md")
	sections := map[string]string{}
	for _, section := range strings.Split(runbook, "\n## ") {
		title, _, _ := strings.Cut(section, "\n")
		sections[strings.ToLower(strings.ReplaceAll(title, " ", "-"))] = section
	}
	rules := strings.Split(read(t, deploy+"alerts.yml"), "- alert: ")[1:]
	if len(rules) == 0 {
		t.Fatal("there are no rules")
	}
	for _, rule := range rules {
		name, _, _ := strings.Cut(rule, "\n")
		series := regexp.MustCompile(`\w+_\w+(\{.*?\})?`).FindAllString(regexp.MustCompile(`expr: .*`).FindString(rule), -1)
		if len(series) == 0 {
			t.Errorf("%s names no metric", name)
		}
		for _, s := range series {
			if !strings.Contains(scrape, "\n"+s+" ") && !strings.Contains(scrape, "\n"+s+"{") {
				t.Errorf("%s names %s, which no keeper reports", name, s)
			}
		}
		if link := regexp.MustCompile(`runbook.md#(.*)`).FindStringSubmatch(rule); link == nil || !strings.Contains(sections[link[1]], name) {
			t.Errorf("%s does not lead to a part of the runbook that mentions it", name)
		}
	}
}

func TestPromtoolAcceptsItAll(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		skip.Because(t, "this test needs promtool, which comes with Prometheus: install it, or run .ci/run")
	}
	promtool := func(input string, args ...string) {
		cmd := exec.CommandContext(t.Context(), "promtool", args...)
		cmd.Stdin = strings.NewReader(input)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, out)
		}
	}
	promtool("", "check", "config", deploy+"prometheus.yml") // and its rules
	promtool("", "test", "rules", deploy+"alerts_test.yml")
	for _, node := range []Node{inAStorm, OfHost(fakeHost{}), busyGateway(t)} {
		promtool(want(t, node, "/metrics", 200), "check", "metrics")
	}
}

func TestTheWeakestFileIsComparedWithItsOwnCode(t *testing.T) {
	// Some files are whole with two slots to spare, as new ones would be. One of an earlier code has three left of ten.
	node := OfKeeper(fakeKeeper{&api.SwarmOverview{
		Settings: settings.Network{Code: erasure.Code{K: 2, N: 4}, Deadline: settings.DefaultDeadline},
		Spare:    []int64{0, 0, 50, 1}, FullSpare: []int{0, 0, 2, 10},
	}})
	want(t, node, "/metrics", 200, "holdfast_swarm_least_spare_slots 3", "holdfast_swarm_full_spare_slots 10")
}
