package reads_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Hosts stall on the false entries, so neither a keeper nor a reader gets far by trying those in turn.
func TestAReaderWithOnlyTheIDTriesNoFalseEntry(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]int{"the file comes last": 30, "the file comes first": 0} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				s := rig.NewSwarm(t)
				f, reader, forger := s.NewFile(1000), s.Network.Anyone(), s.Network.Operator()
				entry, _ := s.Encode(f.Data)
				var falseReads atomic.Int32
				for _, h := range s.Hosts {
					front := s.PutFrontOn(h, forger)
					api.ReadShelf.Handle(front.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
						if req.Spans[0].Root != [8]byte(entry.Root[:]) {
							if from.ID == reader.ID() {
								falseReads.Add(1)
							}
							if req.Form == api.Blocks && from.ID == s.Keeper.Self.ID() {
								<-ctx.Done()
							}
						}
						return front.Read(ctx, from, req, w)
					})
				}
				s.Forge(forger, f, before)
				s.Await("the file to be stored", func() bool {
					_, err := s.Client.Put(t.Context(), bytes.NewReader(f.Data), entry.Size)
					return err == nil
				})
				s.Forge(forger, f, 30-before)
				time.Sleep(s.Deadline.Beat())

				found, err := api.Lookup.Do(t.Context(), rpctest.Client(t, reader), s.Keeper.Peer(), api.LookupRequest{CIDs: []slot.ContentID{f.Cid}})
				if s.Must(err); len(found[0].Genuine) != 1 || found[0].Genuine[0] != entry.Root {
					t.Errorf("the genuine roots are %v, want %v", found[0].Genuine, entry.Root)
				}
				c := s.ClientOf(reader)
				s.Must(c.Get(t.Context(), f.Cid, io.Discard))
				if report, err := c.Stat(t.Context(), f.Cid); err != nil || report.Root != entry.Root {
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
		s := rig.NewSwarm(t)
		f, reader, forger := s.NewFile(1000), s.Network.Operator(), s.Network.Operator()
		entry, _ := s.Encode(f.Data)
		var falseReads atomic.Int32
		for _, h := range s.Hosts {
			front := s.PutFrontOn(h, forger, reader)
			api.ReadShelf.Handle(front.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Spans[0].Root != [8]byte(entry.Root[:]) && from.ID == reader.ID() {
					falseReads.Add(1)
				}
				return front.Read(ctx, from, req, w)
			})
		}
		s.PutAgain(f)
		holders := s.AwaitWhole(f)
		s.Forge(forger, f, 10)
		time.Sleep(s.Deadline.Beat())
		s.RotByteAt(holders[0], entry, 0)

		v := slices.Collect(s.ClientOf(reader).Verify(t.Context(), []client.Stored{{CID: f.Cid}}, client.ProofsOnly))[0]
		if v.Root != entry.Root || v.Proved != s.Code.N-1 {
			t.Errorf("%d slots were proved under the root %v: %v", v.Proved, v.Root, v.Err)
		}
		if n := falseReads.Load(); n > 0 {
			t.Errorf("verify made %d reads of false entries", n)
		}
	})
}

func TestStoringAFileUndoesFalseMarksOfItsGenuineRoot(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.NewFile(1000)
		entry, _ := s.Encode(f.Data)
		s.Forge(s.Network.Operator(), f, 9)
		time.Sleep(s.Deadline.Grace())
		for _, loc := range s.Whereabouts(f).Locations {
			s.EditRecord(loc.Group, func(rec *group.Record) { rec.Genuine = append(rec.Genuine, loc.Place.Offset) })
		}
		s.Await("the marks to be seen", func() bool { return len(s.Whereabouts(f).Genuine) == 9 })
		s.PutAgain(f)
		time.Sleep(s.Deadline.Grace())
		if got := s.Whereabouts(f).Genuine; !slices.Equal(got, []slot.Hash{entry.Root}) {
			t.Errorf("the genuine roots are %v, want %v", got, entry.Root)
		}
	})
}

// Any stranger's look-up starts a search, which must not read the file each time.
func TestAKeeperThatCannotMarkAGenuineRootReadsItOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f, forger := s.NewFile(1000), s.Network.Operator()
		entry, _ := s.Encode(f.Data)
		var reads atomic.Int32
		for _, h := range s.Hosts {
			front := s.PutFrontOn(h, forger)
			api.ReadShelf.Handle(front.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
				if req.Spans[0].Root == [8]byte(entry.Root[:]) && from.ID == s.Keeper.Self.ID() && from.Class == rpc.Repair { // not a probe
					reads.Add(1)
				}
				return front.Read(ctx, from, req, w)
			})
		}
		s.PutAgain(f)
		s.Forge(forger, f, 8)
		s.StandIn.SetFull(true)
		for range 10 {
			s.Whereabouts(f)
			time.Sleep(s.Deadline.Grace() / 2)
		}
		if n := int(reads.Load()); n == 0 || n > s.Code.N {
			t.Errorf("the keeper made %d reads of a file with %d slots", n, s.Code.N)
		}
		s.StandIn.SetFull(false)
		s.Await("the root to be marked", func() bool { return len(s.Whereabouts(f).Genuine) == 1 })
	})
}
