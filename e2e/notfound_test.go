//go:build unix

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestOnlyANetworksFirstCatalogSaysNotFound(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(8)
	admin, keeper := filepath.Join(root, "network"), filepath.Join(root, "keeper")
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "1m", loopback(port))
	check(t, os.CopyFS(keeper, os.DirFS(filepath.Join(admin, "keeper-1"))))
	reader, unknown := filepath.Join(admin, "reader.toml"), someFiles(40, 1)[0].CID
	startHosts := func(name string, port int) (stop func()) {
		return start(t, "host", filepath.Join(root, name), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port), "--count", "2")
	}
	endWait := []string{"end-wait", "--dir", admin, "--timeout", waitLimit.String()}
	awaitStat := func(status int, text string) {
		t.Helper()
		before(t, time.Now().Add(waitLimit), func() error {
			if got := run(t, "stat", "--json", "--config", reader, unknown); got.status != status || !strings.Contains(got.stdout.String(), text) {
				return fmt.Errorf("want exit %d and %s: %v", status, text, got)
			}
			return nil
		})
	}

	stopKeeper, stopHosts := start(t, "keeper", keeper), startHosts("old", port+3)
	awaitStat(unavailable, "cannot be sure yet")
	if got := want(t, unavailable, "stat", "--config", reader, unknown); strings.Contains(got.stderr.String(), "cannot be sure yet") && strings.Contains(got.stderr.String(), "connection") {
		t.Errorf("B2220: a keeper answered, and the connection is blamed: %v", got)
	}
	want(t, done, endWait...)
	awaitStat(notFound, `"code":"not_found"`)

	// The keeper is put back from the folder that init made, and meets only new hosts. Only the admin's folder knows better.
	stopKeeper()
	stopHosts()
	start(t, "keeper", filepath.Join(admin, "keeper-1"))
	startHosts("new", port+5)
	if got := want(t, usage, endWait...); !strings.Contains(got.stderr.String(), "--yes") {
		t.Error(got)
	}
	want(t, done, append(endWait, "--yes")...)
	const cause = `"cause":"catalog_lost"`
	awaitStat(unavailable, cause)

	list := filepath.Join(root, "list")
	check(t, os.WriteFile(list, []byte(unknown+"  a\n"+someFiles(41, 2)[0].CID+"  b\n"), 0o644))
	got := want(t, unavailable, "get", "--json", "--config", reader, "--timeout", "1h", "--list", list, "--into", filepath.Join(root, "out"))
	if !strings.Contains(got.stdout.String(), cause) || strings.Contains(got.stderr.String(), "Run the same command") {
		t.Error(got)
	}
	gateway := exec.CommandContext(t.Context(), holdfast, "gateway", "--config", reader, "--listen", loopback(port+7))
	check(t, gateway.Start())
	t.Cleanup(func() { gateway.Wait() })
	awaitPage(t, "http://"+loopback(port+7)+"/ipfs/"+unknown, 503, cause)
}

// Its second start finds an empty catalog, which must not pass for a lost one.
func TestAMemberThatRestartsBeforeItsFirstQuorumHasLostNothing(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(12)
	admin := filepath.Join(root, "network")
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "1m", loopback(port), loopback(port+3), loopback(port+6))
	members := []string{"keeper-1", "keeper-2", "keeper-3"}
	for _, member := range members {
		stop := start(t, "keeper", filepath.Join(admin, member), "--metrics", loopback(port+9))
		awaitPage(t, "http://"+loopback(port+9)+"/healthz", 200, "ok")
		stop()
	}
	for _, member := range members {
		start(t, "keeper", filepath.Join(admin, member))
	}
	start(t, "host", filepath.Join(root, "hosts"), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+10), "--count", "2")
	got := want(t, done, "end-wait", "--json", "--dir", admin, "--timeout", waitLimit.String())
	if !lines[struct{ Founded bool }](t, got)[0].Founded {
		t.Error(got)
	}
}
