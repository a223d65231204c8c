package e2e

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// A limit on the size of files makes every write fail, as a full disk would. Nothing supervises this keeper.
func TestAMemberIsBackInTheQuorumOnceItsDiskHasRoomAgain(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(7)
	admin := filepath.Join(root, "network")
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "30s", loopback(port))
	log, keeper := new(lockedText), exec.CommandContext(t.Context(), holdfast, "keeper", "--dir", filepath.Join(admin, "keeper-1"))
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
