package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/config"
)

// B2303. A link to itself stands in for a damaged inode: it can be neither opened nor described.
func TestAKeeperStartsThoughAFileThatItCanMakeAgainIsCorrupt(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"lock", "lock/held", "lock/taken", config.StampName(config.Format), "data/" + config.StampName(config.Format),
		"data/etcd/keeper.pem", "data/etcd/network.pem", "data/index", "data/index/rows",
		"data", "data/etcd", "data/etcd/current", "data/etcd/staged"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			admin, _, log := startWithCorrupt(t, name)
			log.await(t, "keeper listening")
			awaitSession(t, admin)
		})
	}
}

func startWithCorrupt(t *testing.T, name string) (admin string, process *exec.Cmd, log *lockedText) {
	admin = filepath.Join(t.TempDir(), "network")
	want(t, done, "init", "--dir", admin, loopback(freePorts(3)))
	dir := filepath.Join(admin, "keeper-1")
	path := filepath.Join(dir, name)
	check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.RemoveAll(path), os.Symlink(filepath.Base(path), path)))
	process, log = startLogged(t, "keeper", "--dir", dir)
	return admin, process, log
}

// B2306.
func TestAMemberWhoseDataIsDeletedExits(t *testing.T) {
	t.Parallel()
	admin := filepath.Join(t.TempDir(), "network")
	want(t, done, "init", "--dir", admin, loopback(freePorts(3)))
	dir := filepath.Join(admin, "keeper-1")
	process, log := startLogged(t, "keeper", "--dir", dir)
	log.await(t, "keeper listening")
	awaitSession(t, admin)
	check(t, os.RemoveAll(filepath.Join(dir, "data", "etcd")))
	if process.Wait(); process.ProcessState.ExitCode() != failed || !strings.Contains(log.String(), "the folder has gone") {
		t.Errorf("%v\n%s", process.ProcessState, log)
	}
}

func awaitSession(t *testing.T, admin string) {
	t.Helper()
	before(t, time.Now().Add(waitLimit), func() error { return lacksSession(t, admin) })
}

func lacksSession(t *testing.T, admin string) error {
	if got := run(t, "status", "--json", "--config", filepath.Join(admin, "operator.toml")).stdout.String(); !strings.Contains(got, `"keepers":1`) {
		return errors.New("the keeper has no session: " + got)
	}
	return nil
}
