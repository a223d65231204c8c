package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowood/holdfast/internal/app/volunteer"
	"github.com/ferrowood/holdfast/internal/config"
)

// startThreeHosts runs a folder of hosts in a network whose keeper is down.
func startThreeHosts(t *testing.T, dir string) *lockedText {
	admin, port := filepath.Join(t.TempDir(), "network"), freePorts(6)
	want(t, done, "init", "--dir", admin, loopback(port))
	_, log := startLogged(t, "host", "--dir", dir, "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+3), "--count", "3")
	return log
}

func awaitNthRunning(t *testing.T, dir string, i int) {
	t.Helper()
	before(t, time.Now().Add(waitLimit), func() error {
		if volunteer.Folder(config.NthDir(dir, i)).Running() == nil {
			return errors.New(config.NthDir(dir, i) + " does not run")
		}
		return nil
	})
}

// B2301. A folder in a file's place cannot be opened for writing, even by root.
func TestOneBadDiskStopsNoOtherHostOfACount(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	settings := filepath.Join(config.NthDir(dir, 0), "host.toml")
	check(t, errors.Join(os.MkdirAll(settings, 0o700), os.MkdirAll(filepath.Join(config.NthDir(dir, 1), "log"), 0o700)))
	startThreeHosts(t, dir)
	awaitNthRunning(t, dir, 2)
	awaitNthRunning(t, dir, 1)
	check(t, os.Remove(settings))
	awaitNthRunning(t, dir, 0)
}

// B2302.
func TestAKilledHostOfACountIsStartedAgain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	log := startThreeHosts(t, dir)
	awaitNthRunning(t, dir, 0)
	log.await(t, "host started")
	pid, err := strconv.Atoi(regexp.MustCompile(`pid=(\d+)`).FindStringSubmatch(log.String())[1])
	check(t, err)
	check(t, unix.Kill(pid, unix.SIGKILL))
	log.await(t, "node exited")
	awaitNthRunning(t, dir, 0)
}

// B2302.
func TestStatusAndLeaveGoOnPastADeletedHostOfACount(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	startThreeHosts(t, dir)
	for i := range 3 {
		awaitNthRunning(t, dir, i)
	}
	check(t, os.Rename(config.NthDir(dir, 1), filepath.Join(t.TempDir(), "deleted")))
	if got := run(t, "host", "status", "--json", "--dir", dir); lines[volunteer.Report](t, got)[1].Dir != config.NthDir(dir, 2) {
		t.Errorf("status gave %v", got)
	}
	want(t, failed, "host", "leave", "--no-wait", "--dir", dir)
	if !volunteer.Folder(config.NthDir(dir, 2)).Leaving() {
		t.Error("the last host is not leaving")
	}
}
