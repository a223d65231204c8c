package keeper_test

import (
	"bytes"
	"context"
	"hash/crc32"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// forge has an operator store noise under a file's content ID, some times over.
func (s *swarm) forge(forger *identity.Self, f file, times int) {
	s.Helper()
	encoded, err := rogue.PackFrom(s.code, bytes.NewReader(f.data), int64(len(f.data)))
	s.must(err)
	c := rogue.NewOver(rpctest.Dial(s.T), forger, []rpc.Peer{s.keeper.peer()})
	defer c.Close()
	for range times {
		forged := encoded.Counterfeit()
		s.await("a false entry to be acknowledged", func() bool {
			ticket, err := c.Offer(s.Context(), forged)
			return err == nil && c.Send(s.Context(), ticket, forged, s.code.N) == nil && c.Commit(s.Context(), ticket) == nil
		})
	}
}

// Hosts stall on the false entries, so neither a keeper nor a reader gets far by trying those in turn.
func TestAReaderWithOnlyTheIDTriesNoFalseEntry(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]int{"the file comes last": 30, "the file comes first": 0} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := newSwarm(t)
				f, reader, forger := s.newFile(1000), s.network.Anyone(), s.network.Operator()
				entry, _ := s.encode(f.data)
				var falseReads atomic.Int32
				for _, h := range s.hosts {
					front := s.putFrontOn(h, forger)
					api.ReadShelf.Handle(front.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
						if req.Spans[0].Root != [8]byte(entry.Root[:]) {
							if from.ID == reader.ID() {
								falseReads.Add(1)
							}
							if req.Form == api.Blocks && from.ID == s.keeper.self.ID() {
								<-ctx.Done()
							}
						}
						return front.read(ctx, from, req, w)
					})
				}
				s.forge(forger, f, before)
				s.await("the file to be stored", func() bool {
					_, err := s.client.Put(t.Context(), bytes.NewReader(f.data), entry.Size)
					return err == nil
				})
				s.forge(forger, f, 30-before)
				time.Sleep(s.deadline.Beat())

				found, err := api.Lookup.Do(t.Context(), rpctest.Client(t, reader), s.keeper.peer(), api.LookupRequest{CIDs: []slot.ContentID{f.cid}})
				if s.must(err); len(found[0].Genuine) != 1 || found[0].Genuine[0] != entry.Root {
					t.Errorf("the genuine roots are %v, want %v", found[0].Genuine, entry.Root)
				}
				c := s.clientOf(reader)
				s.must(c.Get(t.Context(), f.cid, io.Discard))
				if report, err := c.Stat(t.Context(), f.cid); err != nil || report.Root != entry.Root {
					t.Errorf("stat gives the root %v, %v", report.Root, err)
				}
				if n := falseReads.Load(); n > 0 {
					t.Errorf("the reader made %d reads of false entries", n)
				}
			})
		})
	}
}

// A file often lacks a slot, and verify then looks for a better copy.
func TestVerifyReadsNoFalseEntryOnceItHasProvedTheFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f, reader, forger := s.newFile(1000), s.network.Operator(), s.network.Operator()
		entry, _ := s.encode(f.data)
		var falseReads atomic.Int32
		for _, h := range s.hosts {
			front := s.putFrontOn(h, forger, reader)
			api.ReadShelf.Handle(front.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Spans[0].Root != [8]byte(entry.Root[:]) && from.ID == reader.ID() {
					falseReads.Add(1)
				}
				return front.read(ctx, from, req, w)
			})
		}
		s.putAgain(f)
		holders := s.awaitWhole(f)
		s.forge(forger, f, 10)
		time.Sleep(s.deadline.Beat())
		s.rotByteAt(holders[0], entry, 0)

		v := slices.Collect(s.clientOf(reader).Verify(t.Context(), []client.Stored{{CID: f.cid}}, client.ProofsOnly))[0]
		if v.Root != entry.Root || v.Proved != s.code.N-1 {
			t.Errorf("%d slots were proved under the root %v: %v", v.Proved, v.Root, v.Err)
		}
		if n := falseReads.Load(); n > 0 {
			t.Errorf("verify made %d reads of false entries", n)
		}
	})
}

// editRecord changes a group's record in etcd, as whoever has a keeper's key can.
func (s *swarm) editRecord(id group.ID, change func(*group.Record)) {
	s.Helper()
	etcd, key := s.standIn.Client(simtest.Sockets(s.T, simtest.Loopback)), "g"+string(id[:])
	all, err := etcd.GetStream(s.Context(), "")
	s.must(err)
	var rec group.Record
	for _, kv := range (<-all).Kvs {
		if string(kv.Key) == key {
			s.must(codec.Unmarshal(kv.Value[:len(kv.Value)-crc32.Size], &rec))
		}
	}
	rec.Version++
	change(&rec)
	_, err = etcd.Txn(s.Context()).Then(clientv3.OpPut(key, catalog.WithChecksum(key, codec.MustMarshal(rec)))).Commit()
	s.must(err)
}

func (s *swarm) whereabouts(f file) api.Whereabouts {
	s.Helper()
	found, err := api.Lookup.Do(s.Context(), rpctest.Client(s.T, s.operator), s.keeper.peer(), api.LookupRequest{CIDs: []slot.ContentID{f.cid}})
	s.must(err)
	return found[0]
}

func TestStoringAFileUndoesFalseMarksOfItsGenuineRoot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.newFile(1000)
		entry, _ := s.encode(f.data)
		s.forge(s.network.Operator(), f, 9)
		time.Sleep(s.deadline.Grace())
		for _, loc := range s.whereabouts(f).Locations {
			s.editRecord(loc.Group, func(rec *group.Record) { rec.Genuine = append(rec.Genuine, loc.Place.Offset) })
		}
		s.await("the marks to be seen", func() bool { return len(s.whereabouts(f).Genuine) == 9 })
		s.putAgain(f)
		time.Sleep(s.deadline.Grace())
		if got := s.whereabouts(f).Genuine; !slices.Equal(got, []slot.Hash{entry.Root}) {
			t.Errorf("the genuine roots are %v, want %v", got, entry.Root)
		}
	})
}

// Any stranger's look-up starts a search, which must not read the file each time.
func TestAKeeperThatCannotMarkAGenuineRootReadsItOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f, forger := s.newFile(1000), s.network.Operator()
		entry, _ := s.encode(f.data)
		var reads atomic.Int32
		for _, h := range s.hosts {
			front := s.putFrontOn(h, forger)
			api.ReadShelf.Handle(front.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Spans[0].Root == [8]byte(entry.Root[:]) && from.ID == s.keeper.self.ID() && from.Class == rpc.Repair { // not a probe
					reads.Add(1)
				}
				return front.read(ctx, from, req, w)
			})
		}
		s.putAgain(f)
		s.forge(forger, f, 8)
		s.standIn.SetFull(true)
		for range 10 {
			s.whereabouts(f)
			time.Sleep(s.deadline.Grace() / 2)
		}
		if n := int(reads.Load()); n == 0 || n > s.code.N {
			t.Errorf("the keeper made %d reads of a file with %d slots", n, s.code.N)
		}
		s.standIn.SetFull(false)
		s.await("the root to be marked", func() bool { return len(s.whereabouts(f).Genuine) == 1 })
	})
}
