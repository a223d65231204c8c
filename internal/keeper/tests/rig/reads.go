package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// WantOnlyTheFile allows for a second copy, as a file is rescued to a new group while junk has its place.
func (s Stored) WantOnlyTheFile() {
	s.Helper()
	s.AwaitAllWell(s.F)
	if r := s.AwaitStatus("a status", AnyReport); r.Bytes != r.Files*int64(len(s.F.Data)) || r.Groups != r.Files {
		s.Errorf("the catalog has %d files of %d bytes in %d groups, and one file was stored", r.Files, r.Bytes, r.Groups)
	}
}

// ReadWithNoCatalogOrQuorum has some hosts away while the keeper loses its catalog, and then its quorum. They return so much later.
func (s Stored) ReadWithNoCatalogOrQuorum(away []*Node, later time.Duration) error {
	Stop(away...)
	Stop(s.Keeper)
	s.Erase(s.Keeper)
	s.Start(s.Keeper)
	time.Sleep(s.Deadline.Grace())
	s.Keeper.Etcd.SetRunning(false)
	time.Sleep(later)
	for _, h := range away {
		s.Start(h)
	}
	time.Sleep(2 * time.Duration(s.Deadline))

	ctx, cancel := context.WithTimeout(s.Context(), time.Duration(s.Deadline))
	defer cancel()
	return s.Client.Get(ctx, s.F.Cid, io.Discard)
}

// WantNeverDenied fails if a file is anything but unavailable in the next two deadlines.
func (s *Swarm) WantNeverDenied(f File) {
	s.Helper()
	s.AwaitWarning("have been heard")
	for end := time.Now().Add(2 * time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Grace()) {
		s.WantUnavailable(f)
	}
}

// WantNoDenial checks every way of asking for a file that another catalog may have.
func (s *Swarm) WantNoDenial() {
	s.Helper()
	ctx, unknown := s.Context(), client.ContentID{1}
	_, statErr := s.Client.Stat(ctx, unknown)
	verdicts := slices.Collect(s.Client.Verify(ctx, []client.Stored{{CID: unknown}}, client.ProofsAndSample))
	for i, err := range []error{s.Client.Get(ctx, unknown, io.Discard), statErr, verdicts[0].Err} {
		if client.CodeOf(err) != client.Unavailable {
			s.Errorf("%s: %v", []string{"get", "stat", "verify"}[i], err)
		}
	}
}

// StillLost returns an error unless the file's first slot has a new holder within a deadline.
func (s Stored) StillLost() error {
	time.Sleep(time.Duration(s.Deadline))
	if h := s.Swarm.Holders(s.F)[0]; h == nil || h == s.Holders[0] {
		return errors.New("the key has been removed and hosts are free, but a lost slot is not rebuilt")
	}
	return nil
}

func (s *Swarm) AwaitNotFound() {
	s.Helper()
	s.Await("a miss to be sure", func() bool {
		_, err := s.Client.Stat(s.Context(), client.ContentID{1})
		return client.CodeOf(err) == client.NotFound
	})
}

func (s *Swarm) Whereabouts(f File) api.Whereabouts {
	s.Helper()
	found, err := api.Lookup.Do(s.Context(), rpctest.Client(s.T, s.Operator), s.Keeper.Peer(), api.LookupRequest{CIDs: []slot.ContentID{f.Cid}})
	s.Must(err)
	return found[0]
}

func (s *Swarm) WantUnavailable(f File) {
	s.Helper()
	_, statErr := s.Client.Stat(s.Context(), f.Cid)
	if err := s.Client.Get(s.Context(), f.Cid, io.Discard); client.CodeOf(err) != client.Unavailable || client.CodeOf(statErr) != client.Unavailable {
		s.Fatalf("want the file unavailable, but get gives %v, and stat gives %v", err, statErr)
	}
}

// NewReader returns a client that has only the guests' invitation, which names no host, and the addresses of some.
func (s *Swarm) NewReader(through ...*Node) *client.Client {
	path := filepath.Join(s.TempDir(), "guest-invitation.txt")
	s.Must(config.Invitation{Network: s.Network.Admin.Network(), Keepers: []rpc.Peer{s.Keeper.Peer()}, Set: s.Set}.Save(path))
	opts := []client.Option{client.WithDialer(rpctest.Dial(s.T))}
	for _, h := range through {
		opts = append(opts, client.WithHosts(h.Addr))
	}
	c, err := client.Open(path, opts...)
	s.Must(err)
	s.Cleanup(func() { c.Close() })
	return c
}

// IsWholeWithout reports whether every slot of f is held, by others than those named.
func (s *Swarm) IsWholeWithout(f File, without ...*Node) bool {
	return !slices.ContainsFunc(s.Holders(f), func(h *Node) bool { return h == nil || slices.Contains(without, h) })
}

// WantReadNow fails unless the first try at a file gives it.
func (s *Swarm) WantReadNow(f File) {
	s.Helper()
	var got bytes.Buffer
	if err := s.Client.Get(s.Context(), f.Cid, &got); err != nil || !bytes.Equal(got.Bytes(), f.Data) {
		s.Fatalf("read %d of %d bytes: %v", got.Len(), len(f.Data), err)
	}
}

// CalledLostWithin calls stat for a while, and returns an error as soon as it says that the file is lost.
func (s Stored) CalledLostWithin(limit time.Duration) error {
	for start := time.Now(); time.Since(start) < limit; time.Sleep(s.Deadline.Retry()) {
		if report, err := s.Client.Stat(s.Context(), s.F.Cid); err == nil && report.State == api.FileLost {
			return fmt.Errorf("after %v, stat says lost", time.Since(start))
		}
	}
	return nil
}

func (s Stored) WantGet(code client.Code) {
	s.Helper()
	if err := s.Client.Get(s.Context(), s.F.Cid, new(bytes.Buffer)); client.CodeOf(err) != code {
		s.Errorf("get: %v, want %v", err, code)
	}
}

// WantDoubtedButReadable checks that the keeper calls a file unavailable, and that stat, which reads it, calls it repairing.
func (s *Swarm) WantDoubtedButReadable(f File) {
	s.Helper()
	// Stat comes first, since it waits for a keeper that is still catching up.
	if report, err := s.Client.Stat(s.Context(), f.Cid); err != nil || report.State != api.FileRepairing {
		s.Fatalf("stat says %q, %v", report.State, err)
	}
	if report, err := api.Ask(s.Context(), wiring.Of(s.Client).Core.Keepers, api.Stat, f.Cid); err != nil || report.State != api.FileUnavailable {
		s.Fatalf("the keeper says %q, %v", report.State, err)
	}
}

// Denial returns the first not_found that a file meets within two deadlines.
func (s *Swarm) Denial(f File) error {
	for end := time.Now().Add(2 * time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Beat()) {
		_, statErr := s.Client.Stat(s.Context(), f.Cid)
		for _, err := range []error{statErr, s.Client.Get(s.Context(), f.Cid, io.Discard)} {
			if client.CodeOf(err) == client.NotFound {
				return err
			}
		}
	}
	return nil
}
