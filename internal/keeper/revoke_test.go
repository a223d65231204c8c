package keeper_test

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

func TestARevokedHostLosesItsShelvesAndCannotJoinAgain(t *testing.T) {
	s := newSwarm(t)
	f := s.put(100_000)
	revoked, admin := s.awaitWhole(f)[0], s.network.Admin
	list := identity.Sign(admin, identity.Revocations{Keys: []identity.ID{revoked.self.ID()}})
	_, err := wire.Revoke.Do(t.Context(), wiretest.Client(t, admin), s.keeper.peer(), list)
	s.must(err)

	s.awaitWhole(f, revoked)
	s.awaitFile(f)
	if _, err := wire.Join.Do(t.Context(), wiretest.Client(t, revoked.self), s.keeper.peer(), wire.JoinRequest{Addr: revoked.addr}); err == nil {
		t.Error("the revoked host joined again")
	}
}
