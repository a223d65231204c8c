//go:build unix

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// B2071. It was a race that showed in 15 networks of 16.
func TestOneFolderFromBeforeAChangeOfMembersLosesNoCatalog(t *testing.T) {
	t.Parallel()
	for range 4 {
		if oldFolderLosesCatalog(t) {
			t.Fatal("the catalog counts as lost, though two of its three members were sound")
		}
	}
}

// oldFolderLosesCatalog makes three members of one, and puts the first one's whole folder back from before that.
func oldFolderLosesCatalog(t *testing.T) bool {
	root, port := t.TempDir(), freePorts(13)
	admin, old := filepath.Join(root, "network"), filepath.Join(root, "old")
	folder := func(i int) string { return filepath.Join(admin, fmt.Sprint("keeper-", i)) }
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "2m", "--members", "1", loopback(port), loopback(port+3), loopback(port+6))
	stop1 := start(t, "keeper", folder(1))
	defer start(t, "host", filepath.Join(root, "hosts"), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+9), "--count", "4")()
	want(t, done, "operator", "add", "--dir", admin, "--quota", "1MiB", "alice")
	alice, files := operator{t, filepath.Join(admin, "alice.toml")}, someFiles(27, 1000, 2000)
	isLost := func() bool {
		return strings.Contains(run(t, "status", "--json", "--config", alice.config).stdout.String(), `"catalog_lost":true`)
	}
	alice.awaitStoring(1, 4)
	alice.put(files[0])
	stop1()
	check(t, os.CopyFS(old, os.DirFS(folder(1))))

	stop1 = start(t, "keeper", folder(1))
	alice.awaitStoring(1, 4)
	want(t, done, "keeper", "members", "--dir", admin, "3")
	stop2, stop3 := start(t, "keeper", folder(2)), start(t, "keeper", folder(3))
	alice.awaitStoring(3, 4)
	alice.tryPut(done, files[1:], "--timeout", waitLimit.String())
	if isLost() {
		t.Fatal("the catalog counts as lost before the folder is put back")
	}
	stop1()
	stop2()
	stop3()

	defer start(t, "keeper", old)()
	before(t, time.Now().Add(waitLimit), func() error {
		if log, _ := os.ReadFile(filepath.Join(old, "log")); !strings.Contains(string(log), "the members have changed") {
			return errors.New("the first keeper has not heard of the new members")
		}
		return nil
	})
	defer start(t, "keeper", folder(2))()
	defer start(t, "keeper", folder(3))()
	alice.awaitStoring(3, 4)
	alice.get(files...)
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if isLost() {
			return true
		}
	}
	return false
}
