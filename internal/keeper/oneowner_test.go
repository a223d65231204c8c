package keeper_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// These tests are of one owner behind many hosts. Nobody can tell owners apart, only keys and addresses.

// theft is a second keeper's key, with a catalog and n hosts of its own.
type theft struct {
	members int  // in the signed set
	member  bool // the key is the first of them
	closed  bool // the network is, though the thief's keeper goes by an older set that is open
}

// store returns an error if a file is acknowledged, and is lost once the thief has left. The operator's
// config names both keepers, and the honest one is away for the length of the store.
func (theft theft) store(t *testing.T) (lost error) {
	s := newSwarm(t)
	thief := *s
	thief.keeper, thief.cluster = s.newKeeper(s.network.Keeper())
	thief.hosts = nil
	s.start(thief.keeper)
	for range s.code.N {
		thief.addHost()
	}
	thief.client = thief.clientOf(s.operator)
	thief.awaitGoodHosts()

	keepers := []identity.ID{s.keeper.self.ID(), thief.keeper.self.ID()}
	if theft.member {
		slices.Reverse(keepers)
	}
	set := identity.SignSet(s.network.Admin, identity.Set{Number: 2, Keepers: keepers, Members: theft.members, Closed: theft.closed, Code: s.code, Deadline: s.deadline})
	path := filepath.Join(t.TempDir(), "client.toml")
	invitation := config.Invitation{Network: s.network.Admin.Network(), Keepers: []rpc.Peer{s.keeper.peer(), thief.keeper.peer()}, Set: set}
	s.must(config.Client{Self: s.operator, Invitation: invitation}.Save(path))
	operator, err := client.Open(path, client.WithDialer(rpctest.Dial(t)))
	s.must(err)
	defer operator.Close()

	s.keeper.stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(s.deadline))
	defer cancel()
	cid, refusal := operator.Put(ctx, bytes.NewReader(random(1000)), 1000)
	stop(append(thief.hosts, thief.keeper)...)
	s.start(s.keeper)
	s.awaitGoodHosts()

	if refusal == nil {
		lost = s.client.Get(t.Context(), cid, io.Discard)
	}
	return lost
}

func TestAKeepersKeyWithNHostsOfItsOwnCannotHaveAStoreAcknowledged(t *testing.T) {
	t.Parallel()
	for name, theft := range map[string]theft{"a keeper that is no member": {members: 1}, "one member of several": {members: 2, member: true}} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				if lost := theft.store(t); lost != nil {
					t.Fatal(lost)
				}
			})
		})
	}
}

func TestTheOnlyMembersKeyCannotHaveAStoreAcknowledgedOnGuests(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		if lost := (theft{members: 1, member: true, closed: true}).store(t); lost != nil {
			t.Fatal(lost)
		}
	})
}

// In an open network it can.
func TestTheOnlyMembersKeyCannotHaveAStoreAcknowledgedOnItsOwnHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) { knownbug.Shows(t, "B54", theft{members: 1, member: true}.store(t)) })
}

func TestAKeeperIsWitnessOnlyToTheCopyThatItsCatalogHas(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		f, c := s.put(1000), rpctest.Client(t, s.operator)
		entry, _ := s.encode(f.data)
		reply, err := api.Offer.Do(t.Context(), c, s.keeper.peer(), api.OfferRequest{Files: []slot.Entry{entry}})
		s.must(err)
		other, _ := s.encode(random(1000))
		for name, change := range map[string]func(*api.Copy){
			"":              func(*api.Copy) {},
			"another group": func(c *api.Copy) { c.Group = group.NewID() },
			"another host":  func(c *api.Copy) { c.Hosts[0].ID = s.operator.ID() },
			"another file":  func(c *api.Copy) { c.Places[0].Entry = other },
		} {
			asked := api.Copy{Group: reply.Copies[0].Group, Hosts: slices.Clone(reply.Copies[0].Hosts), Places: slices.Clone(reply.Copies[0].Places)}
			change(&asked)
			if _, err := api.Witness.Do(t.Context(), c, s.keeper.peer(), asked); (err == nil) != (name == "") {
				t.Errorf("with %q: %v", name, err)
			}
		}
	})
}

// The operator's config names one keeper. The only witness has given up its work, and still has the catalog.
func TestAKeeperThatRestsIsStillAWitness(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarmInFolders(t)
		second := s.addKeeper()
		lists := filepath.Join(second.dir, "index")
		s.must(os.Rename(lists, lists+".away"))
		s.must(os.WriteFile(lists, nil, 0o600))
		s.await("it to give up its work", func() bool { return !s.isWorking(second) })

		keepers := []identity.ID{s.keeper.self.ID(), second.self.ID()}
		s.set = identity.SignSet(s.network.Admin, identity.Set{Number: 2, Keepers: keepers, Members: 2, Code: s.code, Deadline: s.deadline})
		_, err := s.clientOf(s.operator).Put(t.Context(), bytes.NewReader(random(1000)), 1000)
		s.must(err)
	})
}
