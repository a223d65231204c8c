package keeper_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// These are the ways in which the catalog and the shelves have come to disagree.
// Each must end with every file fetched, every slot proved, and a true status.

// The keeper and k hosts share a machine, and it is restored from a snapshot while
// the other hosts are off. Nothing that is running knows of the second file.
func TestASnapshotOfAKeeperAndKHostsLosesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		first := s.put(1000)
		machine := append([]*node{s.keeper}, s.awaitWhole(first)[:s.code.K]...)
		shelf := s.shelfOf(first, 0)
		var restores []func()
		for _, n := range machine {
			restores = append(restores, s.backup(n))
		}
		second := s.put(1000)
		s.awaitSealed(machine[1], shelf)

		stop(append(s.hosts, s.keeper)...)
		for i, n := range machine {
			restores[i]()
			s.start(n)
		}
		others := s.hostsBut(machine...)
		s.awaitSealed(machine[1], shelf)
		s.await("the other hosts to be gone", func() bool { return s.standing(others[0]) == api.Gone })
		s.wantUnavailable(second)
		s.awaitWarning("have been heard")

		for _, h := range others {
			s.start(h)
		}
		s.awaitAllWell(first, second)
	})
}

// The copy takes the live keeper's open groups for those of a dead one.
func TestACopyOfTheKeeperThatIsStartedElsewhereLosesNoFile(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		files := []file{s.put(1000)}
		holder, shelf := s.awaitWhole(files[0])[0], s.shelfOf(files[0], 0)
		rehearsal, _ := s.newKeeper(s.keeper.self)
		s.snapshot(s.keeper)(rehearsal)
		s.start(rehearsal)

		// The stores keep the group from being sealed by its own keeper.
		s.await("the copy to seal the group", func() bool {
			files = append(files, s.put(1000))
			return s.describe(holder, shelf).Seal != nil
		})
		files = append(files, s.put(1000))
		rehearsal.stop()
		s.awaitAllWell(files...)
	})
}

func TestALostCatalogDeniesNoFileWhileItsHostsAreAway(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		s.awaitTallies(int64(s.code.N))
		stop(holders...)
		s.loseCatalog()

		// More than k hosts are heard, and then no more come.
		s.awaitWarning("0 of 4 seats")
		time.Sleep(2 * s.deadline.Grace())
		s.wantUnavailable(f)

		for _, h := range holders {
			s.start(h)
		}
		s.awaitAllWell(f)
	})
}

// Otherwise a lost catalog would never hear a slow host, and would give its seats away.
func TestAHostIsEnrolledThoughItHangsUpBeforeItAnswersTheCallBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newPatientSwarm(t)
		self := s.network.Anyone()
		c, slow := rpctest.Client(t, self), rpctest.Start(t, self)
		joining, hangUp := context.WithCancel(t.Context())
		api.Ping.Handle(slow.Server, func(ctx context.Context, _ rpc.Caller, _ api.PingRequest) (api.PingReply, error) {
			hangUp()
			pause.For(ctx, time.Second)
			return api.PingReply{Boot: 1}, ctx.Err()
		})
		api.Join.Do(joining, c, s.keeper.peer(), api.JoinRequest{Addr: slow.Peer.Addr})
		s.awaitStatus("it to be enrolled", func(status api.SwarmReport) bool { return len(status.Hosts) > len(s.hosts) })
	})
}

// With one shelf to go by, the group is sealed empty, and gives up its seats.
func TestAnOpenGroupThatALostCatalogSealedEmptyGetsItsFileBack(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		holders, shelf := s.awaitWhole(f), s.shelfOf(f, 0)
		stop(holders[1:]...)
		s.loseCatalog()

		s.awaitSealed(holders[0], shelf)
		s.awaitStatus("the group to have no seats", func(status api.SwarmReport) bool { return status.Groups == 0 })
		s.wantUnavailable(f)
		for _, h := range holders[1:] {
			s.start(h)
		}
		s.awaitAllWell(f)
	})
}

