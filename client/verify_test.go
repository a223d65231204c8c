package client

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

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// proveWith has a host answer challenges, for the seed that it makes of theirs.
func (s *swarm) proveWith(host *rpctest.Node, seedOf func(slot.Seed) slot.Seed) {
	api.Verify.Handle(host.Server, func(_ context.Context, _ rpc.Caller, q api.Challenge) (a api.Answer, _ error) {
		defer s.lock()()
		stored, err := slot.Open(bytes.NewReader(s.slots[slotKey{host.Peer.ID, q.Shelf}]), 0)
		if err != nil {
			return a, rpc.Errorf(rpc.NotFound, "no such shelf")
		}
		for _, offset := range q.Offsets {
			proof, _ := stored.Prove(seedOf(q.Seed), offset)
			sum := slot.NewFingerprinter(stored.Entry.Code, q.Fingerprint)
			for stripe := int64(0); err == nil && stripe < stored.Entry.Layout().Stripes(); {
				stripe, err = sum.AddRun(stored, stripe, false)
			}
			a.Proofs, a.Fingerprints = append(a.Proofs, proof), append(a.Fingerprints, sum.Sum())
		}
		return a, nil
	})
}

func newProvingSwarm(t *testing.T) (*swarm, *Client) {
	s := newSwarm(t, 1, testN)
	for _, host := range s.hosts {
		s.proveWith(host, func(seed slot.Seed) slot.Seed { return seed })
	}
	c := s.client(patient)
	unhurried := c.timing()
	unhurried.limit = patient // no host here is silent, and a busy machine must not make one so
	c.timingOf = func(settings.Deadline) timing { return unhurried }
	return s, c
}

func verifyOne(t *testing.T, c *Client, cid ContentID, depth Depth) Verdict {
	return slices.Collect(c.Verify(t.Context(), []Stored{{CID: cid}}, depth))[0]
}

func TestVerifyBelievesNeitherHostsNorKeepers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := newProvingSwarm(t)
		cid := s.mustPut(c, randomFile(large))
		if v := verifyOne(t, c, cid, ProofsAndSample); v.Err != nil || v.Proved != testN {
			t.Fatalf("%+v", v)
		}

		// One host has kept only the answer to an old challenge. The keeper names
		// another twice, and leaves a third out.
		s.proveWith(s.hosts[0], func(slot.Seed) slot.Seed { return slot.Seed{} })
		unlock := s.lock()
		loc := &s.stored[cid][0]
		loc.Sources[2].Peer, loc.Sources = loc.Sources[1].Peer, loc.Sources[:testN-1]
		unlock()
		var v Verdict
		for range 3 { // One draw in 1,500 picks the old cell again.
			if v = verifyOne(t, c, cid, ProofsOnly); v.Proved == testK {
				break
			}
		}
		var reasons []string
		for _, s := range v.Unproved {
			reasons = append(reasons, s.Reason)
		}
		if wantCode(t, v.Err, Failed); !slices.Equal(reasons, []string{wrongProof, heldTwice, noHolder}) {
			t.Errorf("%+v", v)
		}
	})
}

func TestVerifyWaitsForASilentHostOnlyUpToItsLimit(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 1, testN)
		c := s.client(patient)
		stored := newStoredCopy(0, s.location(s.mustPut(c, randomFile(small))))
		api.Verify.Handle(s.hosts[0].Server, hang[api.Challenge, api.Answer])
		ctx, cancel := context.WithTimeout(t.Context(), patient/2)
		defer cancel()
		if c.challengeAll(ctx, []*storedCopy{stored}, ProofsOnly); ctx.Err() != nil || stored.slots[0].Reason != noAnswer {
			t.Errorf("%v, %+v", ctx.Err(), stored.slots[0])
		}
	})
}

func TestVerifySeesThroughAFalseEntry(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := newProvingSwarm(t)
		cid := s.mustPut(c, randomFile(small))

		// Other bytes, under a root that claims this content ID, and with good proofs.
		unlock := s.lock()
		forged := s.stored[cid][0]
		forged.Group = group.NewID()
		var bodies [testN]bytes.Buffer
		head, err := slot.Encode(s.code, bytes.NewReader(make([]byte, small)), small, func(blocks [][]byte) error {
			for i, block := range blocks {
				bodies[i].Write(block)
			}
			return nil
		})
		head.CID = cid
		head.Root = rootOf(head)
		forged.Place.Entry = head.Entry
		for _, source := range forged.Sources {
			d := make(memoryDisk, head.Layout().Span())
			if err == nil {
				err = slot.Write(d, 0, head, source.Index, &bodies[source.Index])
			}
			s.slots[slotKey{source.Peer.ID, group.ShelfID{Group: forged.Group, Index: source.Index}}] = d
		}
		genuine := s.stored[cid][0]
		s.stored[cid] = []api.Location{forged}
		unlock()
		if err != nil {
			t.Fatal(err)
		}
		wantCode(t, verifyOne(t, c, cid, ProofsOnly).Err, Unavailable)
		err = verifyOne(t, c, cid, ProofsAndSample).Err
		if wantCode(t, err, Unavailable); !errors.Is(err, gather.ErrFalse) {
			t.Errorf("refused for another reason: %v", err)
		}

		unlock = s.lock()
		s.stored[cid] = []api.Location{forged, genuine}
		unlock()
		if v := verifyOne(t, c, cid, ProofsAndSample); v.Err != nil || v.Root != genuine.Place.Entry.Root {
			t.Errorf("%+v", v)
		}
	})
}

