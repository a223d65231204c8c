package verify

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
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
	// repeatBytes bounds it when a host is asked again. All the answers then take half a minute at 140 kbit/s.
	repeatBytes = 16 << 10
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
	forATerm   = "its host has only a temporary slot there"
	wrongProof = "its host gave a wrong proof"
	notServed  = "its host gave a proof, but could not serve all of it"
)

// storedCopy is one location of a file that is being verified.
type storedCopy struct {
	api.Location
	file  int            // in the batch
	term  settings.Term  // that the caller gave for it
	slots []UnprovedSlot // by index; one that is proved has no reason

	proved  atomic.Int64
	unheard bool // see [locate.AwaitsHosts]

	holders         []rpc.Peer // by index
	fingerprints    [][]byte   // likewise
	fingerprintSeed slot.Seed  // the same for all copies that are challenged together
}

func newStoredCopy(file int, loc api.Location) *storedCopy {
	s := &storedCopy{Location: loc, file: file, slots: make([]UnprovedSlot, loc.Place.Entry.Code.N)}
	s.holders, s.fingerprints = make([]rpc.Peer, len(s.slots)), make([][]byte, len(s.slots))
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
	of      *storedCopy
	seed    slot.Seed // once it has been asked for. It stays, so that a host gains no second draw by not answering.
}

// challengeAll asks the present holder of every slot for a proof.
//
// A missing answer may be our own fault: the others filled our link, a connection broke, or this
// process was paused. So those hosts are asked again, until a round in which none of them answers.
func (vf *Verifier) challengeAll(ctx context.Context, copies []*storedCopy, depth Depth) {
	claims := map[rpc.Peer][]claim{}
	var fingerprintSeed slot.Seed
	rand.Read(fingerprintSeed[:])
	for _, stored := range copies {
		stored.fingerprintSeed = fingerprintSeed
		holders := map[identity.ID]bool{}
		for _, source := range stored.Sources {
			if source.Index < 0 || source.Index >= len(stored.slots) || stored.slots[source.Index].Reason != noHolder {
				continue // Those after the first are earlier holders.
			}
			outcome := &stored.slots[source.Index]
			if outcome.Host, outcome.Reason = source.Peer.ID, heldTwice; !holders[outcome.Host] {
				holders[outcome.Host], outcome.Reason = true, noAnswer
				shelf := group.ShelfID{Group: stored.Group, Index: source.Index}
				claims[source.Peer] = append(claims[source.Peer], claim{shelf: shelf, place: stored.Place, outcome: outcome, of: stored})
				stored.holders[source.Index] = source.Peer
			}
		}
	}
	for _, claims := range claims { // in the order of the host's disk
		slices.SortFunc(claims, func(a, b claim) int {
			return cmp.Or(slices.Compare(a.shelf.Group[:], b.shelf.Group[:]), cmp.Compare(a.shelf.Index, b.shelf.Index), cmp.Compare(a.place.Offset, b.place.Offset))
		})
	}
	pace := vf.core.Throttle.Spread(ctx, proofBytes(copies))
	vf.challengeRound(ctx, claims, answerBytes, depth, pace)
	for vf.challengeRound(ctx, claims, repeatBytes, depth, pace) {
	}
}

// challengeRound goes through each host's claims until that host fails to answer. It takes out those
// that it has settled, and reports whether there were any.
func (vf *Verifier) challengeRound(ctx context.Context, claims map[rpc.Peer][]claim, maxAnswer int64, depth Depth, pace func(reply int64)) (settled bool) {
	var mu sync.Mutex
	var hosts errgroup.Group
	hosts.SetLimit(challengeWidth)
	for host, left := range maps.Clone(claims) {
		hosts.Go(func() error {
			for len(left) > 0 {
				n := oneChallenge(left, maxAnswer)
				pace(int64(n * slot.ProofSize(left[0].place.Entry))) // before the host's time begins
				waiting, end := vf.whileWorthWaiting(ctx, host, left, depth)
				answered := vf.challenge(waiting, host, left[:n])
				if givenUp := end(); !answered && givenUp {
					n = len(left)
				} else if !answered {
					break
				}
				left = left[n:]
				mu.Lock()
				claims[host], settled = left, true
				mu.Unlock()
			}
			return nil
		})
	}
	hosts.Wait()
	return settled
}

