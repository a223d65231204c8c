package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// A limit on the size of files makes every write fail, as a full disk would. Nothing supervises this keeper.
// It must not become the later program that has been installed meanwhile (B5003).
func TestAMemberIsBackInTheQuorumOnceItsDiskHasRoomAgain(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(7)
	admin := filepath.Join(root, "network")
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "30s", loopback(port))
	program, upgrade := installHoldfast(t)
	log, keeper := new(lockedText), exec.CommandContext(t.Context(), program, "keeper", "--dir", filepath.Join(admin, "keeper-1"))
	keeper.Stderr = log
	check(t, keeper.Start())
	t.Cleanup(func() {
		if keeper.Wait(); t.Failed() {
			t.Log(log)
		}
	})
	start(t, "host", filepath.Join(root, "hosts"), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+3), "--count", "4")
	alice, files := operator{t, filepath.Join(admin, "operator.toml")}, someFiles(25, 1000, 1000)
	alice.awaitStoring(1, 4)
	alice.put(files[0])
	upgrade()

	var usual unix.Rlimit
	check(t, unix.Prlimit(keeper.Process.Pid, unix.RLIMIT_FSIZE, nil, &usual))
	check(t, unix.Prlimit(keeper.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Max: usual.Max}, nil))
	log.await(t, "etcd cannot go on")
	log.await(t, "cannot write to the index's disk")
	check(t, unix.Prlimit(keeper.Process.Pid, unix.RLIMIT_FSIZE, &usual, nil))

	log.await(t, "starting again")
	alice.awaitStoring(1, 4)
	alice.put(files[1])
	alice.get(files...)
	wantRunAs(t, keeper.Process.Pid, keeper.Args...)
}

// lockedText is a process's log, which may be read while it is written.
type lockedText struct {
	mu   sync.Mutex
	text strings.Builder
}

func (l *lockedText) Write(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.Write(p)
}

func (l *lockedText) String() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.text.String()
}

func (l *lockedText) await(t *testing.T, words string) {
	t.Helper()
	before(t, time.Now().Add(waitLimit), func() error {
		if !strings.Contains(l.String(), words) {
			return errors.New("the log lacks " + words)
		}
		return nil
	})
}

func TestAHostThatCannotSaveItsFlagsStartsWithThem(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(4)
	admin, dir := filepath.Join(root, "network"), filepath.Join(root, "host")
	want(t, done, "init", "--dir", admin, loopback(port))
	stop := start(t, "host", dir, "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+3), "--space", "2GB")
	awaitSavedSpace(t, dir, 2e9)
	stop()
	lowerSpaceWhileWritesFail(t, dir, "host listening")
}

// The next start writes the folder's settings over those of its hosts, so it is not enough that they save their own.
func TestAFolderOfHostsSavesItsFlagsOnceItCan(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(4)
	admin, dir := filepath.Join(root, "network"), filepath.Join(root, "hosts")
	want(t, done, "init", "--dir", admin, loopback(port))
	stop := start(t, "host", dir, "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+3), "--count", "1")
	before(t, time.Now().Add(waitLimit), func() error {
		_, err := config.LoadKey(config.NthDir(dir, 0))
		return err
	})
	stop()
	lowerSpaceWhileWritesFail(t, dir, "host started")
}

func awaitSavedSpace(t *testing.T, dir string, space unit.Size) {
	t.Helper()
	before(t, time.Now().Add(waitLimit), func() error {
		if saved, err := config.LoadHost(dir); err != nil || saved.Space != space {
			return fmt.Errorf("the saved limit is %v (%v)", saved.Space, err)
		}
		return nil
	})
}

// lowerSpaceWhileWritesFail wants the command to log that it has started, and to save the new limit once it can write again.
func lowerSpaceWhileWritesFail(t *testing.T, dir, started string) {
	t.Helper()
	log, host := new(lockedText), exec.CommandContext(t.Context(), "sh", "-c", `ulimit -S -f 0 && exec "$@"`, "sh", holdfast, "host", "--dir", dir, "--space", "1GB")
	host.Stderr = log
	host.Cancel = func() error { return host.Process.Signal(unix.SIGTERM) } // so that it waits for its own hosts
	check(t, host.Start())
	t.Cleanup(func() {
		if host.Wait(); t.Failed() {
			t.Log(log)
		}
	})
	log.await(t, "cannot save the flags")
	log.await(t, started)

	var usual unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &usual))
	check(t, unix.Prlimit(host.Process.Pid, unix.RLIMIT_FSIZE, &usual, nil))
	awaitSavedSpace(t, dir, 1e9)
}

// installHoldfast copies the program, and returns what replaces the copy as a package's upgrade would, with one that only fails.
func installHoldfast(t *testing.T) (path string, upgrade func()) {
	path = filepath.Join(t.TempDir(), "holdfast")
	// A child copies it, or another test's fork could have it open for writing when it is run.
	check(t, exec.Command("cp", holdfast, path).Run())
	return path, func() {
		check(t, errors.Join(os.WriteFile(path+".new", []byte("#!/bin/sh\nexit 99\n"), 0o755), os.Rename(path+".new", path)))
	}
}

// wantRunAs checks the name and the first arguments by which ps shows a process.
func wantRunAs(t *testing.T, pid int, argv ...string) {
	t.Helper()
	name, err := os.ReadFile(fmt.Sprint("/proc/", pid, "/comm"))
	check(t, err)
	line, err := os.ReadFile(fmt.Sprint("/proc/", pid, "/cmdline"))
	if check(t, err); string(name) != "holdfast\n" || !strings.HasPrefix(string(line), strings.Join(argv, "\x00")) {
		t.Errorf("the process is %q, run as %q", name, line)
	}
}

// B5003.
func TestAHostOfACountComesBackAsTheProgramThatWasStarted(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(5)
	admin, dir := filepath.Join(root, "network"), filepath.Join(root, "hosts")
	want(t, done, "init", "--dir", admin, loopback(port))
	program, upgrade := installHoldfast(t)
	_, log := startProgram(t, program, "host", "--dir", dir, "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+3), "--count", "1")
	awaitStart := func(n int) (pid int) {
		before(t, time.Now().Add(waitLimit), func() error {
			pids := regexp.MustCompile(`host started.* pid=(\d+)`).FindAllStringSubmatch(log.String(), -1)
			if text, _ := os.ReadFile(filepath.Join(config.NthDir(dir, 0), "log")); strings.Count(string(text), "host listening") != n || len(pids) != n {
				return errors.New("the log is: " + log.String())
			}
			pid, _ = strconv.Atoi(pids[n-1][1])
			return nil
		})
		return pid
	}
	first := awaitStart(1)
	upgrade()
	check(t, unix.Kill(first, unix.SIGKILL))
	wantRunAs(t, awaitStart(2), program, "host", "--dir", config.NthDir(dir, 0))
	if strings.Contains(log.String(), "/proc/") {
		t.Errorf("the log has paths that mean nothing to its reader: %s", log)
	}
}