func TestVerifyReadsNothingOfAFileWhoseRootIsKnown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, c := newProvingSwarm(t)
		data := randomFile(large)
		var f Stored
		var err error
		if f.CID, err = c.Put(t.Context(), bytes.NewReader(data), large, WithRoot(&f.Root)); err != nil || f.Root != s.location(f.CID).Place.Entry.Root {
			t.Fatalf("%+v, %v", f, err)
		}
		if v := slices.Collect(c.Verify(t.Context(), []Stored{f}, ProofsOnly))[0]; v.Err != nil || c.gatherer.Received() != 0 {
			t.Errorf("%+v, after reading %d bytes", v, c.gatherer.Received())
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
			s, storer := newProvingSwarm(t)
			cid, dial := s.mustPut(storer, randomFile(small)), rpctest.Dial(t)
			var broken atomic.Bool
			c := newClient(s.network.Operator(), peers(s.keepers), WithDialer(func(ctx context.Context, network, addr string) (net.Conn, error) {
				if addr == s.hosts[0].Peer.Addr && !broken.Swap(true) {
					time.Sleep(pause)
					return nil, io.ErrUnexpectedEOF
				}
				return dial(ctx, network, addr)
			}))
			defer c.Close()
			if v := verifyOne(t, c, cid, ProofsAndSample); v.Err != nil {
				t.Errorf("%+v", v)
			}
		})
	}
}

// With no quorum, no keeper can tell whether it is behind. One of these is, and one does not answer.
func TestVerifyWithNoQuorumTriesWhatEveryKeeperKnowsWithinItsTimeout(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t, 3, testN)
		for _, host := range s.hosts {
			s.proveWith(host, func(seed slot.Seed) slot.Seed { return seed })
		}
		files := []Stored{{CID: s.mustPut(s.client(patient), randomFile(small))}, {CID: s.mustPut(s.client(patient), randomFile(small))}}
		for i, k := range s.keepers[:2] {
			api.Lookup.Handle(k.Server, func(ctx context.Context, from rpc.Caller, req api.LookupRequest) ([]api.Whereabouts, error) {
				if req.Current {
					return nil, rpc.Errorf(Unavailable, "no quorum")
				}
				found, err := s.lookup(ctx, from, req)
				if i == 0 { // It has missed the first file's store, and the second's repair.
					old := found[1].Locations[0]
					old.Sources = old.Sources[:testK-1]
					found = []api.Whereabouts{{}, {Locations: []api.Location{old}}}
				}
				return found, err
			})
		}
		api.Lookup.Handle(s.keepers[2].Server, hang[api.LookupRequest, []api.Whereabouts])
		for range 12 { // Each client draws its own order of keepers.
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			for v := range s.client(patient).Verify(ctx, files, ProofsOnly) {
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
		s, c := newProvingSwarm(t)
		cid := s.mustPut(c, randomFile(small))
		verifyWithFewSources := func(lasts time.Duration, incomplete bool) error {
			end := time.Now().Add(lasts)
			api.Lookup.Handle(s.keepers[0].Server, func(context.Context, rpc.Caller, api.LookupRequest) ([]api.Whereabouts, error) {
				loc := s.location(cid)
				if time.Now().Before(end) {
					loc.Sources = loc.Sources[:testK-1]
				}
				return []api.Whereabouts{{Locations: []api.Location{loc}, Incomplete: incomplete}}, nil
			})
			return verifyOne(t, c, cid, ProofsOnly).Err
		}
		if err := verifyWithFewSources(c.timing().brief/4, true); err != nil {
			t.Errorf("with hosts that are heard in a moment: %v", err)
		}
		for _, incomplete := range []bool{true, false} {
			if err := verifyWithFewSources(time.Hour, incomplete); CodeOf(err) != Unavailable || strings.Contains(err.Error(), "yet to hear") != incomplete {
				t.Errorf("the keeper awaits hosts: %v, and the verdict is: %v", incomplete, err)
			}
		}
	})
}
