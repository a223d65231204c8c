//go:build unix

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

func TestTheKeepersGuide(t *testing.T) {
	t.Parallel()
	needTools(t, "curl")
	port := freePorts(21)
	output := guide{path: "docs/keepers.md", swap: []string{
		"init --dir", "init --k 2 --n 4 --deadline 30s --dir",
		"k1.example.org", loopback(port), "k2.example.org", loopback(port + 3), "k3.example.org", loopback(port + 6), "k4.example.org", loopback(port + 9),
		"localhost:9740", loopback(port + 12), ":9740", loopback(port + 12), "127.0.0.1:8080", loopback(port + 13), ":7500", loopback(port + 14),
		":9742", loopback(port + 19), ":9743", loopback(port + 20),
	}}.run(t)
	if !strings.Contains(output, `"level":"INFO","msg":"keeper listening"`) {
		t.Error("--log json wrote no JSON")
	}
}

func TestTheRunbook(t *testing.T) {
	t.Parallel()
	needTools(t, "curl")
	d := startDev(t, swarm.Options{Hosts: 6, K: 2, N: 4, Keepers: 3, Deadline: 30 * time.Second})
	file := someFiles(20, 100<<10)[0]
	d.put(file)
	env := []string{"HOLDFAST_CONFIG=" + d.Config, "cid=" + file.CID, "dashboard=" + d.Dashboard, fmt.Sprint("region=", d.holders(file)[0].FirstPID)}
	for i, keeper := range d.Keepers() {
		env = append(env, fmt.Sprintf("keeper%d=%d", i+1, keeper.FirstPID))
	}
	dir, metrics := filepath.Join(d.Dir, "network"), loopback(freePorts(1))
	guide{path: "docs/runbook.md", dir: dir, env: env, swap: []string{"localhost:9740", metrics, ":9740", metrics, "--dir network", "--dir ."}}.run(t)

	fetched, err := os.Open(filepath.Join(dir, "block.dat"))
	check(t, err)
	defer fetched.Close()
	check(t, file.Check(fetched))
}

// awaitPage waits until a page answers with a status, and has every text.
func awaitPage(t *testing.T, url string, status int, texts ...string) {
	t.Helper()
	before(t, time.Now().Add(waitLimit), func() error {
		reply, err := http.Get(url)
		if err != nil {
			return err
		}
		defer reply.Body.Close()
		page, err := io.ReadAll(reply.Body)
		for _, text := range texts {
			if reply.StatusCode != status || !strings.Contains(string(page), text) {
				return fmt.Errorf("%s: want %d and %q, got %s\n%s", url, status, text, reply.Status, page)
			}
		}
		return err
	})
}

func TestTheDashboardFollowsALoss(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Keepers: 3, Deadline: time.Minute})
	file := someFiles(21, 100<<10)[0]
	d.put(file)
	holders, pages := d.holders(file), d.Dashboard+"/dashboard/"
	awaitPage(t, d.Dashboard, 200, "<h1>The history is safe</h1>", "could lose any 2")
	awaitPage(t, pages+"find?q="+file.CID, 200, "4 of its 4 slots are held", holders[3].ID)
	for _, host := range holders { // Each has its own keeper, which alone knows of its proofs.
		awaitPage(t, pages+"hosts/"+host.ID, 200, "in good standing", host.ID, host.Region, `key held`)
	}
	awaitPage(t, pages+"files/"+someFiles(22, 1)[0].CID, 404, "never stored")

	d.kill(holders[0])
	awaitPage(t, d.Dashboard, 200, "safe, and healing", "could lose 1 more slot.")
	awaitPage(t, pages+"hosts?region="+holders[0].Region, 200, "1 host in", holders[0].ID)
	d.kill(holders[1:]...)
	awaitPage(t, d.Dashboard, 200, "1 file cannot be read now")
	d.kill(d.Keepers()[1:]...)
	awaitPage(t, d.Dashboard, 200, "Repair may have stopped", "has no session", "the last that it knew")
	d.kill(d.Keepers()[0])
	awaitPage(t, d.Dashboard, 503, "No keeper can say")
}

func TestOneMemberBecomesThree(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(13)
	admin := filepath.Join(root, "network")
	folder := func(i int) string { return filepath.Join(admin, fmt.Sprint("keeper-", i)) }
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "30s", loopback(port))
	stop := start(t, "keeper", folder(1))
	start(t, "host", filepath.Join(root, "hosts"), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+9), "--count", "4")
	alice := operator{t, lines[struct{ Config string }](t, want(t, done, "operator", "add", "--json", "--dir", admin, "--quota", "1MiB", "alice"))[0].Config}
	files := someFiles(23, 600<<10, 600<<10)
	alice.awaitStoring(1, 4)
	alice.put(files[0])

	want(t, usage, "keeper", "members", "--dir", admin, "3")
	want(t, done, "keeper", "add", "--dir", admin, loopback(port+3))
	want(t, done, "keeper", "add", "--dir", admin, loopback(port+6))
	want(t, done, "keeper", "members", "--dir", admin, "3")
	stop()
	stop = start(t, "keeper", folder(1))
	start(t, "keeper", folder(2))
	start(t, "keeper", folder(3))
	alice.awaitStoring(3, 4)
	// The shelves know nothing of quotas, so this catalog is the old one, carried over.
	alice.tryPut(denied, files[1:])

	stop()
	reader := operator{t, filepath.Join(admin, "reader.toml")}
	reader.awaitStoring(2, 4)
	reader.get(files[0])
}

