package store_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestAHostThatProvesToKeepersAloneCannotBlockAStore(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		f := s.Put(rig.OwnGroup)
		h := s.AwaitWhole(f)[0]

		// The host moves behind one that passes on its keeper's calls, and no operator's.
		h.Stop()
		front, real := rpctest.StartOn(t, h.Self, s.Listen(h), rpc.ServerOptions{}), rpctest.Listen(t)
		ctx, cancel := context.WithCancel(t.Context())
		done := make(chan error)
		go func() { done <- h.Run(ctx, real) }()
		t.Cleanup(func() { cancel(); s.Must(<-done) })
		keeper, behind := rpctest.Client(t, s.Keeper.Self), rpc.Peer{ID: h.Self.ID(), Addr: real.Addr().String()}
		relay(front, api.Ping, keeper, behind)
		relay(front, api.Prove, keeper, behind)
		relay(front, api.OpenShelf, keeper, behind)

		entry, _ := s.Encode(f.Data)
		op := s.ByHand(s.Operator)
		if reply := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}}); !reply.Stored() || !slices.Contains(reply.Copies[0].Hosts, h.Peer()) {
			t.Fatalf("the keeper does not count on that host: %+v", reply)
		}
		_, err := s.Client.Put(t.Context(), bytes.NewReader(f.Data), rig.OwnGroup)
		s.Must(err)
		if reply := op.Offer(api.OfferRequest{Files: []slot.Entry{entry}, Avoid: []identity.ID{h.Self.ID()}, Insist: true}); !reply.Stored() || slices.Contains(reply.Copies[0].Hosts, h.Peer()) {
			t.Errorf("the store was acknowledged with no copy that avoids the host: %+v", reply)
		}
	})
}

func relay[Req, Reply any](front *rpctest.Node, call rpc.Call[Req, Reply], as *rpc.Client, to rpc.Peer) {
	call.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, req Req) (Reply, error) { return call.Do(ctx, as, to, req) })
}

func TestADuplicateWhoseSlotsAreSecretlyLostIsStoredAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewPatientSwarm(t)
		f := s.Put(5000)
		entry, _ := s.Encode(f.Data)
		s.SpoilSlots(entry)
		_, err := s.Client.Put(t.Context(), bytes.NewReader(f.Data), 5000)
		s.Must(err)
		if reply := s.ByHand(s.Operator).Offer(api.OfferRequest{Files: []slot.Entry{entry}}); !reply.Stored() {
			t.Errorf("the store was acknowledged, and the keeper can prove no copy: %+v", reply)
		}
	})
}

// One byte is spoiled in the same stripe of n-k+1 slots, which nearly every challenge misses.
func TestAFileThatHasRottedUnseenIsStoredAgainAndDoesNotVerify(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"in an open group": 400 << 10, "in a sealed one": rig.OwnGroup} {
		rotted := func(t *testing.T) (*rig.Swarm, rig.File, slot.Entry) {
			s := rig.NewPatientSwarm(t)
			f := s.Put(size)
			entry, _ := s.Encode(f.Data)
			time.Sleep(s.Deadline.Beat())
			for _, h := range s.AwaitWhole(f)[1:] {
				s.RotByteAt(h, entry, entry.Layout().Body()/2)
			}
			return s, f, entry
		}
		simtest.RunNamed(t, "put "+name, func(t *testing.T) {
			s, f, _ := rotted(t)
			_, err := s.Client.Put(t.Context(), bytes.NewReader(f.Data), int64(size))
			s.Must(err)
			if err := s.Client.Get(t.Context(), f.Cid, io.Discard); err != nil {
				t.Errorf("the store was acknowledged, and then: %v", err)
			}
		})
		simtest.RunNamed(t, "verify "+name, func(t *testing.T) {
			s, f, entry := rotted(t)
			for v := range s.Client.Verify(t.Context(), []client.Stored{{CID: f.Cid, Root: entry.Root}}, client.ProofsOnly) {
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
	for name, sizes := range map[string][]int{"alone": {rig.OwnGroup}, "in a batch": {5000, 6000, 7000}} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			s, folder := rig.NewPatientSwarm(t), t.TempDir()
			var files []rig.File
			for i, size := range sizes {
				files = append(files, s.Put(size))
				s.Must(os.WriteFile(filepath.Join(folder, fmt.Sprint(i)), files[i].Data, 0o600))
			}
			for _, h := range s.AwaitWhole(files[0])[1:] {
				s.Corrupt(h, liar.Conduct{Vice: liar.Garble, Groups: []group.ID{s.ShelfOf(files[0], 0).Group}})
			}
			job := bulk.Store{Sink: s.Client, Remove: true, Report: func(r bulk.Result) error {
				if r.Err != nil {
					t.Errorf("file %s: %v", r.Path, r.Err)
				}
				return nil
			}}
			job.Run(t.Context(), []string{folder})
			for i, f := range files {
				if err := s.Client.Get(t.Context(), f.Cid, io.Discard); err != nil {
					t.Errorf("file %d was removed, and then: %v", i, err)
				}
			}
		})
	}
}

