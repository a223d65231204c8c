//go:build unix

package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// B55. The keeper and all hosts go back to a backup, and nobody says so.
func TestAClientThatWasToldYesIsNotToldNeverAfterARollback(t *testing.T) {
	t.Parallel()
	root, port := t.TempDir(), freePorts(8)
	nodes, backup := filepath.Join(root, "nodes"), filepath.Join(root, "backup")
	admin := filepath.Join(nodes, "network")
	want(t, done, "init", "--dir", admin, "--k", "2", "--n", "4", "--deadline", "1m", loopback(port))
	config, err := os.ReadFile(filepath.Join(admin, "operator.toml"))
	check(t, err)
	alice, stranger := operator{t, filepath.Join(root, "alice.toml")}, operator{t, filepath.Join(root, "stranger.toml")}
	check(t, errors.Join(os.WriteFile(alice.config, config, 0o600), os.WriteFile(stranger.config, config, 0o600)))
	// The reader cannot write its marks beside its config. A folder in their place stops even root.
	reader := operator{t, filepath.Join(root, "reader.toml")}
	check(t, errors.Join(os.WriteFile(reader.config, config, 0o600), os.Mkdir(reader.config+".marks", 0o700)))
	startKeeper := func(flags ...string) func() { return start(t, "keeper", filepath.Join(admin, "keeper-1"), flags...) }
	startHosts := func() func() {
		return start(t, "host", filepath.Join(nodes, "hosts"), "--join", filepath.Join(admin, "invitation.txt"), "--listen", loopback(port+3), "--count", "4")
	}
	await := func(o operator, status int, args ...string) {
		t.Helper()
		before(t, time.Now().Add(waitLimit), func() error {
			if got := run(t, append(args, "--config", o.config)...); got.status != status {
				return errors.New(got.String())
			}
			return nil
		})
	}

	stopKeeper, stopHosts := startKeeper(), startHosts()
	alice.awaitStoring(1, 4)
	want(t, done, "end-wait", "--dir", admin, "--timeout", waitLimit.String())
	first := fileTree{"a": "in version 1"}
	await(alice, done, "put", "--name", "n", first.write(t))
	stopKeeper()
	stopHosts()
	if out, err := exec.Command("cp", "-a", nodes, backup).CombinedOutput(); err != nil { // which keeps files sparse, and keys private
		t.Fatalf("%v: %s", err, out)
	}

	stopKeeper, stopHosts = startKeeper(), startHosts()
	await(alice, done, "put", "--name", "n", fileTree{"b": "in version 2"}.write(t))
	file := someFiles(55, 1000)[0]
	alice.put(file)
	want(t, done, "get", file.CID, "--config", reader.config)
	stopKeeper()
	stopHosts()
	check(t, errors.Join(os.RemoveAll(nodes), os.Rename(backup, nodes)))

	stopKeeper, _ = startKeeper(), startHosts()
	await(stranger, notFound, "stat", file.CID) // The keeper is sure again. For a reader that knows nothing, that is the limit.
	want(t, unavailable, "stat", file.CID, "--config", reader.config)
	for _, args := range [][]string{{"stat", file.CID}, {"get", "--timeout", "1s", file.CID}, {"ls", "n"}, {"put", "--timeout", "2s", "--name", "n", fileTree{"c": "refused"}.write(t)}} {
		want(t, unavailable, append(args, "--config", alice.config)...)
	}
	if got := run(t, "status", "--config", alice.config); !strings.Contains(got.stdout.String(), "lacks writes") {
		t.Errorf("status does not say why: %v", got)
	}

	stopKeeper()
	startKeeper("--restored")
	await(alice, done, "name", "resume", "n")
	alice.wantRestored("n", first)
}
