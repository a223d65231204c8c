package keeper_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

func TestAHostThatProvesToKeepersAloneCannotBlockAStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		f := s.put(ownGroup)
		h := s.awaitWhole(f)[0]

		// The host moves behind one that passes on its keeper's calls, and no operator's.
		h.stop()
		front, real := rpctest.StartOn(t, h.self, s.listen(h), rpc.ServerOptions{}), rpctest.Listen(t)
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- h.run(ctx, real) }()
		t.Cleanup(func() { cancel(); s.must(<-done) })
		keeper, behind := rpctest.Client(t, s.keeper.self), rpc.Peer{ID: h.self.ID(), Addr: real.Addr().String()}
		relay(front, api.Ping, keeper, behind)
		relay(front, api.Prove, keeper, behind)
		relay(front, api.OpenShelf, keeper, behind)

		entry, _ := s.encode(f.data)
		op := s.byHand(s.operator)
		if reply := op.offer(api.OfferRequest{Files: []slot.Entry{entry}}); !reply.Stored() || !slices.Contains(reply.Copies[0].Hosts, h.peer()) {
			t.Fatalf("the keeper does not count on that host: %+v", reply)
		}
		_, err := s.client.Put(t.Context(), bytes.NewReader(f.data), ownGroup)
		s.must(err)
		if reply := op.offer(api.OfferRequest{Files: []slot.Entry{entry}, Avoid: []identity.ID{h.self.ID()}, Insist: true}); !reply.Stored() || slices.Contains(reply.Copies[0].Hosts, h.peer()) {
			t.Errorf("the store was acknowledged with no copy that avoids the host: %+v", reply)
		}
	})
}

func relay[Req, Reply any](front *rpctest.Node, call rpc.Call[Req, Reply], as *rpc.Client, to rpc.Peer) {
	call.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req Req) (Reply, error) { return call.Do(ctx, as, to, req) })
}

func TestADuplicateWhoseSlotsAreSecretlyLostIsStoredAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		f := s.put(5000)
		entry, _ := s.encode(f.data)
		s.spoilSlots(entry)
		_, err := s.client.Put(t.Context(), bytes.NewReader(f.data), 5000)
		s.must(err)
		if reply := s.byHand(s.operator).offer(api.OfferRequest{Files: []slot.Entry{entry}}); !reply.Stored() {
			t.Errorf("the store was acknowledged, and the keeper can prove no copy: %+v", reply)
		}
	})
}

// slotOn returns a copy of a host's slot of a file, and the name of its shelf.
func (s *swarm) slotOn(h *node, e slot.Entry) (name string, _ *slot.Stored) {
	s.Helper()
	for _, name := range s.shelvesOn(h) {
		data, _ := disk.ReadFile(h.files(), name, math.MaxInt64)
		for at := int64(shelf.SlotsAt); at < int64(len(data)); at += slot.Align {
			if stored, err := slot.Open(bytes.NewReader(data), at); err == nil && stored.Entry == e {
				return name, stored
			}
		}
	}
	s.Fatal("the host has no slot of the file")
	return "", nil
}

// rotByteAt changes one byte of the body of a host's slot of a file.
func (s *swarm) rotByteAt(h *node, e slot.Entry, at int64) {
	s.Helper()
	name, stored := s.slotOn(h, e)
	var old [1]byte
	_, err := stored.Body().ReadAt(old[:], at)
	s.must(err)
	s.overwrite(h, name, stored.BodyAt()+at, []byte{^old[0]})
}

// One byte is spoiled in the same stripe of n-k+1 slots, which nearly every challenge misses.
func TestAFileThatHasRottedUnseenIsStoredAgainAndDoesNotVerify(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"in an open group": 400 << 10, "in a sealed one": ownGroup} {
		rotted := func(t *testing.T) (*swarm, file, slot.Entry) {
			s := newPatientSwarm(t)
			f := s.put(size)
			entry, _ := s.encode(f.data)
			time.Sleep(s.deadline.Beat())
			for _, h := range s.awaitWhole(f)[1:] {
				s.rotByteAt(h, entry, entry.Layout().Body()/2)
			}
			return s, f, entry
		}
		simtest.RunNamed(t, "put "+name, func(t *testing.T) {
			s, f, _ := rotted(t)
			_, err := s.client.Put(t.Context(), bytes.NewReader(f.data), int64(size))
			s.must(err)
			if err := s.client.Get(t.Context(), f.cid, io.Discard); err != nil {
				t.Errorf("the store was acknowledged, and then: %v", err)
			}
		})
		simtest.RunNamed(t, "verify "+name, func(t *testing.T) {
			s, f, entry := rotted(t)
			for v := range s.client.Verify(t.Context(), []client.Stored{{CID: f.cid, Root: entry.Root}}, client.ProofsOnly) {
				if v.Proved != 1 || client.CodeOf(v.Err) != client.Unavailable {
					t.Errorf("%d slots were proved: %v", v.Proved, v.Err)
				}
			}
		})
	}
}