// wantStored offers some files as a client does at first, and wants to be told of n hosts for each.
func wantStored(s *rig.Swarm, files ...rig.File) {
	s.Helper()
	req := api.OfferRequest{SkipProof: true}
	for _, f := range files {
		entry, _ := s.Encode(f.Data)
		req.Files = append(req.Files, entry)
	}
	reply := s.ByHand(s.Operator).Offer(req)
	if !reply.Stored() || slices.ContainsFunc(reply.Copies, func(c api.Copy) bool { return len(c.Hosts) != s.Code.N }) {
		s.Fatalf("an offer of whole files got %v, and the copies %+v", reply.Outcomes, reply.Copies)
	}
}

func TestABatchIsNotStoredAgainIfALaterCopyIsWhole(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 6, 9, settings.Deadline(10*time.Minute), false) // One loss of six waits for the grace.
		files := []rig.File{s.Put(5000), s.Put(6000)}
		h := s.AwaitWhole(files[0])[0]
		h.Stop()
		time.Sleep(s.Deadline.Grace() / 2) // Probers confirm its silence.
		for _, f := range files {
			s.PutAgain(f)
		}
		if got := s.AnyStatus().Files; got != 4 {
			t.Fatalf("with a host away, two files were acknowledged on %d copies", got)
		}
		wantStored(s, files...)
	})
}

func TestALostFileDoesNotHaveItsNeighboursStoredAgain(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		s.AddHosts(4)
		lost, sound := s.Put(1000), []rig.File{s.Put(5000), s.Put(400 << 10)}
		old, _, _ := s.AwaitIndexed(lost)
		entry, _ := s.Encode(lost.Data)
		for _, h := range old {
			s.RotByteAt(h, entry, 0)
		}
		s.AwaitStatus("the holes", func(r api.SwarmReport) bool { return r.Holes == int64(s.Code.N) })
		s.AwaitWhole(sound[0])
		wantStored(s, sound...)
		s.PutAgain(sound[0])
		s.PutAgain(lost)
		s.AwaitFile(lost)
		if got := s.AnyStatus().Files; got != 4 {
			t.Errorf("three files, one of them stored again, have %d copies", got)
		}
	})
}

func TestALeavingHolderStillCountsForADuplicate(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.StartSwarmOf(t, 4, 4, settings.Deadline(time.Minute), false) // so that its shelf has nowhere to go
		f := s.Put(rig.OwnGroup)
		h := s.AwaitWhole(f)[0]
		h.Stop()
		h.Leaving = true
		s.Start(h)
		s.Await("the host to be leaving", func() bool { return s.Standing(h) == api.Leaving })
		s.AwaitWhole(f)
		wantStored(s, f)
		s.PutAgain(f)

		h.Stop()
		ctx, cancel := context.WithTimeout(t.Context(), s.Deadline.Grace())
		defer cancel()
		if _, err := s.Client.Put(ctx, bytes.NewReader(f.Data), rig.OwnGroup); err == nil {
			t.Error("a duplicate was acknowledged on three slots of four")
		}
	})
}
