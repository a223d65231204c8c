//go:build unix

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestThreeMembersBecomeTheOneThatWasAway(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(13)
	admin := filepath.Join(root, "network")
	keeper := func(i int) func() { return start(t, "keeper", filepath.Join(admin, fmt.Sprint("keeper-", i))) }
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "30s", loopback(port), loopback(port+3), loopback(port+6))
	stop1, stop2, stop3 := keeper(1), keeper(2), keeper(3)
	start(t, "host", filepath.Join(root, "hosts"), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+9), "--count", "4")
	want(t, done, "operator", "add", "--dir", admin, "--quota", "1MiB", "alice")
	alice, files := operator{t, filepath.Join(admin, "alice.toml")}, someFiles(24, 600<<10, 600<<10)
	alice.awaitStoring(3, 4)
	stop1()
	alice.awaitStoring(2, 4)
	alice.put(files[0])

	if got := want(t, unavailable, "keeper", "members", "--dir", admin, "1"); !strings.Contains(got.stderr.String(), "no answer from "+loopback(port)) {
		t.Fatal(got)
	}
	want(t, done, "keeper", "members", "--dir", admin, "--offline", "1")
	stop2()
	run(t, "keeper", "remove", "--dir", admin, "--timeout", "1s", "keeper-2") // With no quorum, it may not be confirmed.
	if got := want(t, unavailable, "keeper", "remove", "--dir", admin, "keeper-3"); !strings.Contains(got.stderr.String(), "only copy") {
		t.Fatal(got)
	}
	stop3()
	keeper(1)
	before(t, time.Now().Add(waitLimit), func() error {
		if got := fmt.Sprint(run(t, "status", "--config", filepath.Join(admin, "reader.toml"))); !strings.Contains(got, "last writes may be with "+loopback(port+6)) {
			return fmt.Errorf("status does not say who is awaited: %s", got)
		}
		return nil
	})
	keeper(3)
	alice.awaitStoring(2, 4)
	alice.tryPut(denied, files[1:]) // The shelves know nothing of quotas, so the catalog has been carried over.
}

func TestANeedlessRestoreIsRefused(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(8)
	admin := filepath.Join(root, "network")
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "30s", loopback(port), loopback(port+3))
	start(t, "keeper", filepath.Join(admin, "keeper-1"))
	start(t, "host", filepath.Join(root, "hosts"), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+4), "--count", "4")
	reader := operator{t, filepath.Join(admin, "reader.toml")}
	reader.awaitStoring(1, 4)
	want(t, done, "end-wait", "--dir", admin, "--timeout", waitLimit.String())

	want(t, usage, "keeper", "--dir", filepath.Join(admin, "keeper-2"), "--restored")
	start(t, "keeper", filepath.Join(admin, "keeper-2"))
	reader.awaitStoring(2, 4)
	before(t, time.Now().Add(waitLimit), func() error {
		if got := run(t, "stat", "--json", "--config", reader.config, someFiles(25, 10)[0].CID); !strings.Contains(got.stdout.String(), `"code":"not_found"`) {
			return fmt.Errorf("an unknown file gives %v", got)
		}
		return nil
	})
}

// B1669. The keepers run from copies of their folders, which nobody touches again.
func TestMembersChangeWithNoStepOnTheirMachines(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(17)
	admin := filepath.Join(root, "network")
	handOut := func(name string) string {
		check(t, os.CopyFS(filepath.Join(root, name), os.DirFS(filepath.Join(admin, name))))
		return filepath.Join(root, name)
	}
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "30s", "--members", "1", loopback(port), loopback(port+3), loopback(port+6), loopback(port+9))
	folders := []string{handOut("keeper-1"), handOut("keeper-2"), handOut("keeper-3"), handOut("keeper-4")}
	stop1 := start(t, "keeper", folders[0])
	start(t, "keeper", folders[3])
	start(t, "host", filepath.Join(root, "hosts"), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+12), "--count", "4")
	want(t, done, "operator", "add", "--dir", admin, "--quota", "1MiB", "alice")
	alice, files := operator{t, filepath.Join(admin, "alice.toml")}, someFiles(26, 600<<10, 1000, 2000, 600<<10)
	alice.awaitStoring(2, 4)
	alice.put(files[0])

	want(t, done, "keeper", "members", "--dir", admin, "3") // while the new members are down
	start(t, "keeper", folders[1])
	start(t, "keeper", folders[2])
	alice.awaitStoring(4, 4)

	stop1() // B1986: its settings still say that it is the only member.
	check(t, os.RemoveAll(filepath.Join(folders[0], "data")))
	check(t, os.Remove(filepath.Join(folders[0], "log")))
	stop1 = start(t, "keeper", folders[0], "--metrics", loopback(port+16))
	awaitPage(t, "http://"+loopback(port+16)+"/metrics", 200, `holdfast_ready{role="keeper"} 1`, `holdfast_swarm_files_by_spare{spare="2"} 1`)
	log, err := os.ReadFile(filepath.Join(folders[0], "log"))
	if check(t, err); strings.Contains(string(log), "members=1") {
		t.Fatal("the first keeper has founded a second catalog")
	}

	want(t, done, "keeper", "remove", "--dir", admin, "keeper-2") // which goes on running
	alice.put(files[1])
	alice.awaitStoring(3, 4)
	stop1()
	alice.awaitStoring(2, 4) // The fourth keeper votes.
	alice.put(files[2])
	alice.tryPut(denied, files[3:]) // The shelves know nothing of quotas, so the catalog has been carried over.
}