type passSilentKey struct{}

// PassingSilentHosts returns a context whose proofs give up a host that answers no pings for some seconds, once k others have passed.
func PassingSilentHosts(ctx context.Context) context.Context {
	return context.WithValue(ctx, passSilentKey{}, true)
}

// whileWorthWaiting ends the wait for one answer after half of the time that is left, once other hosts have proved k slots of
// each of those files. The files have yet to be read, and would otherwise pass for unreadable.
func (vf *Verifier) whileWorthWaiting(ctx context.Context, host rpc.Peer, claims []claim, depth Depth) (_ context.Context, end func() (givenUp bool)) {
	deadline, bounded := ctx.Deadline()
	wait, passesSilent := time.Duration(math.MaxInt64), ctx.Value(passSilentKey{}) != nil
	if depth == EnoughToRead {
		wait = 0
	} else if bounded {
		wait = time.Until(deadline) / 2
	} else if !passesSilent {
		return ctx, func() bool { return false }
	}
	waiting, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for began, t := time.Now(), vf.core.Timing(); time.Since(began) < wait && pause.For(waiting, min(wait-time.Since(began), t.Brief/2)); {
			if passesSilent {
				if vf.core.Pinger.Ping(host); vf.core.Pinger.SilentFor(host.ID, t.SlowHost/2) {
					break
				}
			}
		}
		for i := range claims {
			for claims[i].of.proved.Load() < int64(claims[i].place.Entry.Code.K) && pause.For(waiting, vf.core.Timing().Pause) {
			}
		}
	}()
	return waiting, func() bool {
		defer cancel()
		return waiting.Err() != nil
	}
}

// oneChallenge returns how many of the first claims go together.
func oneChallenge(claims []claim, maxAnswer int64) (n int) {
	var answer, checked int64
	alike := func(c claim) bool { return c.shelf == claims[0].shelf && c.seed == claims[0].seed }
	for ; n < min(len(claims), api.MaxChallenge) && alike(claims[n]) && answer < maxAnswer && checked < checkBytes; n++ {
		answer += int64(slot.ProofSize(claims[n].place.Entry))
		checked += claims[n].place.Entry.Layout().Span()
	}
	return n
}

// challenge settles some claims on one shelf, and reports whether the host answered.
func (vf *Verifier) challenge(ctx context.Context, host rpc.Peer, claims []claim) bool {
	q := api.Challenge{Shelf: claims[0].shelf, Seed: claims[0].seed, Fingerprint: claims[0].of.fingerprintSeed}
	if q.Seed == (slot.Seed{}) {
		rand.Read(q.Seed[:])
	}
	within := vf.core.Timing().Limit
	for i, claim := range claims {
		claims[i].seed, q.Offsets = q.Seed, append(q.Offsets, claim.place.Offset)
		span := claim.place.Entry.Layout().Span()
		within += core.CheckTime(span) + api.FingerprintTime(span)
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	answer, err := core.CallWhileBusy(ctx, vf.core, api.Verify, host, q)
	for i, claim := range claims {
		reason := ""
		switch {
		case errs.CodeOf(err) == rpc.Busy:
			reason = tooBusy
		case err != nil && errs.CodeOf(err) != rpc.NotFound:
			reason = noAnswer
		case i >= len(answer.Proofs) || len(answer.Proofs[i]) == 0:
			reason = admitted
		case !claim.place.IsTemporary() && slices.Contains(answer.Temporary, claim.place.Offset):
			reason = forATerm
		case slot.Check(claim.place.Entry, q.Shelf.Index, q.Seed, claim.place.Offset, answer.Proofs[i]) != nil:
			reason = wrongProof
			vf.core.Complain(api.Complaint{Host: host.ID, Group: q.Shelf.Group, Offset: claim.place.Offset, Finding: api.Wrong})
		}
		if claim.outcome.Reason = reason; reason == "" {
			claim.of.proved.Add(1)
		}
		if i < len(answer.Fingerprints) && len(answer.Fingerprints[i]) == claim.place.Entry.Code.FingerprintSize() {
			claim.of.fingerprints[q.Shelf.Index] = answer.Fingerprints[i]
		}
	}
	return errs.Answered(err) && errs.CodeOf(err) != rpc.Busy
}
