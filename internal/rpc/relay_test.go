package rpc_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// startRelay returns a keeper that joins its callers to a peer, whichever key they ask for.
func (f *fixture) startRelay(t *testing.T, to rpc.Peer) *rpctest.Node {
	self := f.network.Keeper()
	relay := rpctest.Start(t, self)
	relay.Server.Relay(rpctest.Client(t, self), func(identity.ID) (rpc.Peer, bool) { return to, to.Addr != "" })
	return relay
}

func TestARelayCarriesAllCallsButTheDirectOnes(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	relay, relays := f.startRelay(t, f.Peer), rpc.NewRelays(time.Hour)
	client := rpc.NewClient(f.network.Keeper(), rpc.ClientOptions{Relays: relays})
	defer client.Close()
	outOfReach := rpc.Peer{ID: f.Peer.ID, Addr: "127.0.0.1:1"}
	if _, err := order.Do(t.Context(), client, outOfReach, rpc.None{}); err == nil || !slices.Contains(relays.TakeUnanswered(), outOfReach) {
		t.Fatalf("a call that ended with %v was not noted as unanswered", err)
	}
	relays.Set(outOfReach, relay.Peer)
	for _, size := range sizes {
		sent := bytes.Repeat([]byte{1}, size)
		if got, err := repeat.Do(t.Context(), client, outOfReach, sent); err != nil || !bytes.Equal(got, sent) {
			t.Errorf("%d of %d bytes came back: %v", len(got), size, err)
		}
	}
	direct := order
	direct.Direct = true
	if _, err := direct.Do(t.Context(), client, outOfReach, rpc.None{}); err == nil {
		t.Error("a direct call was relayed")
	}
}

func TestACallThatWaitsInVainIsSentAgainOnceItsPeerHasARelay(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	relay, relays := f.startRelay(t, f.Peer), rpc.NewRelays(time.Millisecond)
	client := rpc.NewClient(f.network.Keeper(), rpc.ClientOptions{Relays: relays})
	defer client.Close()
	silent := rpctest.Listen(t)
	outOfReach := rpc.Peer{ID: f.Peer.ID, Addr: silent.Addr().String()}
	go func() {
		if conn, err := silent.Accept(); err == nil {
			defer conn.Close()
			relays.Set(outOfReach, relay.Peer)
			<-t.Context().Done()
		}
	}()
	if _, err := order.Do(t.Context(), client, outOfReach, rpc.None{}); err != nil {
		t.Error(err)
	}
}

func TestNothingThatARelayDoesPassesForThePeersAnswer(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	impostor := rpctest.Start(t, f.network.Anyone())
	repeat.Handle(impostor.Server, func(context.Context, rpc.Caller, []byte) ([]byte, error) { return nil, nil })
	for name, c := range map[string]struct {
		caller  *identity.Self
		joinsTo rpc.Peer
	}{
		"it joins the caller to another node": {f.network.Keeper(), impostor.Peer},
		"it does not know the peer":           {f.network.Keeper(), rpc.Peer{}},
		"the caller is no keeper":             {f.network.Operator(), f.Peer},
	} {
		ctx := rpc.WithRelay(t.Context(), f.startRelay(t, c.joinsTo).Peer)
		_, err := repeat.Do(ctx, rpctest.Client(t, c.caller), f.Peer, nil)
		if _, refused := errors.AsType[*rpc.Error](err); err == nil || refused {
			t.Errorf("%s: the call ended with %v", name, err)
		}
	}
}

func TestARelayedCallEndsWhenEitherItsCallerOrItsRelayStops(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	relay, client := f.startRelay(t, f.Peer), rpctest.Client(t, f.network.Keeper())
	arrived, ended := make(chan bool), make(chan bool)
	order.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) {
		arrived <- true
		<-ctx.Done()
		ended <- true
		return rpc.None{}, ctx.Err()
	})
	first, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	for _, c := range []struct {
		ctx  context.Context
		stop func()
	}{{first, hangUp}, {t.Context(), relay.Stop}} {
		go func() {
			<-arrived
			c.stop()
		}()
		if _, err := order.Do(rpc.WithRelay(c.ctx, relay.Peer), client, f.Peer, rpc.None{}); err == nil {
			t.Error("the call was answered")
		}
		<-ended
	}
}

func TestARelayJoinsNobodyToAnAddressWhereThePeerIsNot(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	// This caller is content with the key that is there, and so could as well speak another protocol.
	relay := f.startRelay(t, rpc.Peer{ID: f.network.Anyone().ID(), Addr: f.Peer.Addr})
	if _, err := order.Do(rpc.WithRelay(t.Context(), relay.Peer), rpctest.Client(t, f.network.Keeper()), f.Peer, rpc.None{}); err == nil {
		t.Error("the caller was joined to another service")
	}
}

func TestARelayedConnectionEndsWhenItsCallersKeyIsRevoked(t *testing.T) {
	f := newFixture(t, rpc.ServerOptions{})
	self, thief := f.network.Keeper(), f.network.Keeper()
	relay := rpctest.Start(t, self)
	relay.Server.Relay(rpctest.Client(t, self), func(identity.ID) (rpc.Peer, bool) { return f.Peer, true })
	order.Handle(f.Server, func(ctx context.Context, _ rpc.Caller, _ rpc.None) (rpc.None, error) {
		_, err := self.Trust().Revoke(identity.Sign(f.network.Admin, identity.Revocations{Keys: []identity.ID{thief.ID()}}))
		<-ctx.Done()
		return rpc.None{}, err
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := order.Do(rpc.WithRelay(ctx, relay.Peer), rpctest.Client(t, thief), f.Peer, rpc.None{}); err == nil || ctx.Err() != nil {
		t.Errorf("the call ended with %v", err)
	}
}
