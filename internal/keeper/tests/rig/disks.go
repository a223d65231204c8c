package rig

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/sim/simetcd"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// MemoryDisk stands in for a node's folder.
type MemoryDisk struct {
	Files, Index *disktest.FS
}

func NewMemoryDisk() *MemoryDisk {
	d := &MemoryDisk{disktest.New(), disktest.New()}
	d.Files.SetCapacity(64 << 30)
	return d
}

func (d *MemoryDisk) clone() *MemoryDisk {
	return &MemoryDisk{d.Files.Clone(), d.Index.Clone()}
}

// NewNode returns a node with an empty disk, and nothing to run yet.
func (s *Swarm) NewNode(self *identity.Self, addr string) *Node {
	if s.inFolders {
		return &Node{Self: self, Addr: addr, Dir: s.TempDir()}
	}
	return &Node{Self: self, Addr: addr, Memory: NewMemoryDisk()}
}

// Files returns a host's shelves, or a keeper's own files.
func (n *Node) Files() disk.FS {
	if n.Memory != nil {
		return n.Memory.Files
	}
	return disk.Dir(n.Dir)
}

// Erase gives a node that is down an empty disk.
func (s *Swarm) Erase(n *Node) {
	if n.Memory != nil {
		n.Memory = NewMemoryDisk()
	} else {
		s.Must(os.RemoveAll(n.Dir))
	}
	if n.Etcd != nil {
		n.Etcd.SetDisk(simetcd.MemberDisk{})
	}
}

// Backup copies a node's disk, and returns what puts the copy back.
func (s *Swarm) Backup(n *Node) (restore func()) {
	restoreTo := s.Snapshot(n)
	return func() { restoreTo(n) }
}

// Snapshot copies a node's disk, and returns what gives the copy to a node that is down.
func (s *Swarm) Snapshot(n *Node) (restoreTo func(*Node)) {
	if s.simulated() {
		synctest.Wait() // so that all of the copy is of one moment
	}
	var etcd simetcd.MemberDisk
	if n.Etcd != nil {
		etcd = n.Etcd.Disk()
	}
	var saved Node
	if n.Memory != nil {
		saved.Memory = n.Memory.clone()
	} else {
		s.Await("a copy of a disk", func() bool { // A running node's file may go away meanwhile.
			saved.Dir = s.TempDir()
			return os.CopyFS(saved.Dir, os.DirFS(n.Dir)) == nil
		})
	}
	return func(to *Node) {
		if s.Erase(to); to.Memory != nil {
			to.Memory = saved.Memory.clone()
		} else {
			s.Must(os.CopyFS(to.Dir, os.DirFS(saved.Dir)))
		}
		if to.Etcd != nil {
			to.Etcd.SetDisk(etcd)
		}
	}
}

// FilesOn returns the names of a host's files that end in ext.
func (s *Swarm) FilesOn(h *Node, ext string) []string {
	files, err := h.Files().List()
	s.Must(err)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool { return filepath.Ext(name) != ext })
}

func (s *Swarm) ShelvesOn(h *Node) []string { return s.FilesOn(h, ".shelf") }

func (s *Swarm) DeleteShelves(h *Node) {
	for _, name := range s.ShelvesOn(h) {
		s.Must(h.Files().Remove(name))
	}
}

// Overwrite changes a host's file behind its back.
func (s *Swarm) Overwrite(h *Node, name string, at int64, data []byte) {
	f, err := h.Files().Open(name)
	s.Must(err)
	_, err = f.WriteAt(data, at)
	s.Must(errors.Join(err, f.Close()))
}

// LimitSpace restarts some hosts with a limit.
func (s *Swarm) LimitSpace(space int64, hosts ...*Node) {
	Stop(hosts...)
	for _, h := range hosts {
		h.Space = space
		s.Start(h)
	}
	time.Sleep(s.Deadline.Grace())
}

// Fill stores files, each in a group of its own, until one is refused.
func (s *Swarm) Fill() { s.FillWith(OwnGroup) }

// FillWith is [Swarm.Fill] for files of another size.
func (s *Swarm) FillWith(size int) {
	for err := error(nil); err == nil; time.Sleep(s.Deadline.Prompt()) {
		ctx, cancel := context.WithTimeout(s.Context(), s.Deadline.Grace())
		data := Random(size)
		if _, err = s.Client.Put(ctx, bytes.NewReader(data), int64(len(data))); err != nil && client.CodeOf(err) != client.Busy {
			s.Fatal(err)
		}
		cancel()
	}
}

// SharedDisk has one capacity for the folders of several hosts.
type SharedDisk struct {
	Capacity int64
	Folders  []*disktest.FS
}

type onSharedDisk struct {
	disk.FS
	*SharedDisk
}

func (d onSharedDisk) Free() (int64, error) {
	free := d.Capacity
	for _, folder := range d.Folders {
		free -= folder.Used()
	}
	return max(0, free), nil
}
