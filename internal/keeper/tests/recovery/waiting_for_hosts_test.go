package recovery_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestOldLabelsAreNoSeatsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		op, liar, labels := s.ByHand(s.Operator), s.Spare[0], map[group.ShelfID]api.Description{}
		for len(labels) < s.Code.N { // from stores that were given up
			entry, _ := s.Encode(rig.Random(rig.OwnGroup))
			offer := op.OfferAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}})
			if i := slices.Index(offer.Hosts, liar.Peer()); i >= 0 {
				id := group.ShelfID{Group: offer.ID.Group, Index: i}
				labels[id] = api.Description{Label: s.Describe(liar, id).Label, Places: group.List{{Entry: entry}}}
			}
		}
		rig.Stop(s.Holders...)
		s.ShowOnly(liar, labels)
		s.LoseCatalog()
		s.WantNeverDenied(s.F)
	})
}

func TestSeatsThatAreGivenDuringAWaitAreNoSeatsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.LoseCatalogAndRebuild(s.Most...)
		s.WantNeverDenied(rig.File{})
	})
}

// Every host here is honest. One remembers the mark of a stolen key, which has been removed.
func TestAForgedMarkDoesNotMakeNewSeatsCountAsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Keeper)
		rig.Stop(s.Most...)
		thief := s.Network.Keeper()
		s.Tell(s.Spare[0], api.News{Mark: identity.Sign(thief, group.Mark{Generation: math.MaxUint64})})
		s.RemoveKey(thief, s.Most...)
		s.LoseCatalogAndRebuild(s.Most...)
		s.WantNeverDenied(rig.File{})
	})
}

// No key is stolen. The first hosts to be heard were off while later generations began.
func TestALateMarkDoesNotMakeNewSeatsCountAsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Keeper)
		late := s.Spare[0]
		s.Tell(late, api.News{Mark: identity.Sign(s.Keeper.Self, group.Mark{Generation: 9 << 32})})
		time.Sleep(s.Deadline.Beat()) // for it to be saved
		s.LoseCatalogAndRebuild(append(slices.Clone(s.Most), late)...)
		s.Start(late)
		s.WantNeverDenied(rig.File{})
	})
}

// The mark is of the wait's own generation, at a revision that the catalog has not reached.
// A stolen key can sign one, and so can a catalog that is then put back from a snapshot.
func TestAMarkOfTheWaitsOwnGenerationDoesNotMakeNewSeatsCountAsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.LoseCatalogAndRebuild(s.Most...)
		told := s.Holders[s.Code.N-1]
		mark := s.MarkOf(told)
		mark.Revision += 1 << 20
		s.Tell(told, api.News{Mark: identity.Sign(s.Keeper.Self, mark)})
		s.WantNeverDenied(rig.File{})
	})
}

// Each has a shelf that it can prove, as an attacker's keys could by reading from the group.
func TestASeatIsHeardOnceThoughTwoHostsHaveItsShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		former := s.Most
		rig.Stop(former...)
		holders := s.AwaitWhole(s.F, former...)
		s.AwaitTallies(int64(s.Code.N), former...)
		rig.Stop(holders[len(former):]...)
		s.Keeper.Stop()
		for _, h := range former {
			s.Start(h)
		}
		s.LoseCatalog()
		s.WantNeverDenied(rig.File{})
	})
}

// The first hosts to be heard may have been off for long, or have saved an old tally.
func TestAWaitBeginsAgainWhenATallyIsNewerThanTheOneItWentBy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		forget := s.AddForgetfulWitnesses()
		s.AwaitTallies(0)
		early := s.Hosts[:s.Code.K]
		rig.Stop(early...)
		s.Await("them to be gone", func() bool { return s.Standing(early[1]) == api.Gone })
		f := s.Put(rig.OwnGroup)
		holders := s.AwaitWhole(f)
		s.AwaitTallies(int64(s.Code.N), early...)
		rig.Stop(s.Hosts...)
		rig.Stop(s.Keeper)
		forget()
		s.LoseCatalog()
		for _, h := range early {
			s.Start(h)
		}
		s.AwaitComplete() // nothing in reach knows better

		s.Start(s.HostsBut(slices.Concat(early, holders)...)[0])
		s.WantNeverDenied(f)
	})
}

// The catalog has by then counted as many seats itself, of files that were stored since.
func TestAWaitBeginsAgainForALateTallyThoughTheSwarmHasGrownSince(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		forget := s.AddForgetfulWitnesses()
		early := slices.Clone(s.Hosts[:s.Code.N])
		s.AwaitTallies(0)
		rig.Stop(early...)
		s.AddHosts(2)
		s.Await("them to be gone", func() bool { return s.Standing(early[s.Code.N-1]) == api.Gone })
		f := s.Put(rig.OwnGroup)
		holders := s.AwaitWhole(f)
		s.AwaitTallies(int64(s.Code.N), early...)
		rig.Stop(s.Hosts...)
		rig.Stop(s.Keeper)
		forget()
		s.LoseCatalog()
		for _, h := range early {
			s.Start(h)
		}
		s.AwaitComplete()
		s.Put(rig.OwnGroup)

		s.Start(s.HostsBut(slices.Concat(early, holders)...)[0])
		s.WantNeverDenied(f)
	})
}

