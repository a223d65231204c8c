package liar

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
	"github.com/ferrowood/holdfast/internal/wire/wiretest"
)

func start(t *testing.T, config Config) (*Host, wire.Peer) {
	host, listener := New(config), wiretest.Listen(t)
	var serving sync.WaitGroup
	serving.Go(func() { host.Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	return host, wire.Peer{ID: config.Self.ID(), Addr: listener.Addr().String()}
}

// A swallower that refused too much would test no first proof, and one that
// refused by its own rules would hide a host that takes any ticket.
func TestASwallowerRefusesJustWhatTheRealHostDoes(t *testing.T) {
	network := wiretest.NewNetwork()
	self, operator := network.Anyone(), network.Operator()
	real := wiretest.Start(t, self)
	host, peer := start(t, Config{Self: self, Real: real.Peer.Addr, Callers: []*identity.Self{operator}})
	host.Behave(Conduct{Vice: Swallow})
	client := wiretest.Client(t, operator)
	up := wire.SlotUpload{Ticket: identity.Sign(network.Keeper(), wire.Ticket{Operator: network.Operator().ID()})}

	for verdict, want := range map[wire.Code]wire.Code{wire.Denied: wire.Denied, wire.Conflict: wire.Conflict, wire.Unavailable: "", wire.Usage: ""} {
		wire.PutSlot.Handle(real.Server, func(_ context.Context, from wire.Caller, _ wire.SlotUpload, body io.Reader) (wire.None, error) {
			if got, _ := io.ReadAll(body); len(got) > 0 || from.ID != operator.ID() {
				t.Errorf("the real host got %q from %v", got, from.ID)
			}
			return wire.None{}, wire.Errorf(verdict, "no")
		})
		if _, err := wire.PutSlot.Do(t.Context(), client, peer, up, bytes.NewReader([]byte("slot")), 4); wire.CodeOf(err) != want {
			t.Errorf("the real host said %s, and the swallower %v", verdict, err)
		}
	}
}

func TestVices(t *testing.T) {
	network := wiretest.NewNetwork()
	self, keeper := network.Anyone(), network.Keeper()
	proof, reply := []byte("\x00proof"), []byte("\x00\x00\x00\x00\x00\x05piece")
	real := wiretest.Start(t, self)
	wire.Prove.Handle(real.Server, func(context.Context, wire.Caller, wire.Challenge) (wire.Answer, error) {
		return wire.Answer{Proofs: [][]byte{proof}}, nil
	})
	wire.ReadShelf.Handle(real.Server, func(_ context.Context, _ wire.Caller, _ wire.ReadRequest, w io.Writer) error {
		_, err := w.Write(reply)
		return err
	})

	host, peer := start(t, Config{Self: self, Real: real.Peer.Addr, Callers: []*identity.Self{keeper}})
	client := wiretest.Client(t, keeper)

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
		answer, err := wire.Prove.Do(within(c.conduct.Vice != Stall), client, peer, wire.Challenge{})
		if proves := err == nil && bytes.Equal(answer.Proofs[0], proof); proves != c.proves {
			t.Errorf("%+v: proof %q, %v", c.conduct, answer.Proofs, err)
		}
		var got []byte
		stream, err := wire.ReadShelf.Do(within(c.conduct.Vice != Trickle), client, peer, wire.ReadRequest{})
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
	truth, falsehoods := wire.Progress{Bytes: 7, Holes: []int64{1, 2}}, map[string]bool{}
	ended, cancel := context.WithCancel(t.Context())
	cancel() // so that no lie waits
	for seed := range uint64(100) {
		league := NewLeague(seed, nil, wire.AwaitRebuild.Path)
		ask := func(path string) string {
			return fmt.Sprint(respond(ended, league, path, wire.RebuildWait{}, func() (wire.Progress, error) { return truth, nil }, falseProgress))
		}
		if got := ask(wire.Ping.Path); got != fmt.Sprint(truth, nil) {
			t.Fatalf("league %d answered %s to a call that is not its own", seed, got)
		}
		falsehoods[ask(wire.AwaitRebuild.Path)] = true
	}
	if len(falsehoods) < 10 {
		t.Errorf("a hundred leagues gave only these answers: %v", falsehoods)
	}
}
