package keeper_test

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

// These tests are of what k hosts of a group can do by adding a file to its list.

// front stands at a host's address, and passes the calls of keepers and readers on to
// the real host. A test replaces the handlers of those that it lies in.
type front struct {
	*wire.Server
	real   wire.Peer
	client *wire.Client // with the keeper's key
}

func (s *swarm) putFrontOn(h *node) front {
	h.stop()
	ip, _, _ := net.SplitHostPort(h.addr)
	real := s.start(&node{self: h.self, addr: net.JoinHostPort(ip, "0"), run: h.run})
	server := wiretest.StartOn(s.T, h.self, s.listen(h), wire.ServerOptions{})
	f := front{server.Server, real.peer(), wiretest.Client(s.T, s.keeper.self)}
	passOn(f, wire.Ping)
	passOn(f, wire.Echo)
	passOn(f, wire.Inventory)
	passOn(f, wire.Describe)
	passOn(f, wire.Prove)
	passOn(f, wire.SealShelf)
	passOn(f, wire.Rebuild)
	passOn(f, wire.AwaitRebuild)
	passOn(f, wire.EndRebuild)
	passOn(f, wire.ShowOrders)
	wire.ReadShelf.Handle(f.Server, f.read)
	return f
}

func passOn[Req, Reply any](f front, call wire.Call[Req, Reply]) {
	call.Handle(f.Server, func(ctx context.Context, _ wire.Caller, req Req) (Reply, error) {
		return call.Do(ctx, f.client, f.real, req)
	})
}

func (f front) read(ctx context.Context, _ wire.Caller, req wire.ReadRequest, w io.Writer) error {
	reply, err := wire.ReadShelf.Do(ctx, f.client, f.real, req)
	if err != nil {
		return err
	}
	defer reply.Close()
	_, err = io.Copy(w, reply)
	return err
}

// plant has the first k holders of a group keep a file that nobody offered. They need
// no ticket to write to their own disks, but here one is the shortest way.
func (s *swarm) plant(f file, id group.ID, offset int64, holders []*node) {
	entry, _ := s.encode(f.data)
	place, c := group.Place{Offset: offset, Entry: entry}, wiretest.Client(s.T, s.operator)
	ticket := identity.Sign(s.keeper.self, wire.Ticket{Group: id, Place: place, Operator: s.operator.ID()})
	for i, h := range holders[:s.code.K] {
		s.upload(f, ticket, slices.Repeat([]wire.Peer{h.peer()}, s.code.N), i)
		_, err := wire.Confirm.Do(s.Context(), c, h.peer(), wire.Confirmation{Shelf: group.ShelfID{Group: id, Index: i}, Places: group.List{place}})
		s.must(err)
	}
}

func (s *swarm) newFile(size int) file {
	data := random(size)
	entry, _ := s.encode(data)
	return file{entry.CID, data}
}

// Otherwise hosts with most of one group's seats could draw into it any file that
// they see before its operator has stored it.
func TestAStoreDoesNotCountOnACopyThatHostsAddedToTheirGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		first, victim := s.put(1000), s.newFile(ownGroup)
		league := s.awaitWhole(first)
		s.plant(victim, s.shelfOf(first, 0).Group, 1<<20, league)
		s.awaitWhole(victim)

		entry, _ := s.encode(victim.data)
		if reply := s.byHand(s.network.Operator()).offer(wire.OfferRequest{Entry: entry}); reply.Stored {
			t.Fatal("the file was given no draw of its own")
		}
	})
}

func TestHostsCannotTakeSeatsFromOthersWithAFileThatTheyWithhold(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const offset = 1 << 20
		s := newSwarm(t)
		honest := s.put(1000)
		holders, junk := s.awaitWhole(honest), s.newFile(1000)
		s.plant(junk, s.shelfOf(honest, 0).Group, offset, holders)
		for _, h := range holders[:s.code.K] {
			f := s.putFrontOn(h)
			wire.ReadShelf.Handle(f.Server, func(ctx context.Context, from wire.Caller, req wire.ReadRequest, w io.Writer) error {
				byHost := slices.ContainsFunc(s.hosts, func(h *node) bool { return h.self.ID() == from.ID })
				for i, span := range req.Spans {
					if byHost && span.Offset == offset {
						req.Spans[i].Root = [8]byte{} // so that the real host finds nothing
					}
				}
				return f.read(ctx, from, req, w)
			})
		}
		s.awaitStatus("the file to be listed", func(r wire.SwarmReport) bool { return r.Files == 2 })

		s.wantSeatsKept(honest, holders)
		s.awaitStatus("the holes to be counted", func(r wire.SwarmReport) bool { return r.SlotsLost == 2 })
	})
}

