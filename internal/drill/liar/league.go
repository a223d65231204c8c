package liar

import (
	"context"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/mutate"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// League is one or more nodes that lie alike. Its seed gives each call a tactic,
// which all members follow. They share what they have been told, cover for each
// other, and accuse everybody else.
type League struct {
	seed    uint64
	calls   []string
	members []identity.ID

	mu      sync.Mutex
	rng     *rand.Rand
	replies map[string][][]byte // some true ones, encoded, by path
	orders  []api.RebuildOrder  // that members have been given
	lies    map[string]int      // how many have been told, by path
}

// NewLeague returns a league that lies in the calls with these paths or, if
// none is named, in a third of all calls.
func NewLeague(seed uint64, members []identity.ID, calls ...string) *League {
	return &League{seed: seed, calls: calls, members: members, rng: load.NewRand(seed, 0), replies: map[string][][]byte{}, lies: map[string]int{}}
}

// tactic is a way to answer one call.
type tactic uint8

const (
	tellTruth   tactic = iota
	changeReply        // in one random part
	replay             // an earlier reply to such a call, of any member
	pretend            // does nothing, and gives an empty reply
	refuse             // does nothing, and gives an error
	deny               // does it, and gives an error
	hang               // never answers
	tellWritten        // tells a lie that was written for the call
)

// tacticFor draws how to answer one call. What is drawn from the path alone is
// the same each time, since one lie that is kept up does more harm than many.
func (l *League) tacticFor(path string, hasWritten bool) (tactic, *rand.Rand) {
	hash := fnv.New64a()
	hash.Write([]byte(path))
	fixed, rng := load.NewRand(l.seed, hash.Sum64()), l.newRand()
	lies := slices.Contains(l.calls, path) || len(l.calls) == 0 && fixed.IntN(3) == 0
	if rate := pick(fixed, 0.1, 0.5, 1, 1); !lies || rng.Float64() >= rate {
		return tellTruth, rng
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lies[path]++
	if hasWritten && fixed.IntN(3) > 0 {
		return tellWritten, rng
	}
	return pick(fixed, changeReply, changeReply, changeReply, replay, pretend, refuse, deny, hang), rng
}

// Lies returns how many lies have been told, by the path of the call.
func (l *League) Lies() map[string]int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return maps.Clone(l.lies)
}

func (l *League) newRand() *rand.Rand {
	l.mu.Lock()
	defer l.mu.Unlock()
	return load.NewRand(l.rng.Uint64(), 0)
}

// variant returns which of a lie's forms this league keeps to.
func (l *League) variant(of int) int { return int(l.seed % uint64(of)) }

func (l *League) has(id identity.ID) bool { return slices.Contains(l.members, id) }

// exchange is one call that is to be answered with a lie.
type exchange[Req, Reply any] struct {
	*League
	ctx   context.Context
	rng   *rand.Rand
	req   Req
	truth func() (Reply, error) // passes the call on
}

// A lie is written for one call, where chance would not hit on it.
type lie[Req, Reply any] func(exchange[Req, Reply]) (Reply, error)

// respond answers a call as the league's tactic for it says. The league may be nil.
func respond[Req, Reply any](ctx context.Context, l *League, path string, req Req, truth func() (Reply, error), written lie[Req, Reply]) (reply Reply, err error) {
	if l == nil {
		return truth()
	}
	how, rng := l.tacticFor(path, written != nil)
	switch how {
	case tellWritten:
		return written(exchange[Req, Reply]{l, ctx, rng, req, truth})
	case pretend:
		return reply, nil
	case refuse:
		return reply, anyRefusal(rng)
	case hang:
		<-ctx.Done()
		return reply, ctx.Err()
	}
	if reply, err = truth(); err != nil {
		return reply, err
	}
	switch earlier := l.remember(path, codec.MustMarshal(reply)); how {
	case changeReply:
		return mutate.Message(rng, reply), nil
	case deny:
		return reply, anyRefusal(rng)
	case replay:
		var stale Reply
		err := codec.Unmarshal(earlier, &stale)
		return stale, err
	}
	return reply, nil
}

// remember keeps the first few true replies to a call, and returns one of them.
func (l *League) remember(path string, reply []byte) []byte {
	const most = 16
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.replies[path]) < most {
		l.replies[path] = append(l.replies[path], reply)
	}
	return pick(l.rng, l.replies[path]...)
}

func anyRefusal(rng *rand.Rand) error {
	if rng.IntN(4) == 0 {
		return pick(rng, error(api.ErrHandingOver), api.HoldsOtherShelf(rng.IntN(30)-2))
	}
	code := pick(rng, rpc.Failed, rpc.Usage, rpc.NotFound, rpc.Unavailable, rpc.Busy, rpc.Denied, rpc.Conflict)
	return &rpc.Error{Code: code, Message: "a lie", RetryAfter: pick(rng, 0, -time.Second, time.Second, 1000*time.Hour)}
}

func pick[T any](rng *rand.Rand, among ...T) T { return among[rng.IntN(len(among))] }
