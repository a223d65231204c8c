//go:build unix

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// B1401 and B2300. All that is left of the keepers and the admin's folder is a copy from before a change of members and of code.
func TestAnOldFolderRecoversFilesOfALaterCodeOnceTheDeadMembersAreRemoved(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(13)
	admin, old := filepath.Join(root, "network"), filepath.Join(root, "old")
	startKeeper := func(dir string, i int, flags ...string) (stop func()) {
		return start(t, "keeper", filepath.Join(dir, fmt.Sprint("keeper-", i)), flags...)
	}
	await := func(status int, args ...string) {
		t.Helper()
		before(t, time.Now().Add(waitLimit), func() error {
			if o := run(t, args...); o.status != status {
				return errors.New(o.String())
			}
			return nil
		})
	}
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "1m", loopback(port))
	check(t, os.CopyFS(old, os.DirFS(admin)))
	stops := []func(){startKeeper(admin, 1)}
	start(t, "host", filepath.Join(root, "hosts"), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+9), "--count", "4")
	alice, others := operator{t, filepath.Join(old, "operator.toml")}, []string{loopback(port + 3), loopback(port + 6)}
	alice.awaitStoring(1, 4)
	for i, addr := range others {
		want(t, done, "keeper", "add", "--dir", admin, addr)
		stops = append(stops, startKeeper(admin, i+2))
	}
	want(t, done, "keeper", "members", "--dir", admin, "3")
	alice.awaitStoring(3, 4)
	await(done, "code", "--dir", admin, "rs")
	files, verify := someFiles(61, 300_000, 300_000, 300_000, 300_000, 300_000, 300_000), []string{"verify", "--config", alice.config}
	for i, f := range files { // One at a time, so that the later keepers take some.
		alice.tryPut(done, files[i:i+1], "--timeout", waitLimit.String())
		verify = append(verify, f.CID)
	}
	for _, stop := range stops {
		stop()
	}

	startKeeper(old, 1, "--restored")
	await(usage, "keeper", "announce", "--dir", old, "--timeout", "1s")
	for _, addr := range others {
		before(t, time.Now().Add(waitLimit), func() error { // No keeper can confirm these yet, and one that is restarting is not overruled.
			run(t, "keeper", "announce", "--overrule", "--dir", old, "--timeout", "1s")
			if o := run(t, "keeper", "remove", "--dir", old, "--timeout", "1s", addr); !bytes.Contains(o.stdout.Bytes(), []byte("Removed")) {
				return errors.New(o.String())
			}
			return nil
		})
	}
	await(done, "keeper", "announce", "--dir", old)
	await(done, verify...)
	alice.get(files...)
}

// B2432.
func TestAnOldFolderBuildsOnTheNewestSetThoughAllItsKeepersAreGone(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(13)
	admin, old := filepath.Join(root, "network"), filepath.Join(root, "old")
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "1m", loopback(port))
	stopFirst := start(t, "keeper", filepath.Join(admin, "keeper-1"))
	start(t, "host", filepath.Join(root, "hosts"), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+9), "--count", "4")
	alice := operator{t, filepath.Join(admin, "operator.toml")}
	alice.awaitStoring(1, 4)
	want(t, done, "end-wait", "--dir", admin, "--timeout", waitLimit.String()) // The folder now knows some hosts.
	stopFirst()
	check(t, os.CopyFS(old, os.DirFS(admin)))
	stopFirst = start(t, "keeper", filepath.Join(admin, "keeper-1"))
	alice.awaitStoring(1, 4)
	for i := 1; i < 3; i++ {
		want(t, done, "keeper", "add", "--dir", admin, loopback(port+3*i))
		start(t, "keeper", filepath.Join(admin, fmt.Sprint("keeper-", i+1)))
	}
	want(t, done, "keeper", "members", "--dir", admin, "3")
	alice.awaitStoring(3, 4)
	stopFirst()
	eventually := func(args ...string) {
		t.Helper()
		before(t, time.Now().Add(waitLimit), func() error { // The first member may have been the leader.
			if o := run(t, args...); o.status != done {
				return errors.New(o.String())
			}
			return nil
		})
	}
	eventually("operator", "quota", "--dir", old, "operator", "1GB")
	if o := want(t, done, "keeper", "announce", "--overrule", "--dir", old, "--timeout", waitLimit.String()); bytes.Count(o.stdout.Bytes(), []byte("member ")) != 3 {
		t.Fatalf("it has not kept the members that run: %v", o)
	}
	eventually("code", "--dir", old, "rs")
	files := someFiles(62, 1000)
	alice.tryPut(done, files, "--timeout", waitLimit.String())
	alice.get(files...)
}
