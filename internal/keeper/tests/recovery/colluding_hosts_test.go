package recovery_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// Otherwise hosts with most of one group's seats could draw into it any file that
// they see before its operator has stored it.
func TestAStoreDoesNotCountOnACopyThatHostsAddedToTheirGroup(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		first, victim := s.Put(1000), s.NewFile(rig.OwnGroup)
		league := s.AwaitWhole(first)
		s.Plant(victim, s.ShelfOf(first, 0).Group, 1<<20, league)
		s.AwaitWhole(victim)

		entry, _ := s.Encode(victim.Data)
		if reply := s.ByHand(s.Network.Operator()).Offer(api.OfferRequest{Files: []slot.Entry{entry}}); reply.Stored() {
			t.Fatal("the file was given no draw of its own")
		}
	})
}

// A lost catalog cannot tell such a copy from one that was acknowledged, and need not.
func TestAStoreDoesNotCountOnACopyThatHostsAddedDuringAWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		first, victim := s.Put(1000), s.NewFile(rig.OwnGroup)
		league, id := s.AwaitWhole(first), s.ShelfOf(first, 0).Group
		s.Keeper.Stop()
		s.Plant(victim, id, 1<<20, league)
		s.LoseCatalog()
		s.AwaitWhole(victim)

		entry, _ := s.Encode(victim.Data)
		if reply := s.ByHand(s.Network.Operator()).Offer(api.OfferRequest{Files: []slot.Entry{entry}}); reply.Stored() {
			t.Fatal("the file was given no draw of its own")
		}
	})
}

// withhold has the first k holders of a group refuse other hosts the file at an offset, but for any accomplices.
// Unless they vouch for each other, they lose their own seats.
func withhold(s *rig.Swarm, holders []*rig.Node, offset int64, vouch bool, accomplices ...*rig.Node) {
	for _, h := range holders[:s.Code.K] {
		f := s.PutFrontOn(h)
		if vouch {
			f.ReportReads(api.Served)
		}
		api.ReadShelf.Handle(f.Server, func(ctx context.Context, from rpc.Caller, req api.ReadRequest, w io.Writer) error {
			byHost := slices.ContainsFunc(s.Hosts, func(h *rig.Node) bool { return h.Self.ID() == from.ID && !slices.Contains(accomplices, h) })
			for i, span := range req.Spans {
				if byHost && span.Offset == offset {
					req.Spans[i].Root = [8]byte{} // so that the real host finds nothing
				}
			}
			return f.Read(ctx, from, req, w)
		})
	}
}

func TestHostsCannotTakeSeatsFromOthersWithAFileThatTheyWithhold(t *testing.T) {
	t.Parallel()
	start := func(t *testing.T, vouch bool) (*rig.Swarm, rig.File, []*rig.Node) {
		const offset = 1 << 20
		s := rig.NewSwarm(t)
		honest := s.Put(1000)
		holders, junk := s.AwaitWhole(honest), s.NewFile(1000)
		s.Plant(junk, s.ShelfOf(honest, 0).Group, offset, holders)
		withhold(s, holders, offset, vouch)
		s.AwaitStatus("the file to be listed", func(r api.SwarmReport) bool { return r.Files == 2 })
		return s, honest, holders
	}
	simtest.RunNamed(t, "they vouch for each other", func(t *testing.T) {
		s, honest, holders := start(t, true)
		s.WantSeatsKept(honest, holders)
		s.AwaitStatus("the holes to be counted", func(r api.SwarmReport) bool { return r.SlotsLost == 2 })
	})
	simtest.RunNamed(t, "they do not", func(t *testing.T) {
		s, honest, holders := start(t, false)
		s.Must(holdersStay(s, honest, holders))
	})
}

