package rig

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// AwaitNeedsResume fails if the name is ever read.
func (s *Swarm) AwaitNeedsResume(found string) {
	s.Helper()
	n := s.OpenName("n")
	s.Await("the name to say: "+found, func() bool {
		_, err := n.Snapshot(s.Context())
		if client.CodeOf(err) != client.Unavailable {
			s.Fatalf("reading a name after a loss: %v", err)
		}
		return errors.Is(err, client.ErrCatalogLost) && strings.Contains(err.Error(), found)
	})
}

func (s *Swarm) Resume(from uint64) uint64 {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), 5*time.Minute)
	defer cancel()
	r, err := s.OpenName("n").Resume(ctx)
	if s.Must(err); !r.Resumed || r.From != from {
		s.Fatalf("%+v, and should have gone on from %d", r, from)
	}
	return r.Version
}

func (s *Swarm) NoteFilesOf(h *Node) []string {
	files, err := h.Files().List()
	s.Must(err)
	return slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(name string) bool { return !strings.HasSuffix(name, ".commits") })
}

func (s *Swarm) HostsOfVersions() []*Node {
	return slices.DeleteFunc(slices.Clone(s.Hosts), func(h *Node) bool { return len(s.NoteFilesOf(h)) == 0 })
}

// Contents is a name's keys and their bytes.
type Contents map[string]string

// OpenName opens a name through a new client, which has nothing cached.
func (s *Swarm) OpenName(text string) *client.Name {
	s.Helper()
	n, err := s.ClientOf(s.Operator).OpenName(text)
	s.Must(err)
	return n
}

func (s *Swarm) Change(key, data string) client.Change {
	content, err := s.Client.Upload(s.Context(), strings.NewReader(data))
	if err != nil {
		s.Error(err)
	}
	return client.Change{Object: client.Object{Key: key, Content: content}}
}

func (s *Swarm) Apply(n *client.Name, changes ...client.Change) (uint64, error) {
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	return n.Apply(ctx, changes...)
}

func (s *Swarm) Write(n *client.Name, files Contents) uint64 {
	s.Helper()
	var changes []client.Change
	for key, data := range files {
		changes = append(changes, s.Change(key, data))
	}
	version, err := s.Apply(n, changes...)
	s.Must(err)
	return version
}

func (s *Swarm) SnapshotOf(text string) *client.Snapshot {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	snapshot, err := s.OpenName(text).Snapshot(ctx)
	s.Must(err)
	return snapshot
}
