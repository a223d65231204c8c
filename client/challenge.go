package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// challengeWidth is how many hosts are asked at once, each for one answer.
	challengeWidth = 32
	// answerBytes bounds an answer to half a second of a 2 Mbit/s link, so that
	// a slow host is not taken for a silent one.
	answerBytes = 128 << 10
	// checkBytes of slots end a challenge too. The host reads them all, and one that is silent is waited for that long.
	checkBytes = 16 << 20
)

// Why a slot was not proved.
const (
	noHolder   = "no host holds it"
	heldTwice  = "its host holds another of the file's slots"
	noAnswer   = "its host did not answer"
	tooBusy    = "its host was too busy"
	admitted   = "its host has lost it"
	wrongProof = "its host gave a wrong proof"
)

// storedCopy is one location of a file that is being verified.
type storedCopy struct {
	api.Location
	file  int            // in the batch
	slots []UnprovedSlot // by index; one that is proved has no reason
}

func newStoredCopy(file int, loc api.Location) *storedCopy {
	s := &storedCopy{Location: loc, file: file, slots: make([]UnprovedSlot, loc.Place.Entry.Code.N)}
	for i := range s.slots {
		s.slots[i] = UnprovedSlot{Index: i, Reason: noHolder}
	}
	return s
}

// claim is a slot that a host is said to hold.
type claim struct {
	shelf   group.ShelfID
	place   group.Place
	outcome *UnprovedSlot
}

// challengeAll asks the present holder of every slot for a proof.
func (c *Client) challengeAll(ctx context.Context, copies []*storedCopy) {
	claims := map[rpc.Peer][]claim{}
	for _, stored := range copies {
		holders := map[identity.ID]bool{}
		for _, source := range stored.Sources {
			if source.Index < 0 || source.Index >= len(stored.slots) || stored.slots[source.Index].Reason != noHolder {
				continue // Those after the first are earlier holders.
			}
			outcome := &stored.slots[source.Index]
			if outcome.Host, outcome.Reason = source.Peer.ID, heldTwice; !holders[outcome.Host] {
				holders[outcome.Host], outcome.Reason = true, noAnswer
				shelf := group.ShelfID{Group: stored.Group, Index: source.Index}
				claims[source.Peer] = append(claims[source.Peer], claim{shelf, stored.Place, outcome})
			}
		}
	}
	var hosts errgroup.Group
	hosts.SetLimit(challengeWidth)
	for host, claims := range claims {
		hosts.Go(func() error { c.challengeHost(ctx, host, claims); return nil })
	}
	hosts.Wait()
}

// challengeHost goes through a host's claims in the order of its disk, and
// gives up on the rest if it falls silent.
func (c *Client) challengeHost(ctx context.Context, host rpc.Peer, claims []claim) {
	slices.SortFunc(claims, func(a, b claim) int {
		return cmp.Or(slices.Compare(a.shelf.Group[:], b.shelf.Group[:]), cmp.Compare(a.shelf.Index, b.shelf.Index), cmp.Compare(a.place.Offset, b.place.Offset))
	})
	for len(claims) > 0 {
		n := oneChallenge(claims)
		if !c.challenge(ctx, host, claims[:n]) {
			return
		}
		claims = claims[n:]
	}
}

// oneChallenge returns how many of the first claims go together.
func oneChallenge(claims []claim) (n int) {
	var answer, checked int64
	for ; n < min(len(claims), api.MaxChallenge) && claims[n].shelf == claims[0].shelf && answer < answerBytes && checked < checkBytes; n++ {
		answer += int64(slot.ProofSize(claims[n].place.Entry))
		checked += claims[n].place.Entry.Layout().Span()
	}
	return n
}

// challenge settles some claims on one shelf, and reports whether the host answered.
func (c *Client) challenge(ctx context.Context, host rpc.Peer, claims []claim) bool {
	q := api.Challenge{Shelf: claims[0].shelf}
	rand.Read(q.Seed[:])
	within := c.timing().limit
	for _, claim := range claims {
		q.Offsets = append(q.Offsets, claim.place.Offset)
		within += checkTime(claim.place.Entry.Layout().Span())
	}
	answer, err := c.askForProofs(ctx, host, q, within)
	for i, claim := range claims {
		reason := ""
		switch {
		case CodeOf(err) == Busy:
			reason = tooBusy
		case err != nil && CodeOf(err) != NotFound:
			reason = noAnswer
		case i >= len(answer.Proofs) || len(answer.Proofs[i]) == 0:
			reason = admitted
		case slot.Check(claim.place.Entry, q.Shelf.Index, q.Seed, claim.place.Offset, answer.Proofs[i]) != nil:
			reason = wrongProof
			c.complain(api.Complaint{Host: host.ID, Group: q.Shelf.Group, Offset: claim.place.Offset, Finding: api.Wrong})
		}
		claim.outcome.Reason = reason
	}
	return answered(err) && CodeOf(err) != Busy
}

// askForProofs asks a second time unless the host has answered, or has had its time and no more. A connection
// may break, and a call that ends long after its time shows that this process was paused. The seed is
// the same, so a host gains no second draw by hanging up.
func (c *Client) askForProofs(ctx context.Context, host rpc.Peer, q api.Challenge, within time.Duration) (answer api.Answer, err error) {
	const paused = time.Second
	for range 2 {
		deadline := time.Now().Add(within)
		call, cancel := context.WithDeadline(ctx, deadline)
		answer, err = callWhileBusy(call, c, api.Verify, host, q)
		cancel()
		if late := time.Since(deadline); answered(err) || 0 <= late && late < paused {
			break
		}
	}
	return answer, err
}

// callWhileBusy repeats a challenge until ctx ends, for as long as the host is busy
// with other operators or with a handover.
func callWhileBusy[Req any](ctx context.Context, c *Client, call rpc.Call[Req, api.Answer], host rpc.Peer, req Req) (api.Answer, error) {
	for tries := 0; ; tries++ {
		answer, err := call.Do(ctx, c.rpc, host, req)
		if CodeOf(err) != Busy || !pause.For(ctx, c.timing().backoff(tries, RetryAfter(err))) {
			return answer, err
		}
	}
}
