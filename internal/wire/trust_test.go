package wire_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

func TestHandlersKnowTheirCaller(t *testing.T) {
	f := newFixture(t, wire.ServerOptions{})
	alice := f.network.Admin.Issue(identity.Operator, identity.Grant{Name: "alice", Quota: 99})
	got, err := whoami.Do(t.Context(), wiretest.Client(t, alice), f.Peer, wire.None{})
	if want := fmt.Sprint(alice.ID(), " operator {alice 99 0} 127.0.0.1"); err != nil || got != want {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func TestOnlyTheRoleNamedMayCall(t *testing.T) {
	f := newFixture(t, wire.ServerOptions{})
	for self, want := range map[*identity.Self]wire.Code{
		f.network.Keeper():             "",
		f.network.Operator():           wire.Denied,
		f.network.Anyone():             wire.Denied,
		f.network.Admin:                wire.Denied,
		wiretest.NewNetwork().Keeper(): wire.Denied,
	} {
		if _, err := order.Do(t.Context(), wiretest.Client(t, self), f.Peer, wire.None{}); wire.CodeOf(err) != want {
			t.Errorf("%v: got %v, want %q", self.Role(), err, want)
		}
	}
}

func TestAnotherKeyAtTheAddressIsNotThePeer(t *testing.T) {
	f := newFixture(t, wire.ServerOptions{})
	if _, err := whoami.Do(t.Context(), f.client, f.Peer, wire.None{}); err != nil { // leaves a connection to that address
		t.Fatal(err)
	}
	_, err := whoami.Do(t.Context(), f.client, wire.Peer{ID: f.network.Anyone().ID(), Addr: f.Peer.Addr}, wire.None{})
	if err == nil || isRefusal(err) {
		t.Errorf("got %v", err)
	}
}

func TestRevocationReachesOpenConnections(t *testing.T) {
	f := newFixture(t, wire.ServerOptions{})
	keeper := f.network.Keeper()
	client := wiretest.Client(t, keeper)
	revoke := func(at *identity.Self, id identity.ID) error {
		if _, err := at.Trust().Revoke(identity.Sign(f.network.Admin, identity.Revocations{Keys: []identity.ID{id}})); err != nil {
			t.Fatal(err)
		}
		_, err := order.Do(t.Context(), client, f.Peer, wire.None{})
		return err
	}
	if _, err := order.Do(t.Context(), client, f.Peer, wire.None{}); err != nil {
		t.Fatal(err)
	}
	if err := revoke(f.self, keeper.ID()); wire.CodeOf(err) != wire.Denied {
		t.Errorf("a revoked caller got %v", err)
	}
	if err := revoke(keeper, f.self.ID()); !errors.Is(err, identity.ErrRevoked) {
		t.Errorf("a call to a revoked peer gave %v", err)
	}
}