// n-k+1 hosts of a copy pass every proof, and spoil every read of it.
func TestAFileIsNotRemovedForADuplicateThatCannotBeRead(t *testing.T) {
	t.Parallel()
	for name, sizes := range map[string][]int{"alone": {ownGroup}, "in a batch": {5000, 6000, 7000}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, folder := newPatientSwarm(t), t.TempDir()
			var files []file
			for i, size := range sizes {
				files = append(files, s.put(size))
				s.must(os.WriteFile(filepath.Join(folder, fmt.Sprint(i)), files[i].data, 0o600))
			}
			for _, h := range s.awaitWhole(files[0])[1:] {
				s.corrupt(h, liar.Conduct{Vice: liar.Garble, Groups: []group.ID{s.shelfOf(files[0], 0).Group}})
			}
			job := bulk.Store{Sink: s.client, Remove: true, Report: func(r bulk.Result) error {
				if r.Err != nil {
					t.Errorf("file %s: %v", r.Path, r.Err)
				}
				return nil
			}}
			job.Run(t.Context(), []string{folder})
			for i, f := range files {
				if err := s.client.Get(t.Context(), f.cid, io.Discard); err != nil {
					t.Errorf("file %d was removed, and then: %v", i, err)
				}
			}
		})
	}
}

// wantStored offers some files as a client does at first, and wants to be told of n hosts for each.
func (s *swarm) wantStored(files ...file) {
	s.Helper()
	req := api.OfferRequest{SkipProof: true}
	for _, f := range files {
		entry, _ := s.encode(f.data)
		req.Files = append(req.Files, entry)
	}
	reply := s.byHand(s.operator).offer(req)
	if !reply.Stored() || slices.ContainsFunc(reply.Copies, func(c api.Copy) bool { return len(c.Hosts) != s.code.N }) {
		s.Fatalf("an offer of whole files got %v, and the copies %+v", reply.Outcomes, reply.Copies)
	}
}

func TestABatchIsNotStoredAgainIfALaterCopyIsWhole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 6, 9, settings.Deadline(10*time.Minute), false) // One loss of six waits for the grace.
		files := []file{s.put(5000), s.put(6000)}
		h := s.awaitWhole(files[0])[0]
		h.stop()
		time.Sleep(s.deadline.Grace() / 2) // Probers confirm its silence.
		for _, f := range files {
			s.putAgain(f)
		}
		if got := s.anyStatus().Files; got != 4 {
			t.Fatalf("with a host away, two files were acknowledged on %d copies", got)
		}
		s.wantStored(files...)
	})
}

func TestALostFileDoesNotHaveItsNeighboursStoredAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		s.addHosts(4)
		lost, sound := s.put(1000), []file{s.put(5000), s.put(400 << 10)}
		old, _, _ := s.awaitIndexed(lost)
		entry, _ := s.encode(lost.data)
		for _, h := range old {
			s.rotByteAt(h, entry, 0)
		}
		s.awaitStatus("the holes", func(r api.SwarmReport) bool { return r.Holes == int64(s.code.N) })
		s.awaitWhole(sound[0])
		s.wantStored(sound...)
		s.putAgain(sound[0])
		s.putAgain(lost)
		s.awaitFile(lost)
		if got := s.anyStatus().Files; got != 4 {
			t.Errorf("three files, one of them stored again, have %d copies", got)
		}
	})
}

func TestALeavingHolderStillCountsForADuplicate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 4, 4, settings.Deadline(time.Minute), false) // so that its shelf has nowhere to go
		f := s.put(ownGroup)
		h := s.awaitWhole(f)[0]
		h.stop()
		h.leaving = true
		s.start(h)
		s.await("the host to be leaving", func() bool { return s.standing(h) == api.Leaving })
		s.awaitWhole(f)
		s.wantStored(f)
		s.putAgain(f)

		h.stop()
		ctx, cancel := context.WithTimeout(t.Context(), s.deadline.Grace())
		defer cancel()
		if _, err := s.client.Put(ctx, bytes.NewReader(f.data), ownGroup); err == nil {
			t.Error("a duplicate was acknowledged on three slots of four")
		}
	})
}