// An operator's abandoned slot is on an honest host, and the others list a file in its place.
func TestHostsCannotTakeASeatWithAFileThatHasNoPlaceOnItsShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		honest := s.put(1000)
		holders, last := s.awaitWhole(honest), s.code.N-1
		abandoned, offer := s.offer(random(1000))
		s.upload(abandoned, offer.Ticket, offer.Hosts, last)
		s.failToCommit(offer)
		planted := s.newFile(1000)
		s.plant(planted, offer.ID.Group, offer.ID.Offset, holders)
		s.awaitStatus("the file to be listed", func(r wire.SwarmReport) bool { return r.Files == 2 })

		s.wantSeatsKept(honest, holders)
		s.awaitStatus("the hole to be counted", func(r wire.SwarmReport) bool { return r.SlotsLost == 1 })
		s.putAgain(planted)
		s.awaitStatus("the copy to be retired", func(r wire.SwarmReport) bool { return r.SlotsLost == 0 && r.CopiesRetired == 1 })
	})
}

// Such a file may have been acknowledged, so its holders get no allowance.
func TestAFileThatIsListedInARecoveryLeavesAHolderThatWillNotMendIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		s.keeper.stop()
		liar := s.putFrontOn(holders[0])
		wire.Prove.Handle(liar.Server, func(_ context.Context, _ wire.Caller, c wire.Challenge) (wire.Answer, error) {
			return wire.Answer{Proofs: make([][]byte, len(c.Offsets))}, nil
		})
		s.loseCatalog()
		s.awaitWhole(f, holders[0])
	})
}

// wantSeatsKept fails if a file's holders change in the next five deadlines.
func (s *swarm) wantSeatsKept(f file, holders []*node) {
	s.Helper()
	for end := time.Now().Add(5 * time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Grace()) {
		if !slices.Equal(s.awaitWhole(f), holders) {
			s.Fatal("an honest host has lost its seat")
		}
	}
}

// It takes k hosts to add places to a listed file, and one must not pass for k.
func TestOneHostCannotAddPlacesToAListedFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		victim := s.put(1000)
		s.claimEmptyCopy(victim, s.awaitWhole(victim)[0], s.code.K)
		found, err := wire.Lookup.Do(t.Context(), wiretest.Client(t, s.operator), s.keeper.peer(), wire.LookupRequest{CIDs: []slot.ContentID{victim.cid}, Fresh: true})
		if s.must(err); len(found[0].Locations) != 1 {
			t.Fatalf("the file has %d locations", len(found[0].Locations))
		}
	})
}

func TestAFalseEntryWithAFilesRootDoesNotMakeItLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		other := s.put(ownGroup)
		time.Sleep(time.Second) // so that the false entry is the older
		victim := s.put(ownGroup)
		for _, h := range s.awaitWhole(other)[:s.code.K] {
			s.claimEmptyCopy(victim, h, 1)
		}
		if report, err := s.client.Stat(t.Context(), victim.cid); err != nil || report.State != wire.FileWhole {
			t.Fatalf("stat says %q, %v", report.State, err)
		}
	})
}

// claimEmptyCopy has a host say, some times over, that each of its shelves keeps a copy
// of f with no bytes: once under f's root, and once under another.
func (s *swarm) claimEmptyCopy(f file, h *node, times int) {
	entry, _ := s.encode(f.data)
	entry.Size = 0
	claims := group.List{{Offset: 1 << 30, Entry: entry}, {Offset: 1 << 30, Entry: entry}}
	claims[1].Entry.Root[0]++
	liar := s.putFrontOn(h)
	wire.Inventory.Handle(liar.Server, func(ctx context.Context, _ wire.Caller, _ wire.None) ([]wire.Holding, error) {
		holdings, err := wire.Inventory.Do(ctx, liar.client, liar.real, wire.None{})
		for i := range holdings {
			holdings[i].Unlisted = len(claims)
		}
		return holdings, err
	})
	wire.Describe.Handle(liar.Server, func(ctx context.Context, _ wire.Caller, id group.ShelfID) (wire.Description, error) {
		d, err := wire.Describe.Do(ctx, liar.client, liar.real, id)
		d.Unlisted = slices.Repeat(claims, times)
		return d, err
	})
	time.Sleep(2 * time.Duration(s.deadline)) // for the shelves to be sealed, and an inventory
}