func TestEveryRoleSaysWhetherItIsReady(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(15)
	admin, hosts := filepath.Join(root, "network"), filepath.Join(root, "hosts")
	keeper, lastHost, gateway, files := "http://"+loopback(port+7), "http://"+loopback(port+11), "http://"+loopback(port+12), "http://"+loopback(port+13)
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "30s", loopback(port))
	start(t, "host", hosts, "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+3), "--count", "4", "--metrics", loopback(port+8), "--log", "json")
	alice := operator{t, filepath.Join(admin, "operator.toml")}
	serving := exec.CommandContext(t.Context(), holdfast, "gateway", "--config", alice.config, "--listen", loopback(port+13), "--metrics", loopback(port+12), "--dashboard=false")
	check(t, serving.Start())
	t.Cleanup(func() { serving.Wait() })
	for _, node := range []string{lastHost, gateway} {
		awaitPage(t, node+"/healthz", 200, "ok")
		awaitPage(t, node+"/readyz", 503, "keeper")
	}

	stop := start(t, "keeper", filepath.Join(admin, "keeper-1"), "--metrics", loopback(port+7))
	alice.awaitStoring(1, 4)
	file := someFiles(24, 1000)[0]
	alice.put(file)
	awaitPage(t, files+"/ipfs/"+file.CID, 200, "")
	awaitPage(t, files, 404, "")
	awaitPage(t, keeper+"/metrics", 200, `holdfast_ready{role="keeper"} 1`, `holdfast_swarm_files_by_spare{spare="2"} 1`)
	awaitPage(t, lastHost+"/metrics", 200, `holdfast_ready{role="host"} 1`, `holdfast_host_standing{standing="good"} 1`, "holdfast_host_shelves 1")
	awaitPage(t, gateway+"/metrics", 200, `holdfast_ready{role="gateway"} 1`, `holdfast_gateway_requests_total{code="200",route="fetch"} 1`)

	stop()
	awaitPage(t, lastHost+"/readyz", 503, "keeper")
	awaitPage(t, gateway+"/readyz", 503, "keeper")
	log, err := os.ReadFile(filepath.Join(hosts, "host-4", "log"))
	check(t, err)
	for line := range bytes.Lines(log) {
		if !json.Valid(line) {
			t.Errorf("a host logged %q", line)
		}
	}
}

// A member keeps its session through the others' etcd. Whoever stops the next member must know that it has no vote.
func TestAMemberWithNoVoteIsNotReadyAndIsWarnedOf(t *testing.T) {
	t.Parallel()
	admin, port := t.TempDir(), freePorts(13)
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "30s", loopback(port), loopback(port+3), loopback(port+6))
	folder := func(i int) string { return filepath.Join(admin, fmt.Sprint("keeper-", i)) }
	page := func(i int, path string) string { return "http://" + loopback(port+8+i) + path }
	right, err := config.LoadKeeper(folder(3))
	check(t, err)
	wrong := right
	wrong.Members = slices.Clone(right.Members)
	wrong.Members[0].PeerAddr = loopback(port + 12)
	check(t, wrong.Save(folder(3)))
	var stopLast func()
	for i := 1; i <= 3; i++ {
		stopLast = start(t, "keeper", folder(i), "--metrics", loopback(port+8+i))
	}

	awaitPage(t, page(3, "/metrics"), 200, "holdfast_swarm_keepers 3", `holdfast_ready{role="keeper"} 0`)
	awaitPage(t, page(3, "/readyz"), 503, "no vote")
	awaitPage(t, page(1, "/metrics"), 200, "holdfast_swarm_keepers 3", "holdfast_swarm_members_down 1", `holdfast_ready{role="keeper"} 1`)
	before(t, time.Now().Add(waitLimit), func() error {
		if got := fmt.Sprint(run(t, "status", "--config", filepath.Join(admin, "reader.toml"))); !strings.Contains(got, loopback(port+6)+" has had no vote") {
			return fmt.Errorf("no warning of the vote: %s", got)
		}
		return nil
	})

	stopLast()
	check(t, right.Save(folder(3)))
	start(t, "keeper", folder(3), "--metrics", loopback(port+11))
	awaitPage(t, page(3, "/readyz"), 200, "ok")
	awaitPage(t, page(1, "/metrics"), 200, "holdfast_swarm_members_down 0", "holdfast_swarm_keepers_absent 0")
}
