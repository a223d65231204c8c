package keeper_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

func TestARevokedHostLosesItsShelvesAndCannotJoinAgain(t *testing.T) {
	s := newSwarm(t)
	f := s.put(100_000)
	revoked := s.awaitWhole(f)[0]
	s.must(s.tryToRevoke(revoked.self.ID()))

	s.awaitWhole(f, revoked)
	s.awaitFile(f)
	if _, err := wire.Join.Do(t.Context(), wiretest.Client(t, revoked.self), s.keeper.peer(), wire.JoinRequest{Addr: revoked.addr}); err == nil {
		t.Error("the revoked host joined again")
	}
}

func TestARevocationOutlivesTheCatalogFromTheMomentItIsConfirmed(t *testing.T) {
	s := newSwarm(t)
	s.revoke(s.operator.ID())
	s.keeper.stop()
	s.must(os.RemoveAll(s.keeper.dir))
	for _, h := range s.hosts {
		h.stop()
		s.start(h)
	}
	s.start(s.keeper)
	s.awaitDenial()
}

func TestARevocationOutlivesAKeepersReturnToAnOldDisk(t *testing.T) {
	s := newSwarm(t)
	s.put(1000)
	s.keeper.stop()
	restore := s.backup(s.keeper)
	s.start(s.keeper)
	s.revoke(s.operator.ID())
	s.keeper.stop()
	restore()
	s.start(s.keeper)
	s.awaitDenial()
}

// awaitDenial stores until that is denied, and none may succeed meanwhile.
func (s *swarm) awaitDenial() {
	s.await("the key to be denied", func() bool {
		_, err := s.client.Put(s.Context(), bytes.NewReader(random(1000)), 1000)
		if err == nil {
			s.Fatal("the revoked key stored a file")
		}
		return client.CodeOf(err) == client.Denied
	})
}

func TestARevocationThatNoHostHeardIsNotConfirmed(t *testing.T) {
	s := newSwarm(t)
	for _, h := range s.hosts {
		h.stop()
	}
	if err := s.tryToRevoke(s.operator.ID()); wire.CodeOf(err) != wire.Unavailable {
		t.Fatalf("got %v", err)
	}
}

func (s *swarm) revoke(key identity.ID) {
	s.await("the revocation", func() bool { return s.tryToRevoke(key) == nil })
}

func (s *swarm) tryToRevoke(key identity.ID) error {
	list := identity.Sign(s.network.Admin, identity.Revocations{Keys: []identity.ID{key}})
	_, err := wire.Revoke.Do(s.Context(), wiretest.Client(s.T, s.network.Admin), s.keeper.peer(), list)
	return err
}

// A host may come back with a list that a lost catalog never got.
func TestListsOfRevocationsThatDifferAreBothObeyedAndBothOffered(t *testing.T) {
	s := newSwarm(t)
	forgotten := identity.Revocations{Keys: []identity.ID{{1}, {2}}}
	s.revoke(s.operator.ID())
	_, err := wire.Distrust.Do(t.Context(), wiretest.Client(t, s.network.Keeper()), s.hosts[0].peer(), identity.Sign(s.network.Admin, forgotten))
	s.must(err)
	s.keeper.stop()
	s.start(s.keeper)
	s.await("both lists", func() bool {
		var keys []identity.ID
		lists, _ := wire.Revoked.Do(t.Context(), wiretest.Client(t, s.network.Admin), s.keeper.peer(), wire.None{})
		for _, signed := range lists {
			list, _ := signed.Peek()
			keys = append(keys, list.Keys...)
		}
		return slices.Contains(keys, s.operator.ID()) && slices.Contains(keys, forgotten.Keys[0])
	})
	if _, err := s.client.Put(t.Context(), bytes.NewReader(nil), 0); client.CodeOf(err) != client.Denied {
		t.Errorf("the revoked key's store got %v", err)
	}

	s.hosts[0].stop() // with only the longer list on its disk
	s.start(s.hosts[0])
	ousted := wiretest.Client(t, s.operator)
	s.await("the host to refuse the key", func() bool {
		_, err := wire.Echo.Do(t.Context(), ousted, s.hosts[0].peer(), wire.None{})
		return wire.CodeOf(err) == wire.Denied
	})
}