func TestAnOpenGroupIsRepairedWhileALostCatalogWaitsForHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f := s.put(1000)
		dead := s.awaitWhole(f)[:s.code.N-s.code.K]
		s.awaitTallies(int64(s.code.N))
		stop(dead...)
		s.loseCatalog()
		for range s.code.K {
			s.joinAndShowNothing()
		}

		s.awaitWhole(f, dead...)
		s.awaitWarning("2 of 4 seats") // the two that were rebuilt say nothing of the dead hosts
		s.wantUnavailable(file{cid: client.ContentID{1}})
		if ended, err := api.EndWait.Do(t.Context(), rpctest.Client(t, s.network.Admin), s.keeper.peer(), api.EndWaitRequest{AcceptLoss: true}); err != nil || ended.SeatsUnheard != 2 {
			t.Fatalf("ending the wait gives %+v, %v", ended, err)
		}
		s.awaitComplete()
		s.awaitAllWell(f)
	})
}

func TestAStrayShelfPutsInDoubtOnlyTheFileThatItShows(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		stray, offer := s.offer(random(1000))
		s.upload(stray, offer.Ticket, offer.Hosts, 0)
		s.failToCommit(offer)
		holder := s.hostOf(offer.Hosts[0])
		holder.stop()
		s.await("the empty shelves to go", func() bool {
			return !slices.ContainsFunc(s.hostsBut(holder), func(h *node) bool { return len(s.shelvesOn(h)) > 0 })
		})
		s.loseCatalog()
		s.start(holder)

		s.awaitComplete()
		s.wantUnavailable(stray)
		s.awaitWarning(stray.cid.String())
		s.putAgain(stray)
		s.awaitAllWell(stray)
	})
}

func TestAnUnlistedFileIsNotDeniedOnceItsSlotHasBeenHandedOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		listed := s.put(1000)
		unlisted, offer := s.offer(random(1000))
		s.upload(unlisted, offer.Ticket, offer.Hosts, 0)
		s.failToCommit(offer)
		old := s.hostOf(offer.Hosts[0])
		old.stop()
		s.awaitWhole(listed, old)

		s.start(old)
		s.await("the old shelf to be handed over", func() bool { return len(s.shelvesOn(old)) == 0 })
		old.stop()
		s.start(old) // so that its next inventory is now
		for end := time.Now().Add(s.deadline.Grace()); time.Now().Before(end); time.Sleep(s.deadline.Beat()) {
			if _, err := s.client.Stat(t.Context(), unlisted.cid); client.CodeOf(err) == client.NotFound {
				t.Fatal(err)
			}
		}
	})
}

// The keeper cannot tell such a file from one whose commit it has forgotten.
func TestAFileThatKShelvesProveJoinsAListThatWasIndexed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		listed := s.put(1000)
		late, offer := s.offer(random(1000))
		s.upload(late, offer.Ticket, offer.Hosts, 1, 3)
		s.failToCommit(offer)

		s.await("the file to be listed", func() bool {
			_, err := s.client.Stat(t.Context(), late.cid)
			return err == nil
		})
		s.awaitAllWell(listed, late)
		for i, h := range s.awaitWhole(late) {
			if h.peer() != offer.Hosts[i] {
				t.Errorf("seat %d was taken from its host", i)
			}
			s.await("the longer list", func() bool {
				d := s.describe(h, group.ShelfID{Group: offer.ID.Group, Index: i})
				return d.Seal != nil && slices.ContainsFunc(d.Places, func(p group.Place) bool { return p.Entry.CID == late.cid })
			})
		}
	})
}

