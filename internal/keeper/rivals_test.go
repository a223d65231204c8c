package keeper_test

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/rogue"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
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
		forged := encoded.Falsify(0)
		s.await("a false entry to be acknowledged", func() bool {
			ticket, err := c.Offer(s.Context(), forged)
			return err == nil && c.Send(s.Context(), ticket, forged, s.code.N) == nil && c.Commit(s.Context(), ticket) == nil
		})
	}
}

// Hosts stall on the false entries, so neither a keeper nor a reader gets far by trying those in turn.
func TestAReaderWithOnlyTheIDTriesNoFalseEntry(t *testing.T) {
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
