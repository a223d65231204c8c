package liar

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func start(t *testing.T, config Config) (*Host, rpc.Peer) {
	host, listener := New(config), rpctest.Listen(t)
	var serving sync.WaitGroup
	serving.Go(func() { host.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return host, rpc.Peer{ID: config.Self.ID(), Addr: listener.Addr().String()}
}

// A swallower that refused too much would test no first proof, and one that
// refused by its own rules would hide a host that takes any ticket.
func TestASwallowerRefusesJustWhatTheRealHostDoes(t *testing.T) {
	network := rpctest.NewNetwork()
	self, operator := network.Anyone(), network.Operator()
	real := rpctest.Start(t, self)
	host, peer := start(t, Config{Self: self, Real: real.Peer.Addr, Callers: []*identity.Self{operator}})
	host.Behave(Conduct{Vice: Swallow})
	client := rpctest.Client(t, operator)
	up := api.SlotUpload{Ticket: identity.Sign(network.Keeper(), api.Ticket{Operator: network.Operator().ID()})}

	for verdict, want := range map[rpc.Code]rpc.Code{rpc.Denied: rpc.Denied, rpc.Conflict: rpc.Conflict, rpc.Unavailable: "", rpc.Usage: ""} {
		api.PutSlot.Handle(real.Server, func(_ context.Context, from rpc.Caller, _ api.SlotUpload, body io.Reader) (rpc.None, error) {
			if got, _ := io.ReadAll(body); len(got) > 0 || from.ID != operator.ID() {
				t.Errorf("the real host got %q from %v", got, from.ID)
			}
			return rpc.None{}, rpc.Errorf(verdict, "no")
		})
		if _, err := api.PutSlot.Do(t.Context(), client, peer, up, bytes.NewReader([]byte("slot")), 4); rpc.CodeOf(err) != want {
			t.Errorf("the real host said %s, and the swallower %v", verdict, err)
		}
	}
}

func TestATicketWithNoCodeIsForTheRealHostToRefuse(t *testing.T) {
	network := rpctest.NewNetwork()
	self, operator := network.Anyone(), network.Operator()
	real := rpctest.Start(t, self)
	api.PutSlot.Handle(real.Server, func(context.Context, rpc.Caller, api.SlotUpload, io.Reader) (rpc.None, error) {
		return rpc.None{}, rpc.Errorf(rpc.Usage, "no")
	})
	_, peer := start(t, Config{Self: self, Real: real.Peer.Addr, Callers: []*identity.Self{operator}})
	up := api.SlotUpload{Ticket: identity.Sign(network.Keeper(), api.Ticket{Operator: operator.ID(), Places: group.List{{}}})}
	if _, err := api.PutSlot.Do(t.Context(), rpctest.Client(t, operator), peer, up, bytes.NewReader(nil), 0); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("the liar said %v", err)
	}
}

func TestVices(t *testing.T) {
	network := rpctest.NewNetwork()
	self, keeper := network.Anyone(), network.Keeper()
	proof, reply := []byte("\x00proof"), []byte("\x00\x00\x00\x00\x00\x05piece")
	real := rpctest.Start(t, self)
	api.Prove.Handle(real.Server, func(context.Context, rpc.Caller, api.Challenge) (api.Answer, error) {
		return api.Answer{Proofs: [][]byte{proof}}, nil
	})
	api.ReadShelf.Handle(real.Server, func(_ context.Context, _ rpc.Caller, _ api.ReadRequest, w io.Writer) error {
		_, err := w.Write(reply)
		return err
	})

	host, peer := start(t, Config{Self: self, Real: real.Peer.Addr, Callers: []*identity.Self{keeper}})
	client := rpctest.Client(t, keeper)

	// Only an answer that must not come is given a time limit.
	within := func(comes bool) context.Context {
		if comes {
			return t.Context()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	for _, c := range []struct {
		conduct       Conduct
		proves, reads bool
	}{
		{Conduct{}, true, true},
		{Conduct{Vice: Forge}, false, true},
		{Conduct{Vice: Forge, Groups: []group.ID{{1}}}, true, true},
		{Conduct{Vice: Stall}, false, true},
		{Conduct{Vice: Garble}, true, false},
		{Conduct{Vice: Trickle}, true, false},
	} {
		host.Behave(c.conduct)
		answer, err := api.Prove.Do(within(c.conduct.Vice != Stall), client, peer, api.Challenge{})
		if proves := err == nil && bytes.Equal(answer.Proofs[0], proof); proves != c.proves {
			t.Errorf("%+v: proof %q, %v", c.conduct, answer.Proofs, err)
		}
		var got []byte
		stream, err := api.ReadShelf.Do(within(c.conduct.Vice != Trickle), client, peer, api.ReadRequest{})
		if err == nil {
			got, err = io.ReadAll(stream)
			stream.Close()
		}
		if bytes.Equal(got, reply) != c.reads || c.conduct.Vice == Garble && len(got) != len(reply) {
			t.Errorf("%+v: read %q, %v", c.conduct, got, err)
		}
	}
}

// A league that told no lies would let every seed pass.
func TestLeaguesLieInTheirCallsAlone(t *testing.T) {
	truth, falsehoods := api.Progress{Bytes: 7, Holes: []int64{1, 2}}, map[string]bool{}
	ended, cancel := context.WithCancel(t.Context())
	cancel() // so that no lie waits
	for seed := range uint64(100) {
		league := NewLeague(seed, nil, api.AwaitRebuild.Path)
		ask := func(path string) string {
			return fmt.Sprint(respond(ended, league, path, api.RebuildWait{}, func() (api.Progress, error) { return truth, nil }, falseProgress))
		}
		if got := ask(api.Ping.Path); got != fmt.Sprint(truth, nil) {
			t.Fatalf("league %d answered %s to a call that is not its own", seed, got)
		}
		falsehoods[ask(api.AwaitRebuild.Path)] = true
	}
	if len(falsehoods) < 10 {
		t.Errorf("a hundred leagues gave only these answers: %v", falsehoods)
	}
}
