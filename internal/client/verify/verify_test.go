package verify_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/verify"
	"github.com/ferrowood/holdfast/internal/client/wiring"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestVerifyBelievesNeitherHostsNorKeepers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := NewProvingSwarm(t)
		cid := s.MustPut(c, RandomFile(Large))
		if v := VerifyOne(t, c, cid, client.ProofsAndSample); v.Err != nil || v.Proved != N {
			t.Fatalf("%+v", v)
		}

		// One host has kept only the answer to an old challenge. The keeper names
		// another twice, and leaves a third out.
		s.ProveWith(s.Hosts[0], func(slot.Seed) slot.Seed { return slot.Seed{} })
		unlock := s.Lock()
		loc := &s.Stored[cid][0]
		loc.Sources[2].Peer, loc.Sources = loc.Sources[1].Peer, loc.Sources[:N-1]
		unlock()
		var v client.Verdict
		for range 3 { // One draw in 1,500 picks the old cell again.
			if v = VerifyOne(t, c, cid, client.ProofsOnly); v.Proved == K {
				break
			}
		}
		var reasons []string
		for _, s := range v.Unproved {
			reasons = append(reasons, s.Reason)
		}
		if WantCode(t, v.Err, client.Failed); !slices.Equal(reasons, []string{verify.WrongProof, verify.HeldTwice, verify.NoHolder}) {
			t.Errorf("%+v", v)
		}
	})
}

func TestVerifyWaitsForASilentHostOnlyUpToItsLimit(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient)
		loc := s.Location(s.MustPut(c, RandomFile(Small)))
		api.Verify.Handle(s.Hosts[0].Server, Hang[api.Challenge, api.Answer])
		ctx, cancel := context.WithTimeout(t.Context(), Patient/2)
		defer cancel()
		if slots := wiring.Of(c).Verifier.Challenge(ctx, loc); ctx.Err() != nil || slots[0].Reason != verify.NoAnswer {
			t.Errorf("%v, %+v", ctx.Err(), slots[0])
		}
	})
}

func TestVerifySeesThroughAFalseEntry(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := NewProvingSwarm(t)
		cid := s.MustPut(c, RandomFile(Small))

		// Other bytes, under a root that claims this content ID, and with good proofs.
		unlock := s.Lock()
		forged := s.Stored[cid][0]
		forged.Group = group.NewID()
		var bodies [N]bytes.Buffer
		head, err := slot.Encode(s.Code, bytes.NewReader(make([]byte, Small)), Small, func(blocks [][]byte) error {
			for i, block := range blocks {
				bodies[i].Write(block)
			}
			return nil
		})
		head.CID = cid
		head.Root = rootOf(head)
		forged.Place.Entry = head.Entry
		for _, source := range forged.Sources {
			d := make(MemoryDisk, head.Layout().Span())
			if err == nil {
				err = slot.Write(d, 0, head, source.Index, &bodies[source.Index])
			}
			s.Slots[SlotKey{Host: source.Peer.ID, Shelf: group.ShelfID{Group: forged.Group, Index: source.Index}}] = d
		}
		genuine := s.Stored[cid][0]
		s.Stored[cid] = []api.Location{forged}
		unlock()
		if err != nil {
			t.Fatal(err)
		}
		WantCode(t, VerifyOne(t, c, cid, client.ProofsOnly).Err, client.Unavailable)
		err = VerifyOne(t, c, cid, client.ProofsAndSample).Err
		if WantCode(t, err, client.Unavailable); !errors.Is(err, gather.ErrFalse) {
			t.Errorf("refused for another reason: %v", err)
		}

		unlock = s.Lock()
		s.Stored[cid] = []api.Location{forged, genuine}
		unlock()
		if v := VerifyOne(t, c, cid, client.ProofsAndSample); v.Err != nil || v.Root != genuine.Place.Entry.Root {
			t.Errorf("%+v", v)
		}
	})
}

func TestVerifyReadsNothingOfAFileWhoseRootIsKnown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := NewProvingSwarm(t)
		data := RandomFile(Large)
		var f client.Stored
		var err error
		if f.CID, err = c.Put(t.Context(), bytes.NewReader(data), Large, client.WithRoot(&f.Root)); err != nil || f.Root != s.Location(f.CID).Place.Entry.Root {
			t.Fatalf("%+v, %v", f, err)
		}
		if v := slices.Collect(c.Verify(t.Context(), []client.Stored{f}, client.ProofsOnly))[0]; v.Err != nil || wiring.Of(c).Core.Gatherer.Received() != 0 {
			t.Errorf("%+v, after reading %d bytes", v, wiring.Of(c).Core.Gatherer.Received())
		}
	})
}

// rootOf follows docs/format.md, as a forger would.
func rootOf(h slot.Head) slot.Hash {
	encoded := h.Encode()
	claim, roots := encoded[:slot.EntrySize-merkle.HashSize], encoded[slot.EntrySize:][:len(h.Roots)*merkle.HashSize]
	rootsHash, treeHash := merkle.Sum(roots), merkle.Sum(h.Tree)
	return merkle.Sum(slices.Concat([]byte("holdfast root v1"), claim, rootsHash[:], treeHash[:]))
}

