package keeper_test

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
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of hosts that try to make a lost catalog seem complete.

// stored is a swarm with one file, in a group of its own, whose seats the hosts have been told of.
type stored struct {
	*swarm
	f       file
	holders []*node // by index
	most    []*node // the first n−k of them: as many as the file can do without
	spare   []*node // the other hosts
}

func newStored(t *testing.T) stored { return storeIn(newSwarm(t)) }

func storeIn(empty *swarm) stored {
	s := stored{swarm: empty}
	s.f = s.put(ownGroup)
	s.holders = s.awaitWhole(s.f)
	s.most, s.spare = s.holders[:s.code.N-s.code.K], s.hostsBut(s.holders...)
	s.awaitTallies(int64(s.code.N))
	return s
}

// loseCatalogAndRebuild returns once the seats of some hosts, which are off, have gone to others.
func (s stored) loseCatalogAndRebuild(away ...*node) []*node {
	stop(away...)
	s.loseCatalog()
	return s.awaitWhole(s.f, away...)
}

// markOf returns the highest mark that a host has seen.
func (s *swarm) markOf(h *node) group.Mark {
	reply, err := askAsKeeper(s, api.PingForMark, h, api.PingRequest{AskMark: true})
	s.must(err)
	mark, _, err := reply.Mark.OpenPast(s.keeper.self.Trust())
	s.must(err)
	return mark
}

func (s *swarm) tell(h *node, news api.News) {
	_, err := askAsKeeper(s, api.Ping, h, api.PingRequest{News: &news})
	s.must(err)
}

// removeKey has the hosts that are running, all but those given, adopt a set without a key.
func (s *swarm) removeKey(key *identity.Self, off ...*node) {
	without := s.network.Set(2, s.code, s.deadline, key.ID())
	for _, h := range s.hostsBut(off...) {
		_, err := askAsKeeper(s, api.AdoptSet, h, without)
		s.must(err)
	}
}

// wantNeverDenied fails if a file is anything but unavailable in the next two deadlines.
func (s *swarm) wantNeverDenied(f file) {
	s.Helper()
	s.awaitWarning("have been heard")
	for end := time.Now().Add(2 * time.Duration(s.deadline)); time.Now().Before(end); time.Sleep(s.deadline.Grace()) {
		s.wantUnavailable(f)
	}
}

// showOnly has a host claim to hold just the shelves that are described.
func (s *swarm) showOnly(h *node, shelves map[group.ShelfID]api.Description) {
	f := s.putFrontOn(h)
	api.Inventory.Handle(f.Server, func(context.Context, rpc.Caller, api.InventoryRequest) (all []api.Holding, _ error) {
		for id := range shelves {
			all = append(all, api.Holding{Shelf: id})
		}
		return all, nil
	})
	api.Describe.Handle(f.Server, func(_ context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
		return shelves[id], nil
	})
}

func TestOldLabelsAreNoSeatsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		op, liar, labels := s.byHand(s.operator), s.spare[0], map[group.ShelfID]api.Description{}
		for len(labels) < s.code.N { // from stores that were given up
			entry, _ := s.encode(random(ownGroup))
			offer := op.offerAndAbandon(api.OfferRequest{Files: []slot.Entry{entry}})
			if i := slices.Index(offer.Hosts, liar.peer()); i >= 0 {
				id := group.ShelfID{Group: offer.ID.Group, Index: i}
				labels[id] = api.Description{Label: s.describe(liar, id).Label, Places: group.List{{Entry: entry}}}
			}
		}
		stop(s.holders...)
		s.showOnly(liar, labels)
		s.loseCatalog()
		s.wantNeverDenied(s.f)
	})
}

func TestSeatsThatAreGivenDuringAWaitAreNoSeatsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.loseCatalogAndRebuild(s.most...)
		s.wantNeverDenied(file{})
	})
}

// Every host here is honest. One remembers the mark of a stolen key, which has been removed.
func TestAForgedMarkDoesNotMakeNewSeatsCountAsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.keeper)
		stop(s.most...)
		thief := s.network.Keeper()
		s.tell(s.spare[0], api.News{Mark: identity.Sign(thief, group.Mark{Generation: math.MaxUint64})})
		s.removeKey(thief, s.most...)
		s.loseCatalogAndRebuild(s.most...)
		s.wantNeverDenied(file{})
	})
}