// Only a keeper's bug, or its stolen key, gives out one offset twice.
func TestOfTwoFilesAtOneOffsetOneIsListedAndBothAreServed(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		one, offer := s.offer(random(1000))
		ticket, err := offer.Ticket.Peek()
		s.must(err)
		other := file{data: random(1000)}
		ticket.Places[0].Entry, _ = s.encode(other.data)
		other.cid = ticket.Places[0].Entry.CID
		s.upload(one, offer.Ticket, offer.Hosts, 0, 1)
		s.upload(other, identity.Sign(s.keeper.self, ticket), offer.Hosts, 2, 3)
		s.failToCommit(offer)

		isListed := func(f file) bool { return !slices.Contains(s.holders(f), nil) }
		s.await("one file to be whole", func() bool { return isListed(one) || isListed(other) })
		if isListed(other) {
			one, other = other, one
		}
		s.awaitWarning(other.cid.String())
		s.awaitFile(other)
		s.putAgain(other)
		s.awaitAllWell(one, other)
	})
}

// Three shelves of six are too few to list a file in a recovery's first grace. If the group were then sealed empty, it would give up its seats.
func TestABriefSilenceCostsNoSeatInAGroupThatALostCatalogFindsEmpty(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := startSwarmOf(t, 6, 10, settings.DefaultDeadline, false)
		f := s.put(1000)
		holders := s.awaitWhole(f)
		s.awaitTallies(int64(s.code.N))
		stop(holders...)
		s.loseCatalog()
		time.Sleep(s.deadline.Grace() / 5) // so that these hosts' inventories do not fall just as the grace ends
		for _, h := range holders[:3] {
			s.start(h)
		}
		time.Sleep(s.deadline.Grace() * 7 / 10)
		holders[0].stop()
		time.Sleep(s.deadline.Grace() * 3 / 4)
		s.start(holders[0])
		time.Sleep(2 * s.deadline.Grace())

		if s.awaitWhole(f, holders[3:]...)[0] != holders[0] {
			t.Error("a host that was silent for three quarters of a grace has lost its seat")
		}
	})
}

func stop(nodes ...*node) {
	for _, n := range nodes {
		n.stop()
	}
}

func (s *swarm) loseCatalog() {
	s.keeper.stop()
	s.erase(s.keeper)
	s.start(s.keeper)
}

// joinAndShowNothing adds a stranger that answers pings, and nothing else. It returns the stranger's client.
func (s *swarm) joinAndShowNothing() *rpc.Client {
	self := s.network.Anyone()
	c, stranger := rpctest.Client(s.T, self), rpctest.Start(s.T, self)
	api.Ping.Handle(stranger.Server, func(context.Context, rpc.Caller, api.PingRequest) (api.PingReply, error) {
		return api.PingReply{Boot: 1}, nil
	})
	s.await("a stranger to join", func() bool {
		_, err := api.Join.Do(s.Context(), c, s.keeper.peer(), api.JoinRequest{Addr: stranger.Peer.Addr})
		return err == nil
	})
	return c
}

func (s *swarm) hostsBut(some ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(s.hosts), func(h *node) bool { return slices.Contains(some, h) })
}

func (s *swarm) hostOf(peer rpc.Peer) *node {
	return s.hosts[slices.IndexFunc(s.hosts, func(h *node) bool { return h.self.ID() == peer.ID })]
}

// askAsKeeper makes one call to a host with the keeper's key.
func askAsKeeper[Req, Reply any](s *swarm, call rpc.Call[Req, Reply], h *node, req Req) (Reply, error) {
	c := rpc.NewClient(s.keeper.self, rpc.ClientOptions{Dial: rpctest.Dial(s.T)})
	defer c.Close()
	return call.Do(s.Context(), c, h.peer(), req)
}

// describe returns nothing for a shelf that the host does not have.
func (s *swarm) describe(h *node, shelf group.ShelfID) api.Description {
	d, _ := askAsKeeper(s, api.Describe, h, shelf)
	return d
}

func (s *swarm) awaitSealed(h *node, shelf group.ShelfID) {
	s.Helper()
	s.await("a shelf to be sealed", func() bool { return s.describe(h, shelf).Seal != nil })
}

