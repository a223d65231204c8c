package api

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const (
	// hedgeAfter is how long a keeper has before the next is asked as well:
	// a handshake and a call to the other side of the world.
	hedgeAfter = 750 * time.Millisecond
	// askTimeout is how long each keeper has in all.
	askTimeout = 20 * time.Second
)

// Ask makes a call that any keeper can answer. It tries each once, going on to
// the next when one cannot be reached, is slow, or says [rpc.Unavailable]. If none
// answers, or ctx ends, the error's code is Unavailable.
func Ask[Req, Reply any](ctx context.Context, k *Keepers, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	return ask(ctx, k, k.Ranked(k.rankKey), call, req, 1, hedgeAfter)
}

// AskPatiently is [Ask] for a call that all hosts may make at once. It gives each keeper some time before it asks the next
// as well, since keepers that are slow because of such calls would only be made slower. The order goes by rankKey.
func AskPatiently[Req, Reply any](ctx context.Context, k *Keepers, rankKey []byte, each time.Duration, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	return ask(ctx, k, k.Ranked(rankKey), call, req, 1, max(each, hedgeAfter))
}

// AskOfFile is [Ask] for a question about a file, to which [rpc.NotFound] or [ErrCatalogLost] is the
// answer only once [Keepers.DenialsNeeded] have given one of them. If they differ, it is the latter.
func AskOfFile[Req, Reply any](ctx context.Context, k *Keepers, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	return ask(ctx, k, k.Ranked(k.rankKey), call, req, k.DenialsNeeded(), hedgeAfter)
}

// DenialsNeeded returns how many keepers must say that a file was never stored, or that trash may go: two where
// there are several, since one that has missed a change of members may have a catalog of its own.
func (k *Keepers) DenialsNeeded() int {
	known := k.Ranked(nil) // which has a keeper once for each of its addresses
	if k.client.Self().Trust().Set().Members > 1 || slices.ContainsFunc(known, func(p rpc.Peer) bool { return p.ID != known[0].ID }) {
		return 2
	}
	return 1
}

// ErrOneDenial is the answer about a file that too few keepers have denied.
var ErrOneDenial = rpc.Errorf(rpc.Unavailable, "one keeper knows of no such file, but no second keeper has confirmed that; try again later")

// AskSecondKeeper returns nil once a member other than the given keeper has the copy in its catalog, or if the signed
// set has no such member. A commit needs most members, so one of them is running. They are asked in a new order
// each time, or one that refuses could stop a caller for good.
func AskSecondKeeper(ctx context.Context, k *Keepers, keeper identity.ID, c Copy) error {
	peers, needed := k.secondKeepers(keeper)
	if !needed {
		return nil
	}
	_, err := ask(ctx, k, peers, ConfirmCopy, c, 1, hedgeAfter)
	return err
}

// AskSecondKeeperAhead is [AskSecondKeeper] for a copy whose commit is under way, and reports whether one member has confirmed it. It asks nobody
// if keepers are so near that the round trip which this saves is not worth the wait at the second keeper.
func AskSecondKeeperAhead(ctx context.Context, k *Keepers, keeper identity.ID, c Copy) bool {
	peers, _ := k.secondKeepers(keeper)
	if len(peers) == 0 || k.client.Latency().RoundTripTo(keeper) < 2*ComingPoll {
		return false
	}
	c.Coming = true
	_, err := ConfirmCopy.Do(ctx, k.client, peers[0], c)
	return err == nil
}

// ComingPoll is how often a second keeper looks for a copy that is [Copy.Coming].
const ComingPoll = 10 * time.Millisecond

func (k *Keepers) secondKeepers(keeper identity.ID) (_ []rpc.Peer, needed bool) {
	set := k.client.Self().Trust().Set()
	others := slices.DeleteFunc(slices.Clone(set.Keepers[:set.Members]), func(id identity.ID) bool { return id == keeper })
	return slices.DeleteFunc(k.Ranked([]byte(rand.Text())), func(p rpc.Peer) bool { return !slices.Contains(others, p.ID) }), len(others) > 0
}

// ErrNoSuchCopy is a second keeper's refusal.
var ErrNoSuchCopy = rpc.Errorf(rpc.Unavailable, "this keeper's catalog does not have the file on those hosts")

// ask calls keepers in order, adding the next whenever one fails or has had the time each. The first reply wins, as
// does any refusal but Unavailable. A denial of a file wins only once as many keepers as denials have given one.
func ask[Req, Reply any](ctx context.Context, k *Keepers, keepers []rpc.Peer, call rpc.Call[Req, Reply], req Req, denials int, each time.Duration) (Reply, error) {
	type answer struct {
		from  int
		reply Reply
		err   error
	}
	answers := make(chan answer, len(keepers))
	asking, cancel := context.WithCancel(ctx)
	defer cancel()

	reason, denied := errors.New("none is known"), map[identity.ID]bool{}
	var lost error
	for asked, heard := 0, 0; heard < len(keepers); {
		var hedge <-chan time.Time
		began := time.Now()
		if asked < len(keepers) {
			go func(i int) {
				ctx, cancel := context.WithTimeout(asking, askTimeout)
				defer cancel()
				reply, err := call.Do(ctx, k.client, keepers[i], req)
				answers <- answer{i, reply, err}
			}(asked)
			asked++
			hedge = time.After(each)
		}
		select {
		case <-hedge:
			if asked < len(keepers) {
				k.client.Latency().NoteMiss(keepers[asked-1].ID, began)
			}
		case a := <-answers:
			heard++
			refusal, refused := errors.AsType[*rpc.Error](a.err)
			if errors.Is(a.err, ErrCatalogLost) {
				lost = a.err
			}
			if refused && (refusal.Code == rpc.NotFound || refusal.Is(ErrCatalogLost)) {
				if denied[keepers[a.from].ID] = true; len(denied) < denials {
					continue
				} else if lost != nil {
					return a.reply, lost
				}
			}
			if a.err == nil || refused && refusal.Code != rpc.Unavailable {
				k.answered(keepers[a.from])
				return a.reply, a.err
			}
			if ctx.Err() == nil {
				k.Failed(keepers[a.from])
			}
			// A keeper's own refusal tells more than a failed connection, so the first is kept.
			if _, haveRefusal := errors.AsType[*rpc.Error](reason); !haveRefusal {
				if reason = a.err; refused {
					reason = KeeperRefusal{a.err}
				}
			}
		}
	}
	var none Reply
	if len(denied) > 0 {
		return none, ErrOneDenial
	}
	return none, noKeeper(reason)
}

// ErrNoKeeper matches a failure that is the keepers', and no one file's or host's.
var ErrNoKeeper = &rpc.Error{Code: rpc.Unavailable, Message: "no keeper could answer", Cause: "no_keeper"}

// KeeperRefusal is the reason for an [ErrNoKeeper] if a keeper was reached, and said why it cannot serve.
type KeeperRefusal struct{ error }

func (r KeeperRefusal) Unwrap() error { return r.error }

// ErrCatalogFull is a keeper's answer to a write while etcd is at its quota.
var ErrCatalogFull = &rpc.Error{
	Code: rpc.Unavailable, Cause: "catalog_full",
	Message: "the keepers' catalog has met etcd's quota, so nothing can be stored or repaired until they have packed it; if this lasts, their admin must restart all members",
}

func noKeeper(reason error) error {
	return fmt.Errorf("%w: %w", ErrNoKeeper, reason)
}
