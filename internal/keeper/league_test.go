package keeper_test

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/drill/liar"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of what k hosts of a group can do by adding a file to its list.

// front stands at a host's address, and passes every call on to
// the real host. A test replaces the handlers of those that it lies in.
type front struct {
	*rpc.Server
	proxy  *liar.Host
	real   rpc.Peer
	client *rpc.Client // with the keeper's key
}

func (s *swarm) putFrontOn(h *node, operators ...*identity.Self) front {
	h.stop()
	ip, _, _ := net.SplitHostPort(h.addr)
	real := s.start(&node{self: h.self, addr: net.JoinHostPort(ip, "0"), run: h.run})
	proxy := liar.New(liar.Config{Self: h.self, Real: real.addr, Dial: rpctest.Dial(s.T), Callers: append(operators, s.keeper.self, s.operator)})
	s.start(&node{addr: h.addr, run: proxy.Serve})
	return front{proxy.Server(), proxy, real.peer(), rpctest.Client(s.T, s.keeper.self)}
}

func (f front) read(ctx context.Context, _ rpc.Caller, req api.ReadRequest, w io.Writer) error {
	reply, err := api.ReadShelf.Do(ctx, f.client, f.real, req)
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
	place, c := group.Place{Offset: offset, Entry: entry}, rpctest.Client(s.T, s.operator)
	ticket := identity.Sign(s.keeper.self, api.Ticket{Group: id, Places: group.List{place}, Operator: s.operator.ID()})
	for i, h := range holders[:s.code.K] {
		s.upload(f, ticket, slices.Repeat([]rpc.Peer{h.peer()}, s.code.N), i)
		_, err := api.Confirm.Do(s.Context(), c, h.peer(), api.Confirmation{Shelf: group.ShelfID{Group: id, Index: i}, Places: group.List{place}})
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
		if reply := s.byHand(s.network.Operator()).offer(api.OfferRequest{Files: []slot.Entry{entry}}); reply.Stored() {
			t.Fatal("the file was given no draw of its own")
		}
	})
}

// A lost catalog cannot tell such a copy from one that was acknowledged, and need not.
func TestAStoreDoesNotCountOnACopyThatHostsAddedDuringAWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		first, victim := s.put(1000), s.newFile(ownGroup)
		league, id := s.awaitWhole(first), s.shelfOf(first, 0).Group
		s.keeper.stop()
		s.plant(victim, id, 1<<20, league)
		s.loseCatalog()
		s.awaitWhole(victim)

		entry, _ := s.encode(victim.data)
		if reply := s.byHand(s.network.Operator()).offer(api.OfferRequest{Files: []slot.Entry{entry}}); reply.Stored() {
			t.Fatal("the file was given no draw of its own")
		}
	})
}

// withhold has the first k holders of a group refuse other hosts the file at an offset.
// Unless they vouch for each other, they lose their own seats.
func (s *swarm) withhold(holders []*node, offset int64, vouch bool) {
	for _, h := range holders[:s.code.K] {
		f := s.putFrontOn(h)
		if vouch {
			f.reportReads(api.Served)
		}
		api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			byHost := slices.ContainsFunc(s.hosts, func(h *node) bool { return h.self.ID() == from.ID })
			for i, span := range req.Spans {
				if byHost && span.Offset == offset {
					req.Spans[i].Root = [8]byte{} // so that the real host finds nothing
				}
			}
			return f.read(ctx, from, req, w)
		})
	}
}

func TestHostsCannotTakeSeatsFromOthersWithAFileThatTheyWithhold(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T, vouch bool) (*swarm, file, []*node) {
		const offset = 1 << 20
		s := newSwarm(t)
		honest := s.put(1000)
		holders, junk := s.awaitWhole(honest), s.newFile(1000)
		s.plant(junk, s.shelfOf(honest, 0).Group, offset, holders)
		s.withhold(holders, offset, vouch)
		s.awaitStatus("the file to be listed", func(r api.SwarmReport) bool { return r.Files == 2 })
		return s, honest, holders
	}
	simtest.RunNamed(t, "they vouch for each other", func(t *testing.T) {
		s, honest, holders := start(t, true)
		s.wantSeatsKept(honest, holders)
		s.awaitStatus("the holes to be counted", func(r api.SwarmReport) bool { return r.SlotsLost == 2 })
	})
	simtest.RunNamed(t, "they do not", func(t *testing.T) {
		s, honest, holders := start(t, false)
		for end := time.Now().Add(5 * time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Grace()) {
			if !slices.Equal(s.awaitWhole(honest)[s.code.K:], holders[s.code.K:]) {
				t.Fatal("an honest host has lost its seat")
			}
		}
	})
}

func TestHostsCannotTakeSeatsFromOthersWithAFileThatTheyAddAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const offset = 1 << 20
		s := newSwarm(t)
		honest := s.put(1000)
		holders, id := s.awaitWhole(honest), s.shelfOf(honest, 0).Group
		s.keeper.stop()
		s.plant(s.newFile(1000), id, offset, holders)
		s.withhold(holders, offset, false)
		s.loseCatalog()
		s.awaitStatus("the file to be listed", func(r api.SwarmReport) bool { return r.Files == 2 })

		var robbed error
		for end := time.Now().Add(5 * time.Duration(s.deadline)); robbed == nil && time.Now().Before(end); time.Sleep(s.deadline.Grace()) {
			if !slices.Equal(s.awaitWhole(honest)[s.code.K:], holders[s.code.K:]) {
				robbed = errors.New("an honest host has lost its seat")
			}
		}
		knownbug.Shows(t, "B731", robbed)
	})
}

