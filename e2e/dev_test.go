package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/skip"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

func TestDevResumesItsSwarmWithNewFlags(t *testing.T) {
	t.Parallel()
	old, f := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Regions: 2, Link: 80e6}), load.NewFile(10, 100<<10)
	check(t, load.NewGateway(old.Gateway).Store(t.Context(), f))
	check(t, old.Close())

	d := startDev(t, swarm.Options{Dir: old.Dir, Hosts: 5, Keepers: 2, Link: 40e6})
	check(t, load.NewGateway(old.Gateway).Fetch(t.Context(), f))
	for _, was := range old.Nodes {
		if is := d.Node(was.ID); is == nil || is.Addr != was.Addr || is.Region != was.Region {
			t.Errorf("%+v became %+v", was, is)
		}
	}
	if len(d.Hosts()) != 5 || len(d.Keepers()) != 2 || len(d.Regions()) != 2 || !slices.Contains(d.Hosts()[0].Argv, "40mbit") {
		t.Errorf("%d hosts like %q, in %d regions, and %d keepers", len(d.Hosts()), d.Hosts()[0].Argv, len(d.Regions()), len(d.Keepers()))
	}
}

// B811: dev waited for ever for a full swarm to take stores.
func TestDevResumesASwarmThatIsFull(t *testing.T) {
	t.Parallel()
	old, f := startDev(t, swarm.Options{Hosts: 5, K: 2, N: 4, Deadline: time.Minute}), load.NewFile(12, 32<<20)
	check(t, load.NewGateway(old.Gateway).Store(t.Context(), f))
	check(t, old.Close())

	d := startDev(t, swarm.Options{Dir: old.Dir, Link: 200e3})
	if got := want(t, done, "status", "--json", "--config", d.Config); !strings.Contains(got.stdout.String(), `"full":true`) {
		t.Error(got)
	}
}

func TestEveryNodeComesBackFromItsArgv(t *testing.T) {
	t.Parallel()
	d, files := startDev(t, swarm.Options{Hosts: 4, K: 2, N: 4, Deadline: time.Minute}), someFiles(11, 100<<10, 1000)
	d.put(files[0])
	d.kill(d.Nodes...)
	for _, node := range d.Nodes {
		check(t, node.Restart())
		check(t, node.AwaitListening(t.Context()))
	}
	d.put(files[1])
	for _, f := range files {
		check(t, load.NewGateway(d.Gateway).Fetch(t.Context(), f))
	}
}

func TestAFolderHasOneProcessWhateverBecomesOfItsData(t *testing.T) {
	t.Parallel()
	d := startDev(t, swarm.Options{Hosts: 1})
	host := d.Hosts()[0]
	check(t, os.Rename(host.DataDir(), filepath.Join(t.TempDir(), "data"))) // in one step, as the host is writing there
	for _, args := range [][]string{
		{"host", "--dir", host.Dir, "--listen", "127.0.0.1:0"},
		{"keeper", "--dir", d.Keepers()[0].Dir, "--listen", "127.0.0.1:0"},
		{"dev", "--dir", d.Dir},
	} {
		if got := want(t, failed, args...); !strings.Contains(got.stderr.String(), "another holdfast process") {
			t.Error(got)
		}
	}
	_, err := os.Stat(filepath.Join(d.Dir, "swarm.json"))
	check(t, err)
}

func TestNodesEndWithDev(t *testing.T) {
	if runtime.GOOS != "linux" {
		skip.Because(t, "only Linux ends the children of a killed process")
	}
	t.Parallel()
	for _, signal := range []os.Signal{os.Interrupt, os.Kill} {
		dir := t.TempDir()
		cmd := exec.CommandContext(t.Context(), holdfast, "dev", "--dir", dir, "--hosts", "2")
		check(t, cmd.Start())
		var s *swarm.Swarm
		before(t, time.Now().Add(waitLimit), func() (err error) {
			s, err = swarm.Attach(holdfast, filepath.Join(dir, "swarm.json"))
			return err
		})
		check(t, s.Hosts()[0].Pause())
		check(t, cmd.Process.Signal(signal))
		if err := cmd.Wait(); signal == os.Interrupt {
			check(t, err)
		}
		before(t, time.Now().Add(waitLimit), func() (err error) {
			for _, node := range s.Nodes {
				if node.Running() {
					err = errors.Join(err, fmt.Errorf("%v outlives the %v of dev", node, signal))
				}
			}
			return err
		})
	}
}