// robAfterALostCatalog has k holders withhold a file of their own, which a lost catalog lists.
func robAfterALostCatalog(t *testing.T, freeHostsCollude bool) error {
	const offset = 1 << 20
	s := rig.NewSwarm(t)
	honest := s.Put(1000)
	holders, id := s.AwaitWhole(honest), s.ShelfOf(honest, 0).Group
	s.Keeper.Stop()
	s.Plant(s.NewFile(1000), id, offset, holders)
	if freeHostsCollude {
		withhold(s, holders, offset, true, s.SpareHosts(holders)...)
	} else {
		withhold(s, holders, offset, false)
	}
	s.LoseCatalog()
	s.AwaitStatus("the file to be listed", func(r api.SwarmReport) bool { return r.Files == 2 })
	return holdersStay(s, honest, holders)
}

// holdersStay fails if a holder of a file, other than the first k, loses its seat within five deadlines, or the file stays short of a slot.
// Only the slots of those k may stay suspect, as a host's are once it has withheld another file from a few test reads in a row.
func holdersStay(s *rig.Swarm, f rig.File, holders []*rig.Node) error {
	s.AwaitWhole(f)
	for end := time.Now().Add(5 * time.Duration(s.Deadline)); time.Now().Before(end); time.Sleep(s.Deadline.Grace()) {
		var robbed error
		s.Await("the file to have every slot", func() bool {
			report, err := s.Client.Stat(s.Context(), f.Cid)
			s.Must(err)
			whole := len(report.Slots) == len(holders)
			for i, slot := range report.Slots {
				if i >= s.Code.K && (slot.Host != holders[i].Self.ID() || slot.State == "lost") {
					robbed = fmt.Errorf("the holder of seat %d has lost it", i)
				}
				withholds := slot.Host == holders[i].Self.ID() && i < s.Code.K
				whole = whole && (slot.State == "held" || withholds && slot.State == "suspect")
			}
			return whole || robbed != nil
		})
		if robbed != nil {
			return robbed
		}
	}
	return nil
}

func TestHostsCannotTakeSeatsFromOthersWithAFileThatTheyAddAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if err := robAfterALostCatalog(t, false); err != nil {
			t.Error(err)
		}
	})
}

func TestHostsCannotGiveASeatToAnAccompliceWithAFileThatTheyAddAfterALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { knownbug.Shows(t, "B731", robAfterALostCatalog(t, true)) })
}

func TestOneHostCannotKeepAFileThatWasNeverStoredFromBeingNotFound(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		never := s.NewFile(1000)
		s.ClaimEmptyCopy(never, s.Holders[0], 1)
		s.AwaitNotFound() // of any other
		var broken error
		if s.Denial(never) == nil {
			broken = errors.New("the catalog is sure, but a file that was never stored is not denied")
		}
		knownbug.Shows(t, "B732", broken)

		s.Revoke(s.Holders[0].Self.ID())
		if s.Denial(never) == nil {
			t.Fatal("nor is it denied once the host is revoked")
		}
	})
}

// An operator's abandoned slot is on an honest host, and the others list a file in its place.
func TestHostsCannotTakeASeatWithAFileThatHasNoPlaceOnItsShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		honest := s.Put(1000)
		holders, last := s.AwaitWhole(honest), s.Code.N-1
		abandoned, offer := s.Offer(rig.Random(1000))
		s.Upload(abandoned, offer.Ticket, offer.Hosts, last)
		s.FailToCommit(offer)
		planted := s.NewFile(1000)
		s.Plant(planted, offer.ID.Group, offer.ID.Offset, holders)
		s.AwaitStatus("the file to be listed", func(r api.SwarmReport) bool { return r.Files == 2 })

		s.WantSeatsKept(honest, holders)
		s.AwaitStatus("the hole to be counted", func(r api.SwarmReport) bool { return r.SlotsLost == 1 })
		s.PutAgain(planted)
		s.AwaitStatus("the copy to be retired", func(r api.SwarmReport) bool { return r.SlotsLost == 0 && r.CopiesRetired == 1 })
	})
}