func TestOneHostCannotKeepAFileThatWasNeverStoredFromBeingNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		never := s.newFile(1000)
		s.claimEmptyCopy(never, s.holders[0], 1)
		s.awaitNotFound() // of any other
		var broken error
		if s.denial(never) == nil {
			broken = errors.New("the catalog is sure, but a file that was never stored is not denied")
		}
		knownbug.Shows(t, "B732", broken)

		s.revoke(s.holders[0].self.ID())
		if s.denial(never) == nil {
			t.Fatal("nor is it denied once the host is revoked")
		}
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
		s.awaitStatus("the file to be listed", func(r api.SwarmReport) bool { return r.Files == 2 })

		s.wantSeatsKept(honest, holders)
		s.awaitStatus("the hole to be counted", func(r api.SwarmReport) bool { return r.SlotsLost == 1 })
		s.putAgain(planted)
		s.awaitStatus("the copy to be retired", func(r api.SwarmReport) bool { return r.SlotsLost == 0 && r.CopiesRetired == 1 })
	})
}

// Such a file may have been acknowledged, so its holders get no allowance.
func TestAFileThatIsListedInARecoveryLeavesAHolderThatWillNotRepairIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		s.keeper.stop()
		liar := s.putFrontOn(holders[0])
		api.Prove.Handle(liar.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			return api.Answer{Proofs: make([][]byte, len(c.Offsets))}, nil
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
		found, err := api.Lookup.Do(t.Context(), rpctest.Client(t, s.operator), s.keeper.peer(), api.LookupRequest{CIDs: []slot.ContentID{victim.cid}, Fresh: true})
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
		if report, err := s.client.Stat(t.Context(), victim.cid); err != nil || report.State != api.FileWhole {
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
	api.Inventory.Handle(liar.Server, func(ctx context.Context, _ rpc.Caller, _ api.InventoryRequest) ([]api.Holding, error) {
		holdings, err := api.Inventory.Do(ctx, liar.client, liar.real, api.InventoryRequest{})
		for i := range holdings {
			holdings[i].Unlisted = len(claims)
		}
		return holdings, err
	})
	api.Describe.Handle(liar.Server, func(ctx context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
		d, err := api.Describe.Do(ctx, liar.client, liar.real, id)
		d.Unlisted = slices.Repeat(claims, times)
		return d, err
	})
	time.Sleep(2 * time.Duration(s.deadline)) // for the shelves to be sealed, and an inventory
}

// loseCatalogToLeague has the first k holders of a sealed file hide their seals, keep junk at
// the file's offset, and show that to a lost catalog. It returns the other holders, which are off.
func (s stored) loseCatalogToLeague() (honest []*node) {
	id, league := s.shelfOf(s.f, 0).Group, s.holders[:s.code.K]
	var labels []identity.Signed[group.Label]
	for i, h := range s.holders {
		s.awaitSealed(h, group.ShelfID{Group: id, Index: i})
		labels = append(labels, s.describe(h, group.ShelfID{Group: id, Index: i}).Label)
	}
	stop(s.keeper)
	stop(s.holders...)
	for i, h := range league {
		s.erase(h)
		s.start(h)
		_, err := askAsKeeper(s.swarm, api.OpenShelf, h, labels[i])
		s.must(err)
	}
	s.plant(s.newFile(1000), id, 0, league)
	s.loseCatalog()
	s.awaitStatus("the group to be found", func(r api.SwarmReport) bool { return r.Groups == 1 })
	return s.holders[s.code.K:]
}

func TestALeagueCannotKeepASealedFileOutOfALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		honest := s.loseCatalogToLeague()
		time.Sleep(s.deadline.Grace() / 2)
		for _, h := range honest {
			s.start(h)
		}
		s.awaitWhole(s.f)
	})
}

// A file is rescued only on its hosts' proofs.
func TestAFileThatALeagueKeptOutIsServedAndWarnedOfUntilItCanBeRescued(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		honest := s.loseCatalogToLeague()
		s.awaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == 1 })
		for _, h := range honest {
			api.Prove.Handle(s.putFrontOn(h).Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) {
				return api.Answer{}, rpc.Errorf(rpc.Unavailable, "not now")
			})
		}
		s.awaitFile(s.f)
		s.awaitWarning(s.f.cid.String())
		s.addHosts(len(honest))
		s.putAgain(s.f)
		s.awaitWhole(s.f)
	})
}

func TestAFileThatALeagueKeptOutOfItsListIsRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		honest := s.loseCatalogToLeague()
		s.awaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == 1 })
		for _, h := range honest {
			s.start(h)
		}
		s.awaitFile(s.f)
		time.Sleep(2 * time.Duration(s.deadline))
		if _, err := s.client.Stat(t.Context(), s.f.cid); err != nil || slices.Contains(s.swarm.holders(s.f), nil) {
			t.Fatalf("a file with k good slots has not been made whole (%v)", err)
		}
	})
}

// To the keepers this is just like a file that the other k holders have added.
func TestAFileThatItsOtherHoldersDenyAfterALostCatalogIsRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		s.keeper.stop()
		for _, h := range holders[s.code.K:] {
			liar := s.putFrontOn(h)
			api.Prove.Handle(liar.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				return api.Answer{Proofs: make([][]byte, len(c.Offsets))}, nil
			})
		}
		s.loseCatalog()
		time.Sleep(time.Duration(s.deadline))
		stop(holders...)
		s.awaitFile(f)
	})
}