// awaitTallies waits until every host but those given has a tally by which they hold so many seats.
func (s *swarm) awaitTallies(seats int64, but ...*node) {
	s.Helper()
	for _, h := range s.hostsBut(but...) {
		s.await("a host to be told of the seats", func() bool {
			reply, _ := askAsKeeper(s, api.PingForMark, h, api.PingRequest{AskMark: true})
			tally, ok := reply.Tally.Open(s.keeper.self.Trust())
			var named int64
			for _, holder := range tally.Holders {
				if !slices.Contains(but, s.hostOf(rpc.Peer{ID: holder.Host})) {
					named += holder.Seats
				}
			}
			return ok && named == seats
		})
	}
}

// offer gets a ticket for a file, and sends nothing.
func (s *swarm) offer(data []byte) (f file, offer api.OfferReply) {
	entry, _ := s.encode(data)
	c := rpctest.Client(s.T, s.operator)
	s.await("a ticket", func() bool {
		var err error
		offer, err = api.Offer.Do(s.Context(), c, s.keeper.peer(), api.OfferRequest{Files: []slot.Entry{entry}})
		return err == nil && !offer.MustWait()
	})
	return file{entry.CID, data}, offer
}

func (s *swarm) upload(f file, ticket identity.Signed[api.Ticket], hosts []rpc.Peer, indexes ...int) {
	_, slots := s.encode(f.data)
	c := rpctest.Client(s.T, s.operator)
	for _, i := range indexes {
		_, err := api.PutSlot.Do(s.Context(), c, hosts[i], api.SlotUpload{Ticket: ticket, Index: i}, bytes.NewReader(slots[i]), int64(len(slots[i])))
		s.must(err)
	}
}

// failToCommit has the slots that were sent proved, which makes their hosts keep them.
func (s *swarm) failToCommit(offer api.OfferReply) {
	reply, err := api.Commit.Do(s.Context(), rpctest.Client(s.T, s.operator), s.keeper.peer(), offer.ID)
	if s.must(err); reply.Stored {
		s.Fatal("a store with missing slots was acknowledged")
	}
}

func (s *swarm) putAgain(f file) {
	_, err := s.client.Put(s.Context(), bytes.NewReader(f.data), int64(len(f.data)))
	s.must(err)
}

func (s *swarm) wantUnavailable(f file) {
	s.Helper()
	_, statErr := s.client.Stat(s.Context(), f.cid)
	if err := s.client.Get(s.Context(), f.cid, io.Discard); client.CodeOf(err) != client.Unavailable || client.CodeOf(statErr) != client.Unavailable {
		s.Fatalf("want the file unavailable, but get gives %v, and stat gives %v", err, statErr)
	}
}

// awaitAllWell waits until the files can be fetched, the client's own challenge finds
// all their slots, and status says as much. No host may have been blamed meanwhile.
func (s *swarm) awaitAllWell(files ...file) {
	s.Helper()
	var stored []client.Stored
	for _, f := range files {
		s.awaitFile(f)
		stored = append(stored, client.Stored{CID: f.cid})
	}
	s.await("every slot to be proved", func() bool {
		verdicts := slices.Collect(s.client.Verify(s.Context(), stored, client.ProofsOnly))
		return !slices.ContainsFunc(verdicts, func(v client.Verdict) bool { return v.Err != nil })
	})
	s.awaitStatus("status to be sure of every file", func(status api.SwarmReport) bool {
		return status.Complete && status.Files >= int64(len(files)) && status.SlotsLost == 0 &&
			!warns(status, "have been heard") && !warns(status, "no packing list")
	})
	for _, h := range s.hosts {
		c := rpctest.Client(s.T, h.self)
		if account, _ := api.AccountOf.Do(s.Context(), c, s.keeper.peer(), api.AccountRequest{}); account.Conduct.Lies+account.Conduct.FailedReads > 0 {
			s.Errorf("an honest host was blamed: %+v", account.Conduct)
		}
	}
}