// No key is stolen. The first hosts to be heard were off while later generations began.
func TestALateMarkDoesNotMakeNewSeatsCountAsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.keeper)
		late := s.spare[0]
		s.tell(late, api.News{Mark: identity.Sign(s.keeper.self, group.Mark{Generation: 9 << 32})})
		time.Sleep(s.deadline.Beat()) // for it to be saved
		s.loseCatalogAndRebuild(append(slices.Clone(s.most), late)...)
		s.start(late)
		s.wantNeverDenied(file{})
	})
}

// The mark is of the wait's own generation, at a revision that the catalog has not reached.
// A stolen key can sign one, and so can a catalog that is then put back from a snapshot.
func TestAMarkOfTheWaitsOwnGenerationDoesNotMakeNewSeatsCountAsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.loseCatalogAndRebuild(s.most...)
		told := s.holders[s.code.N-1]
		mark := s.markOf(told)
		mark.Revision += 1 << 20
		s.tell(told, api.News{Mark: identity.Sign(s.keeper.self, mark)})
		s.wantNeverDenied(file{})
	})
}

// Each has a shelf that it can prove, as an attacker's keys could by reading from the group.
func TestASeatIsHeardOnceThoughTwoHostsHaveItsShelf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		former := s.most
		stop(former...)
		holders := s.awaitWhole(s.f, former...)
		s.awaitTallies(int64(s.code.N), former...)
		stop(holders[len(former):]...)
		s.keeper.stop()
		for _, h := range former {
			s.start(h)
		}
		s.loseCatalog()
		s.wantNeverDenied(file{})
	})
}

// The first hosts to be heard may have been off for long, or have saved an old tally.
func TestAWaitBeginsAgainWhenATallyIsNewerThanTheOneItWentBy(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		forget := s.addForgetfulWitnesses()
		s.awaitTallies(0)
		early := s.hosts[:s.code.K]
		stop(early...)
		s.await("them to be gone", func() bool { return s.standing(early[1]) == api.Gone })
		f := s.put(ownGroup)
		holders := s.awaitWhole(f)
		s.awaitTallies(int64(s.code.N), early...)
		stop(s.hosts...)
		stop(s.keeper)
		forget()
		s.loseCatalog()
		for _, h := range early {
			s.start(h)
		}
		s.awaitComplete() // nothing in reach knows better

		s.start(s.hostsBut(slices.Concat(early, holders)...)[0])
		s.wantNeverDenied(f)
	})
}

// The catalog has by then counted as many seats itself, of files that were stored since.
func TestAWaitBeginsAgainForALateTallyThoughTheSwarmHasGrownSince(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		forget := s.addForgetfulWitnesses()
		early := slices.Clone(s.hosts[:s.code.N])
		s.awaitTallies(0)
		stop(early...)
		s.addHosts(2)
		s.await("them to be gone", func() bool { return s.standing(early[s.code.N-1]) == api.Gone })
		f := s.put(ownGroup)
		holders := s.awaitWhole(f)
		s.awaitTallies(int64(s.code.N), early...)
		stop(s.hosts...)
		stop(s.keeper)
		forget()
		s.loseCatalog()
		for _, h := range early {
			s.start(h)
		}
		s.awaitComplete()
		s.put(ownGroup)

		s.start(s.hostsBut(slices.Concat(early, holders)...)[0])
		s.wantNeverDenied(f)
	})
}

// A list is recovered from the first k shelves to answer, and the other seats get holes.
// Their hosts are honest, and still have the shelves that are waited for.
func TestASeatIsHeardThoughItsFilesWereListedWithoutIt(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		s.awaitTallies(int64(s.code.N))
		s.keeper.stop()
		first, late := holders[:s.code.K], holders[s.code.K:]
		stop(first...)
		var seated atomic.Int64
		var listed atomic.Bool
		for _, h := range late { // each answers once, which gives it its seat, and then not until the file is listed
			front, answered := s.putFrontOn(h), new(atomic.Bool)
			api.Describe.Handle(front.Server, func(ctx context.Context, _ rpc.Caller, id group.ShelfID) (api.Description, error) {
				if !answered.Swap(true) {
					defer seated.Add(1)
				} else if !listed.Load() {
					return api.Description{}, errors.New("not now")
				}
				return api.Describe.Do(ctx, front.client, front.real, id)
			})
		}
		s.loseCatalog()
		s.await("the late hosts to show their shelves", func() bool { return seated.Load() == int64(len(late)) })
		for _, h := range first {
			s.start(h)
		}
		s.awaitFile(f)
		listed.Store(true)
		s.awaitComplete()
	})
}

