package keys_test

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
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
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
	s := rig.NewSwarm(t)
	thief := *s
	thief.Keeper, thief.Cluster = s.NewKeeper(s.Network.Keeper())
	thief.Hosts = nil
	s.Start(thief.Keeper)
	for range s.Code.N {
		thief.AddHost()
	}
	thief.Client = thief.ClientOf(s.Operator)
	thief.AwaitGoodHosts()

	keepers := []identity.ID{s.Keeper.Self.ID(), thief.Keeper.Self.ID()}
	if theft.member {
		slices.Reverse(keepers)
	}
	set := identity.SignSet(s.Network.Admin, identity.Set{Number: 2, Keepers: keepers, Members: theft.members, Closed: theft.closed, Code: s.Code, Deadline: s.Deadline})
	path := filepath.Join(t.TempDir(), "client.toml")
	invitation := config.Invitation{Network: s.Network.Admin.Network(), Keepers: []rpc.Peer{s.Keeper.Peer(), thief.Keeper.Peer()}, Set: set}
	s.Must(config.Client{Self: s.Operator, Invitation: invitation}.Save(path))
	operator, err := client.Open(path, client.WithDialer(rpctest.Dial(t)))
	s.Must(err)
	defer operator.Close()

	s.Keeper.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Duration(s.Deadline))
	defer cancel()
	cid, refusal := operator.Put(ctx, bytes.NewReader(rig.Random(1000)), 1000)
	rig.Stop(append(thief.Hosts, thief.Keeper)...)
	s.Start(s.Keeper)
	s.AwaitGoodHosts()

	if refusal == nil {
		lost = s.Client.Get(t.Context(), cid, io.Discard)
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
		s := rig.NewSwarm(t)
		f, c := s.Put(1000), rpctest.Client(t, s.Operator)
		entry, _ := s.Encode(f.Data)
		reply, err := api.Offer.Do(t.Context(), c, s.Keeper.Peer(), api.OfferRequest{Files: []slot.Entry{entry}})
		s.Must(err)
		other, _ := s.Encode(rig.Random(1000))
		for name, change := range map[string]func(*api.Copy){
			"":              func(*api.Copy) {},
			"another group": func(c *api.Copy) { c.Group = group.NewID() },
			"another host":  func(c *api.Copy) { c.Hosts[0].ID = s.Operator.ID() },
			"another file":  func(c *api.Copy) { c.Places[0].Entry = other },
		} {
			asked := api.Copy{Group: reply.Copies[0].Group, Hosts: slices.Clone(reply.Copies[0].Hosts), Places: slices.Clone(reply.Copies[0].Places)}
			change(&asked)
			if _, err := api.ConfirmCopy.Do(t.Context(), c, s.Keeper.Peer(), asked); (err == nil) != (name == "") {
				t.Errorf("with %q: %v", name, err)
			}
		}
	})
}

// The operator's config names one keeper. The only witness has given up its work, and still has the catalog.
func TestAKeeperThatRestsIsStillAWitness(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarmInFolders(t)
		second := s.AddKeeper()
		lists := filepath.Join(second.Dir, "index")
		s.Must(os.Rename(lists, lists+".away"))
		s.Must(os.WriteFile(lists, nil, 0o600))
		s.Await("it to give up its work", func() bool { return !s.IsWorking(second) })

		keepers := []identity.ID{s.Keeper.Self.ID(), second.Self.ID()}
		s.Set = identity.SignSet(s.Network.Admin, identity.Set{Number: 2, Keepers: keepers, Members: 2, Code: s.Code, Deadline: s.Deadline})
		_, err := s.ClientOf(s.Operator).Put(t.Context(), bytes.NewReader(rig.Random(1000)), 1000)
		s.Must(err)
	})
}

// One honest host is away until after the order. The thief's hosts may win other seats, as any host may.
func TestSeatsThatAKeyGaveToItsOwnHostsAreDrawnAnewAfterUntrash(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		thief := s.Network.Keeper()
		own := s.SeatOwnHosts(thief)
		away := s.Holders[0]
		away.Stop()
		s.Remove(thief)
		s.Untrash()
		time.Sleep(time.Duration(s.Deadline))
		s.Start(away)
		time.Sleep(time.Duration(s.Deadline))

		holders := s.AwaitWhole(s.F)
		for i, h := range holders {
			if h == own[i] {
				t.Errorf("the thief's host still has seat %d", i)
			}
		}
		time.Sleep(time.Duration(s.Deadline))
		if now := s.AwaitWhole(s.F); !slices.Equal(now, holders) {
			t.Error("the seats go on moving")
		}
	})
}

// No old shelf is left to show that the seats have moved, as when the trash has had its week.
func TestSeatsThatAKeyTookLongBeforeItsRemovalStayWithItsHosts(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewStored(t)
		thief := s.Network.Keeper()
		own := s.SeatOwnHosts(thief)
		rig.Stop(s.Holders...)
		s.Remove(thief)
		s.Untrash()
		time.Sleep(time.Duration(s.Deadline))
		rig.Stop(own...)
		knownbug.Shows(t, "B48", s.Client.Get(t.Context(), s.F.Cid, io.Discard))
	})
}
