package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Moving a folder away, and leaving an empty one in its place, is what unmounting does to a path.
func TestANodeWhoseFolderGoesWritesNothingAndExits(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(10)
	admin := filepath.Join(root, "network")
	want(t, done, "init", "--dir", admin, loopback(port))
	invitation := filepath.Join(admin, "invitation.txt")
	for _, node := range []struct {
		started string
		args    []string
	}{
		{"keeper listening", []string{"keeper", "--dir", filepath.Join(admin, "keeper-1")}},
		{"host listening", []string{"host", "--dir", filepath.Join(root, "host"), "--join", invitation, "--listen", loopback(port + 3)}},
		{"host started", []string{"host", "--dir", filepath.Join(root, "hosts"), "--join", invitation, "--listen", loopback(port + 4), "--count", "6"}},
	} {
		dir := node.args[2]
		process, log := startLogged(t, node.args...)
		log.await(t, node.started)
		check(t, errors.Join(os.Mkdir(dir+".away", 0o755), unix.Renameat2(unix.AT_FDCWD, dir, unix.AT_FDCWD, dir+".away", unix.RENAME_EXCHANGE)))
		if process.Wait(); process.ProcessState.ExitCode() != failed || !strings.Contains(log.String(), "the folder has gone") {
			t.Errorf("%s: %v\n%s", dir, process.ProcessState, log)
		}
		if written, _ := filepath.Glob(filepath.Join(dir, "*")); len(written) > 0 {
			t.Errorf("%s now has %v", dir, written)
		}
	}
}

func TestOneOfAFoldersHostsComesBackWithItsDisk(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(5)
	admin, dir := filepath.Join(root, "network"), filepath.Join(root, "hosts")
	want(t, done, "init", "--dir", admin, loopback(port))
	_, log := startLogged(t, "host", "--dir", dir, "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+3), "--count", "2")
	first := config.NthDir(dir, 0)
	awaitStarts := func(n int) {
		before(t, time.Now().Add(waitLimit), func() error {
			if text, _ := os.ReadFile(filepath.Join(first, "log")); strings.Count(string(text), "host listening") != n {
				return errors.New("the host's log is: " + string(text))
			}
			return nil
		})
	}
	awaitStarts(1)
	check(t, os.Rename(first, first+".away"))
	log.await(t, "node exited")
	check(t, os.Rename(first+".away", first)) // This fails if a new folder has been made.
	awaitStarts(2)
}

// B2253.
func TestHostsThatAreStartedApartOfferTheirDisksRoomOnce(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(9)
	admin := filepath.Join(root, "network")
	want(t, done, "init", "--dir", admin, loopback(port))
	startLogged(t, "keeper", "--dir", filepath.Join(admin, "keeper-1"))
	for i := range 6 {
		startLogged(t, "host", "--dir", filepath.Join(root, fmt.Sprint("host-", i)), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+3+i))
	}
	var status api.SwarmReport
	before(t, time.Now().Add(waitLimit), func() error {
		for _, status = range lines[api.SwarmReport](t, run(t, "status", "--json", "--config", filepath.Join(admin, "operator.toml"))) {
			if len(status.Hosts) == 6 && !slices.ContainsFunc(status.Hosts, func(h api.HostReport) bool { return h.Standing != api.Good }) {
				return nil
			}
		}
		return fmt.Errorf("the hosts are %+v", status.Hosts)
	})
	free, err := disk.Dir(root).Free()
	if check(t, err); status.BytesFree > 2*free || status.BytesFree < free/2 {
		t.Errorf("the hosts offer %d bytes of %d", status.BytesFree, free)
	}
}

// startLogged starts a command that is stopped when the test ends, or has waited too long.
func startLogged(t *testing.T, args ...string) (*exec.Cmd, *lockedText) {
	return startProgram(t, holdfast, args...)
}

func startProgram(t *testing.T, program string, args ...string) (*exec.Cmd, *lockedText) {
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	cmd, log := exec.CommandContext(ctx, program, args...), new(lockedText)
	cmd.Stderr, cmd.Cancel = log, func() error { return cmd.Process.Signal(unix.SIGTERM) }
	check(t, cmd.Start())
	t.Cleanup(func() { cancel(); cmd.Wait() })
	return cmd, log
}
