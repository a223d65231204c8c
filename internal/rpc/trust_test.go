package rpc_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func TestHandlersKnowTheirCaller(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	alice := f.network.Admin.Issue(identity.Operator, identity.Grant{Name: "alice", Quota: 99})
	got, err := whoami.Do(t.Context(), rpctest.Client(t, alice), f.Peer, rpc.None{})
	if want := fmt.Sprint(alice.ID(), " operator {alice 99 0} 127.0.0.1"); err != nil || got != want {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
}

func TestOnlyTheRoleNamedMayCall(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	for self, want := range map[*identity.Self]rpc.Code{
		f.network.Keeper():            "",
		f.network.Operator():          rpc.Denied,
		f.network.Anyone():            rpc.Denied,
		f.network.Admin:               rpc.Denied,
		rpctest.NewNetwork().Keeper(): rpc.Denied,
	} {
		if _, err := order.Do(t.Context(), rpctest.Client(t, self), f.Peer, rpc.None{}); rpc.CodeOf(err) != want {
			t.Errorf("%v: got %v, want %q", self.Role(), err, want)
		}
	}
}

func TestAnotherKeyAtTheAddressIsNotThePeer(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	if _, err := whoami.Do(t.Context(), f.client, f.Peer, rpc.None{}); err != nil { // leaves a connection to that address
		t.Fatal(err)
	}
	_, err := whoami.Do(t.Context(), f.client, rpc.Peer{ID: f.network.Anyone().ID(), Addr: f.Peer.Addr}, rpc.None{})
	if err == nil || isRefusal(err) {
		t.Errorf("got %v", err)
	}
}

func TestRevocationReachesOpenConnections(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	keeper := f.network.Keeper()
	client := rpctest.Client(t, keeper)
	revoke := func(at *identity.Self, id identity.ID) error {
		if _, err := at.Trust().Revoke(identity.Sign(f.network.Admin, identity.Revocations{Keys: []identity.ID{id}})); err != nil {
			t.Fatal(err)
		}
		_, err := order.Do(t.Context(), client, f.Peer, rpc.None{})
		return err
	}
	if _, err := order.Do(t.Context(), client, f.Peer, rpc.None{}); err != nil {
		t.Fatal(err)
	}
	if err := revoke(f.self, keeper.ID()); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("a revoked caller got %v", err)
	}
	if err := revoke(keeper, f.self.ID()); !errors.Is(err, identity.ErrRevoked) {
		t.Errorf("a call to a revoked peer gave %v", err)
	}
}