func TestASecondLossDoesNotMakeNewSeatsCountAsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		s.loseCatalogAndRebuild(s.most...)
		time.Sleep(s.deadline.Grace()) // for the hosts to be told
		s.loseCatalogAndRebuild(s.most...)
		s.wantNeverDenied(file{})
	})
}

// All the hosts that the first wait is for come back, but they never had this file.
func TestAFileThatIsStoredDuringAWaitIsNotDeniedAfterASecondLoss(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		forget := s.addForgetfulWitnesses()
		s.addHost()
		s.addHost() // so that one has no seat, and is there to bring the news
		stop(s.most...)
		s.loseCatalog()
		s.awaitWarning("2 of 4 seats")
		stop(s.holders...)
		time.Sleep(s.deadline.Day()) // The hosts that are left have no shelf to show their age.
		second := s.put(ownGroup)
		away := s.awaitWhole(second)
		time.Sleep(s.deadline.Grace()) // for the hosts to be told
		stop(s.keeper)
		stop(away...)
		forget()
		for _, h := range s.holders {
			s.start(h)
		}
		s.loseCatalog()
		s.wantNeverDenied(second)
	})
}

// A repair in place gives a shelf a new label.
func TestAHostIsHeardThoughItsShelfWasLabelledAgainDuringTheWait(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		id := s.shelfOf(s.f, 0).Group
		mark := s.markOf(s.loseCatalogAndRebuild(s.most...)[0])
		for i, h := range s.most {
			label, err := s.describe(s.start(h), group.ShelfID{Group: id, Index: i}).Label.Peek()
			s.must(err)
			label.Mark = mark
			_, err = askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(s.keeper.self, label))
			s.must(err)
		}
		s.awaitComplete()
	})
}

func TestGroupsOfJunkThatARemovedKeyMadeAreNoSeatsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.keeper)
		stop(s.holders...)
		thief, junk := s.network.Keeper(), s.newFile(1000)
		entry, _ := s.encode(junk.data)
		list, hosts := group.List{{Entry: entry}}, []rpc.Peer{s.spare[0].peer(), s.spare[1].peer()}
		for range s.code.N {
			id, mark := group.NewID(), s.markOf(s.spare[0])
			for i, h := range s.spare[:s.code.K] {
				label := group.Label{Mark: mark, Shelf: group.ShelfID{Group: id, Index: i}, Code: s.code, Host: h.self.ID()}
				_, err := askAsKeeper(s.swarm, api.OpenShelf, h, identity.Sign(thief, label))
				s.must(err)
				s.upload(junk, identity.Sign(thief, api.Ticket{Group: id, Places: group.List{list[0]}, Operator: s.operator.ID()}), hosts, i)
				seal := identity.Sign(thief, group.Seal{Mark: mark, Group: id, Contents: list.Contents()})
				_, err = askAsKeeper(s.swarm, api.SealShelf, h, api.SealOrder{Index: i, Seal: seal, List: list.Encode()})
				s.must(err)
			}
		}
		s.removeKey(thief, s.holders...)
		s.loseCatalog()
		s.wantNeverDenied(s.f)
	})
}

func TestAHostThatHasLostItsDiskIsNotHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.keeper)
		stop(s.holders...)
		for _, h := range s.holders[1:] {
			s.erase(h)
			s.start(h)
		}
		s.loseCatalog()
		s.wantNeverDenied(s.f)
	})
}

func TestAHostThatHasLostOnlyItsMemoryIsHeard(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newStored(t)
		stop(s.keeper)
		for _, h := range s.holders {
			h.stop()
			s.must(h.files().Remove("memory"))
			s.start(h)
		}
		s.loseCatalog()
		s.awaitComplete()
	})
}