// A dialer that sleeps through its context stands for a client that is paused.
func TestVerifyRepeatsAChallengeThatItsHostHadNoChanceToAnswer(t *testing.T) {
	for _, pause := range []time.Duration{0, 10 * time.Minute} {
		simtest.RunNamed(t, pause.String(), func(t *testing.T) {
			s, storer := NewProvingSwarm(t)
			cid, dial := s.MustPut(storer, RandomFile(Small)), rpctest.Dial(t)
			var broken atomic.Bool
			c := Connect(s.Network.Operator(), Peers(s.Keepers), client.WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
				if addr == s.Hosts[0].Peer.Addr && !broken.Swap(true) {
					time.Sleep(pause)
					return nil, io.ErrUnexpectedEOF
				}
				return dial(ctx, network, addr)
			}))
			defer c.Close()
			if v := VerifyOne(t, c, cid, client.ProofsAndSample); v.Err != nil {
				t.Errorf("%+v", v)
			}
		})
	}
}

// With no quorum, no keeper can tell whether it is behind. One of these is, and one does not answer.
func TestVerifyWithNoQuorumTriesWhatEveryKeeperKnowsWithinItsTimeout(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 3, N)
		for _, host := range s.Hosts {
			s.ProveWith(host, func(seed slot.Seed) slot.Seed { return seed })
		}
		files := []client.Stored{{CID: s.MustPut(s.Client(Patient), RandomFile(Small))}, {CID: s.MustPut(s.Client(Patient), RandomFile(Small))}}
		for i, k := range s.Keepers[:2] {
			api.Lookup.Handle(k.Server, func(ctx context.Context, from rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
				if req.Current {
					return nil, rpc.Errorf(client.Unavailable, "no quorum")
				}
				found, err := s.Lookup(ctx, from, req)
				if i == 0 { // It has missed the first file's store, and the second's repair.
					old := found[1].Locations[0]
					old.Sources = old.Sources[:K-1]
					found = []api.Whereabouts{{}, {Locations: []api.Location{old}}}
				}
				return found, err
			})
		}
		api.Lookup.Handle(s.Keepers[2].Server, Hang[api.LookupRequest, []api.Whereabouts])
		for range 12 { // Each client draws its own order of keepers.
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			for v := range s.Client(Patient).Verify(ctx, files, client.ProofsOnly) {
				if v.Err != nil {
					t.Error(v.Err)
				}
			}
			cancel()
		}
	})
}

// B2572. The keeper has lost its catalog, and has heard only some of the file's hosts so far.
func TestVerifyDoesNotTakeUnheardHostsForLostSlots(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := NewProvingSwarm(t)
		cid := s.MustPut(c, RandomFile(Small))
		verifyWithFewSources := func(lasts time.Duration, incomplete bool) error {
			end := time.Now().Add(lasts)
			api.Lookup.Handle(s.Keepers[0].Server, func(context.Context, rpc.Caller, api.LookupRequest) ([]api.Whereabouts, error) {
				loc := s.Location(cid)
				if time.Now().Before(end) {
					loc.Sources = loc.Sources[:K-1]
				}
				return []api.Whereabouts{{Locations: []api.Location{loc}, Incomplete: incomplete}}, nil
			})
			return VerifyOne(t, c, cid, client.ProofsOnly).Err
		}
		if err := verifyWithFewSources(TimingOf(c).Brief/4, true); err != nil {
			t.Errorf("with hosts that are heard in a moment: %v", err)
		}
		for _, incomplete := range []bool{true, false} {
			if err := verifyWithFewSources(time.Hour, incomplete); client.CodeOf(err) != client.Unavailable || strings.Contains(err.Error(), "yet to hear") != incomplete {
				t.Errorf("the keeper awaits hosts: %v, and the verdict is: %v", incomplete, err)
			}
		}
	})
}

func TestAVerifyThatRunsOutOfTimeBlamesNeitherFilesNorKeepers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := NewProvingSwarm(t)
		files := make([]client.Stored, 2*verify.VerifyBatch)
		files[0].CID = s.MustPut(c, RandomFile(Small))
		for _, host := range s.Hosts {
			api.ReadShelf.Handle(host.Server, func(ctx context.Context, _ rpc.Caller, _ api.ReadRequest, _ io.Writer) error {
				<-ctx.Done()
				return ctx.Err()
			})
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		verdicts := slices.Collect(c.Verify(ctx, files, client.ProofsOnly))
		for _, v := range []client.Verdict{verdicts[0], verdicts[len(files)-1]} { // One was being read, and one not begun.
			if !errors.Is(v.Err, client.ErrUnverified) || !errors.Is(v.Err, context.DeadlineExceeded) {
				t.Errorf("got %v", v.Err)
			}
		}
	})
}