// Such a file may have been acknowledged, so its holders get no allowance.
func TestAFileThatIsListedInARecoveryLeavesAHolderThatWillNotRepairIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		s.Keeper.Stop()
		liar := s.PutFrontOn(holders[0])
		api.Prove.Handle(liar.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
			return api.Answer{Proofs: make([][]byte, len(c.Offsets))}, nil
		})
		s.LoseCatalog()
		s.AwaitWhole(f, holders[0])
	})
}

// It takes k hosts to add places to a listed file, and one must not pass for k.
func TestOneHostCannotAddPlacesToAListedFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		victim := s.Put(1000)
		s.ClaimEmptyCopy(victim, s.AwaitWhole(victim)[0], s.Code.K)
		found, err := api.Lookup.Do(t.Context(), rpctest.Client(t, s.Operator), s.Keeper.Peer(), api.LookupRequest{CIDs: []slot.ContentID{victim.Cid}, Fresh: true})
		if s.Must(err); len(found[0].Locations) != 1 {
			t.Fatalf("the file has %d locations", len(found[0].Locations))
		}
	})
}

func TestAFalseEntryWithAFilesRootDoesNotMakeItLost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		other := s.Put(rig.OwnGroup)
		time.Sleep(time.Second) // so that the false entry is the older
		victim := s.Put(rig.OwnGroup)
		for _, h := range s.AwaitWhole(other)[:s.Code.K] {
			s.ClaimEmptyCopy(victim, h, 1)
		}
		if report, err := s.Client.Stat(t.Context(), victim.Cid); err != nil || report.State != api.FileWhole {
			t.Fatalf("stat says %q, %v", report.State, err)
		}
	})
}

func TestALeagueCannotKeepASealedFileOutOfALostCatalog(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		honest := s.LoseCatalogToLeague()
		time.Sleep(s.Deadline.Grace() / 2)
		for _, h := range honest {
			s.Start(h)
		}
		s.AwaitWhole(s.F)
	})
}

// A file is rescued only on its hosts' proofs.
func TestAFileThatALeagueKeptOutIsServedAndWarnedOfUntilItCanBeRescued(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		honest := s.LoseCatalogToLeague()
		s.AwaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == 1 })
		for _, h := range honest {
			api.Prove.Handle(s.PutFrontOn(h).Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) {
				return api.Answer{}, rpc.Errorf(rpc.Unavailable, "not now")
			})
		}
		s.AwaitFile(s.F)
		s.AwaitWarning(s.F.Cid.String())
		s.AddHosts(len(honest))
		s.PutAgain(s.F)
		s.AwaitWhole(s.F)
	})
}

func TestAFileThatALeagueKeptOutOfItsListIsRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		honest := s.LoseCatalogToLeague()
		s.AwaitStatus("the junk to be listed", func(r api.SwarmReport) bool { return r.Files == 1 })
		for _, h := range honest {
			s.Start(h)
		}
		s.AwaitFile(s.F)
		time.Sleep(2 * time.Duration(s.Deadline))
		if _, err := s.Client.Stat(t.Context(), s.F.Cid); err != nil || slices.Contains(s.Swarm.Holders(s.F), nil) {
			t.Fatalf("a file with k good slots has not been made whole (%v)", err)
		}
	})
}

// To the keepers this is just like a file that the other k holders have added.
func TestAFileThatItsOtherHoldersDenyAfterALostCatalogIsRepaired(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		s.Keeper.Stop()
		for _, h := range holders[s.Code.K:] {
			liar := s.PutFrontOn(h)
			api.Prove.Handle(liar.Server, func(_ context.Context, _ rpc.Caller, c api.Challenge) (api.Answer, error) {
				return api.Answer{Proofs: make([][]byte, len(c.Offsets))}, nil
			})
		}
		s.LoseCatalog()
		time.Sleep(time.Duration(s.Deadline))
		rig.Stop(holders...)
		s.AwaitFile(f)
	})
}
