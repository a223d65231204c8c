package keeper_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing/synctest"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/sim/simetcd"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// memoryDisk stands in for a node's folder.
type memoryDisk struct {
	files, index *disktest.FS
}

func newMemoryDisk() *memoryDisk {
	d := &memoryDisk{disktest.New(), disktest.New()}
	d.files.SetCapacity(64 << 30)
	return d
}

func (d *memoryDisk) clone() *memoryDisk {
	return &memoryDisk{d.files.Clone(), d.index.Clone()}
}

// newNode returns a node with an empty disk, and nothing to run yet.
func (s *swarm) newNode(self *identity.Self, addr string) *node {
	if s.inFolders {
		return &node{self: self, addr: addr, dir: s.TempDir()}
	}
	return &node{self: self, addr: addr, memory: newMemoryDisk()}
}

// files returns a host's shelves, or a keeper's own files.
func (n *node) files() disk.FS {
	if n.memory != nil {
		return n.memory.files
	}
	return disk.Dir(n.dir)
}

// erase gives a node that is down an empty disk.
func (s *swarm) erase(n *node) {
	if n.memory != nil {
		n.memory = newMemoryDisk()
	} else {
		s.must(os.RemoveAll(n.dir))
	}
	if n.etcd != nil {
		n.etcd.SetDisk(simetcd.MemberDisk{})
	}
}

// backup copies a node's disk, and returns what puts the copy back.
func (s *swarm) backup(n *node) (restore func()) {
	restoreTo := s.snapshot(n)
	return func() { restoreTo(n) }
}

// snapshot copies a node's disk, and returns what gives the copy to a node that is down.
func (s *swarm) snapshot(n *node) (restoreTo func(*node)) {
	if s.simulated() {
		synctest.Wait() // so that all of the copy is of one moment
	}
	var etcd simetcd.MemberDisk
	if n.etcd != nil {
		etcd = n.etcd.Disk()
	}
	var saved node
	if n.memory != nil {
		saved.memory = n.memory.clone()
	} else {
		s.await("a copy of a disk", func() bool { // A running node's file may go away meanwhile.
			saved.dir = s.TempDir()
			return os.CopyFS(saved.dir, os.DirFS(n.dir)) == nil
		})
	}
	return func(to *node) {
		if s.erase(to); to.memory != nil {
			to.memory = saved.memory.clone()
		} else {
			s.must(os.CopyFS(to.dir, os.DirFS(saved.dir)))
		}
		if to.etcd != nil {
			to.etcd.SetDisk(etcd)
		}
	}
}

// filesOn returns the names of a host's files that end in ext.
func (s *swarm) filesOn(h *node, ext string) []string {
	files, err := h.files().List()
	s.must(err)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return filepath.Ext(name) != ext })
}

func (s *swarm) shelvesOn(h *node) []string { return s.filesOn(h, ".shelf") }

func (s *swarm) deleteShelves(h *node) {
	for _, name := range s.shelvesOn(h) {
		s.must(h.files().Remove(name))
	}
}

// overwrite changes a host's file behind its back.
func (s *swarm) overwrite(h *node, name string, at int64, data []byte) {
	f, err := h.files().Open(name)
	s.must(err)
	_, err = f.WriteAt(data, at)
	s.must(errors.Join(err, f.Close()))
}
