package e2e

import (
	"errors"
	"os"
	"os/exec"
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
func startThreeHosts(t *testing.T, dir string) (*exec.Cmd, *lockedText) {
	admin, port := filepath.Join(t.TempDir(), "network"), freePorts(6)
	want(t, done, "init", "--dir", admin, loopback(port))
	return startLogged(t, "host", "--dir", dir, "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+3), "--count", "3")
}

// startHostsThatCanLeave runs a folder of six hosts, and their keeper.
func startHostsThatCanLeave(t *testing.T, dir string) *exec.Cmd {
	admin, port := filepath.Join(t.TempDir(), "network"), freePorts(9)
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "30s", loopback(port))
	start(t, "keeper", filepath.Join(admin, "keeper-1"))
	parent, _ := startLogged(t, "host", "--dir", dir, "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+3), "--count", "6")
	operator{t, filepath.Join(admin, "reader.toml")}.awaitStoring(1, 6)
	want(t, done, "end-wait", "--dir", admin, "--timeout", waitLimit.String()) // No host is safe to leave before that.
	for i := range 3 {
		awaitNthRunning(t, dir, i)
	}
	return parent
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
	_, log := startThreeHosts(t, dir)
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

// B2302.
func TestTheHostsOfACountAreStartedAgainThoughAllWereKilled(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, log := startThreeHosts(t, dir)
	for i := range 3 {
		awaitNthRunning(t, dir, i)
	}
	log.await(t, config.NthDir(dir, 2))
	for _, match := range regexp.MustCompile(`pid=(\d+)`).FindAllStringSubmatch(log.String(), -1) {
		pid, err := strconv.Atoi(match[1])
		check(t, err)
		check(t, unix.Kill(pid, unix.SIGKILL))
	}
	log.await(t, "node exited")
	for i := range 3 {
		awaitNthRunning(t, dir, i)
	}
}

// B2308.
func TestAHostThatLeftACountIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	parent := startHostsThatCanLeave(t, dir)
	left, stayed := config.NthDir(dir, 0), config.NthDir(dir, 1)
	want(t, done, "host", "leave", "--timeout", waitLimit.String(), "--dir", left)
	want(t, done, "host", "leave", "--no-wait", "--dir", stayed)
	want(t, done, "host", "leave", "--cancel", "--dir", stayed)
	check(t, errors.Join(parent.Process.Signal(unix.SIGTERM), parent.Wait(), os.RemoveAll(left), os.RemoveAll(stayed)))
	startLogged(t, "host", "--dir", dir)
	awaitNthRunning(t, dir, 1)
	awaitNthRunning(t, dir, 2)
	if _, err := os.Stat(left); err == nil {
		t.Fatal("the host that left has a new folder")
	}
	want(t, done, "host", "leave", "--no-wait", "--dir", dir)
}

// B2308
func TestAHostThatHasYetToLeaveACountIsMissed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	parent, _ := startThreeHosts(t, dir)
	for i := range 3 {
		awaitNthRunning(t, dir, i)
	}
	leaving := config.NthDir(dir, 0)
	want(t, done, "host", "leave", "--no-wait", "--dir", leaving)
	check(t, errors.Join(parent.Process.Signal(unix.SIGTERM), parent.Wait(), os.RemoveAll(leaving)))
	want(t, failed, "host", "leave", "--no-wait", "--dir", dir) // Its disk may only be unmounted.
}

// The host becomes safe to switch off, but its owner runs no command that would say so.
func TestAHostThatLeftACountUnwatchedIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	parent, left := startHostsThatCanLeave(t, dir), config.NthDir(dir, 0)
	want(t, done, "host", "leave", "--no-wait", "--dir", left)
	before(t, time.Now().Add(waitLimit), func() error {
		report, err := volunteer.Folder(left).Report(t.Context())
		if err == nil && !report.Safe {
			return errors.New(report.Progress())
		}
		return err
	})
	check(t, errors.Join(parent.Process.Signal(unix.SIGTERM), parent.Wait(), os.RemoveAll(left)))
	startLogged(t, "host", "--dir", dir)
	awaitNthRunning(t, dir, 2)
	if _, err := os.Stat(left); err == nil {
		t.Error("a host that left with --no-wait has a new folder")
	}
}
