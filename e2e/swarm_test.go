package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// The default code.
const k, n = 8, 24

// operator runs client commands with a config.
type operator struct {
	t      *testing.T
	config string
}

type putLine struct {
	Path, CID, Code string
	Size            int64
}

// someFiles returns fresh files of these sizes.
func someFiles(seed uint64, sizes ...int64) (files []load.File) {
	for i, size := range sizes {
		files = append(files, load.NewFile(seed<<32|uint64(i), size))
	}
	return files
}

// tryPut runs one put of a folder that holds the files.
func (o operator) tryPut(status int, files []load.File, flags ...string) []putLine {
	o.t.Helper()
	dir := o.t.TempDir()
	for _, f := range files {
		check(o.t, f.WriteFile(filepath.Join(dir, f.CID)))
	}
	return lines[putLine](o.t, want(o.t, status, append([]string{"put", "--json", "--config", o.config, dir}, flags...)...))
}

// put stores files, and checks that each is acknowledged.
func (o operator) put(files ...load.File) {
	o.t.Helper()
	got := o.tryPut(done, files)
	for _, f := range files {
		if !slices.Contains(got, putLine{Path: f.CID, CID: f.CID, Size: f.Size}) {
			o.t.Fatalf("%+v is not among those acknowledged: %+v", f, got)
		}
	}
}

// get fetches files, and checks every byte.
func (o operator) get(files ...load.File) {
	o.t.Helper()
	for _, f := range files {
		check(o.t, f.Check(&want(o.t, done, "get", "--config", o.config, f.CID).stdout))
	}
}

func (o operator) status() swarm.Status {
	o.t.Helper()
	return lines[swarm.Status](o.t, want(o.t, done, "status", "--json", "--config", o.config))[0]
}

// dev is a swarm that `holdfast dev` runs for the length of a test.
type dev struct {
	*swarm.Swarm
	operator
}

func startDev(t *testing.T, o swarm.Options) dev {
	t.Helper()
	if o.Holdfast = holdfast; o.Dir == "" {
		o.Dir = t.TempDir()
	}
	s, err := swarm.Start(t.Context(), o)
	check(t, err)
	t.Cleanup(func() {
		for _, keeper := range s.Keepers() {
			showLogs(t, keeper.Dir)
		}
		check(t, s.Close())
	})
	return dev{s, operator{t, s.Config}}
}

// holders returns the hosts of a file that a test has done no harm to, by index. On a
// busy machine a host can miss a ping, and its slot is then suspect for a moment.
func (d dev) holders(f load.File) (hosts []*swarm.Node) {
	d.t.Helper()
	before(d.t, time.Now().Add(waitLimit), func() error {
		if hosts = d.heldNow(f); slices.Contains(hosts, nil) {
			return fmt.Errorf("slot %d of %s is not held", slices.Index(hosts, nil), f.CID)
		}
		return nil
	})
	return hosts
}

// heldNow returns the hosts that the keepers count on for a file, by index.
// An index whose slot is not held has none.
func (d dev) heldNow(f load.File) []*swarm.Node {
	d.t.Helper()
	reports, err := d.Stat(d.t.Context(), f.CID)
	check(d.t, err)
	hosts := make([]*swarm.Node, reports[0].N)
	for _, slot := range reports[0].Slots {
		if slot.Held() {
			hosts[slot.Index] = d.Node(slot.Host)
		}
	}
	return hosts
}

// slotOn finds one of a file's slots on a host's disk, and checks it.
func (d dev) slotOn(host *swarm.Node, f load.File, index int) (swarm.StoredSlot, error) {
	slots, err := d.Inspect(d.t.Context(), host)
	for _, slot := range slots {
		if slot.CID == f.CID && slot.Index == index && slot.OK {
			return slot, nil
		}
	}
	return swarm.StoredSlot{}, fmt.Errorf("%v has no good slot %d of %s (%v)", host, index, f.CID, err)
}

// overwrite spoils the end of a slot, or all of it if it is no longer than length.
func (d dev) overwrite(host *swarm.Node, f load.File, index int, length int64) {
	d.t.Helper()
	slot, err := d.slotOn(host, f, index)
	check(d.t, err)
	shelf, err := os.OpenFile(slot.File, os.O_WRONLY, 0)
	check(d.t, err)
	defer shelf.Close()
	noise := make([]byte, min(length, slot.Length))
	rand.Read(noise)
	_, err = shelf.WriteAt(noise, slot.Offset+slot.Length-int64(len(noise)))
	check(d.t, err)
}

func (d dev) kill(nodes ...*swarm.Node) {
	d.t.Helper()
	for _, node := range nodes {
		check(d.t, node.Kill())
	}
}