// A list is recovered from the first k shelves to answer, and the other seats get holes.
// Their hosts are honest, and still have the shelves that are waited for.
func TestASeatIsHeardThoughItsFilesWereListedWithoutIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		f := s.Put(1000)
		holders := s.AwaitWhole(f)
		s.AwaitTallies(int64(s.Code.N))
		s.Keeper.Stop()
		first, late := holders[:s.Code.K], holders[s.Code.K:]
		rig.Stop(first...)
		var seated atomic.Int64
		var listed atomic.Bool
		for _, h := range late { // each answers once, which gives it its seat, and then not until the file is listed
			front, answered := s.PutFrontOn(h), new(atomic.Bool)
			api.Describe.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
				if !answered.Swap(true) {
					defer seated.Add(1)
				} else if !listed.Load() {
					return api.Description{}, errors.New("not now")
				}
				return api.Describe.Do(ctx, front.Client, front.Real, id)
			})
		}
		s.LoseCatalog()
		s.Await("the late hosts to show their shelves", func() bool { return seated.Load() == int64(len(late)) })
		for _, h := range first {
			s.Start(h)
		}
		s.AwaitFile(f)
		listed.Store(true)
		s.AwaitComplete()
	})
}

func TestASecondLossDoesNotMakeNewSeatsCountAsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		s.LoseCatalogAndRebuild(s.Most...)
		time.Sleep(s.Deadline.Grace()) // for the hosts to be told
		s.LoseCatalogAndRebuild(s.Most...)
		s.WantNeverDenied(rig.File{})
	})
}

// A repair in place gives a shelf a new label.
func TestAHostIsHeardThoughItsShelfWasLabelledAgainDuringTheWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		id := s.ShelfOf(s.F, 0).Group
		mark := s.MarkOf(s.LoseCatalogAndRebuild(s.Most...)[0])
		for i, h := range s.Most {
			label, err := s.Describe(s.Start(h), group.ShelfID{Group: id, Index: i}).Label.Peek()
			s.Must(err)
			label.Mark = mark
			_, err = rig.AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(s.Keeper.Self, label))
			s.Must(err)
		}
		s.AwaitComplete()
	})
}

func TestGroupsOfJunkThatARemovedKeyMadeAreNoSeatsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Keeper)
		rig.Stop(s.Holders...)
		thief, junk := s.Network.Keeper(), s.NewFile(1000)
		entry, _ := s.Encode(junk.Data)
		list, hosts := group.List{{Entry: entry}}, []rpc.Peer{s.Spare[0].Peer(), s.Spare[1].Peer()}
		for range s.Code.N {
			id, mark := group.NewID(), s.MarkOf(s.Spare[0])
			for i, h := range s.Spare[:s.Code.K] {
				label := group.Label{Mark: mark, Shelf: group.ShelfID{Group: id, Index: i}, Code: s.Code, Host: h.Self.ID()}
				_, err := rig.AskAsKeeper(s.Swarm, api.OpenShelf, h, identity.Sign(thief, label))
				s.Must(err)
				s.Upload(junk, identity.Sign(thief, api.Ticket{Group: id, Places: group.List{list[0]}, Operator: s.Operator.ID()}), hosts, i)
				seal := identity.Sign(thief, group.Seal{Mark: mark, Group: id, Contents: list.Contents()})
				_, err = rig.AskAsKeeper(s.Swarm, api.SealShelf, h, api.SealOrder{Index: i, Seal: seal, List: list.Encode()})
				s.Must(err)
			}
		}
		s.RemoveKey(thief, s.Holders...)
		s.LoseCatalog()
		s.WantNeverDenied(s.F)
	})
}

func TestAHostThatHasLostItsDiskIsNotHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Keeper)
		rig.Stop(s.Holders...)
		for _, h := range s.Holders[1:] {
			s.Erase(h)
			s.Start(h)
		}
		s.LoseCatalog()
		s.WantNeverDenied(s.F)
	})
}

func TestAHostThatHasLostOnlyItsMemoryIsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		rig.Stop(s.Keeper)
		for _, h := range s.Holders {
			h.Stop()
			s.Must(h.Files().Remove("memory"))
			s.Start(h)
		}
		s.LoseCatalog()
		s.AwaitComplete()
	})
}

// [returnWithBadTrash] ends any second wait, so it cannot tell if one had no cause.
func TestAHostThatReturnsWithNoLaterMarkBeginsNoSecondWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		empty := rig.NewSwarm(t)
		restore := empty.Backup(empty.Keeper)
		s := rig.StoreIn(empty)
		rig.Stop(s.Holders...)
		time.Sleep(s.Deadline.Grace()) // for the others to hear of all that these had
		rig.Stop(s.Keeper)
		restore()
		s.Start(s.Keeper)
		if time.Sleep(time.Duration(s.Deadline)); !s.AnyStatus().AwaitsHosts {
			t.Fatal("there is no first wait")
		}
		s.EndWait()
		s.Start(s.Holders[0])
		if time.Sleep(time.Duration(s.Deadline)); s.AnyStatus().AwaitsHosts {
			t.Error("the keeper waits for hosts again")
		}
	})
}
