package keeper

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/codec"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// question is a challenge, with what is needed to check its answer.
type question struct {
	host   wire.Peer
	shelf  group.ShelfID
	seed   slot.Seed
	places group.List
	list   *group.Contents // if the packing list must be proved too
	// routine questions are put again and again, so their answers may be abridged.
	routine bool
}

// newQuestion draws fresh cells.
func newQuestion(host wire.Peer, shelf group.ShelfID, places group.List) question {
	return question{host: host, shelf: shelf, seed: newSeed(), places: places}
}

// answer is what came of a question that the host did answer.
type answer struct {
	slots, list judge.Outcome
	anchors     anchorDigest // of one part of a routine question, if its slots passed
}

func (a answer) outcome() judge.Outcome { return max(a.slots, a.list) }

// prove puts a question once. An error means that there was no answer to judge.
func (k *Keeper) prove(ctx context.Context, q question) (answer, error) {
	if len(q.places) <= wire.MaxChallenge {
		return k.provePart(ctx, q)
	}
	parts := slices.Collect(slices.Chunk(q.places, wire.MaxChallenge))
	answers, errs := make([]answer, len(parts)), make([]error, len(parts))
	each(len(parts), func(i int) {
		part := q
		if part.places = parts[i]; i > 0 {
			part.list = nil
		}
		answers[i], errs[i] = k.provePart(ctx, part)
	})
	var worst answer
	for _, a := range answers {
		worst = answer{slots: max(worst.slots, a.slots), list: max(worst.list, a.list)}
	}
	for _, err := range errs {
		if err != nil && !worst.slots.Loss() {
			return answer{}, err
		}
	}
	return worst, nil
}

// answerSlack is what an answer may have besides its slots' proofs: the list's,
// and the framing. A keeper has thousands of challenges open, so a few hosts could
// fill its memory if each answer might be as long as the longest there can be.
const answerSlack = 16 << 10

// provePart holds nothing against a host but an answer in full. An abridged one
// can only pass, and if it does not, the same question is put again.
func (k *Keeper) provePart(ctx context.Context, q question) (answer, error) {
	subject := q.subject()
	if known, ok := k.anchors.get(subject); ok && q.mayBeAbridged() {
		a, err := k.hear(ctx, q, true)
		if err != nil {
			return a, err
		} else if a.slots == judge.Passed && a.anchors == known {
			k.remember(subject, known)
			return a, nil
		}
	}
	a, err := k.hear(ctx, q, false)
	if err == nil && a.slots == judge.Passed && q.routine {
		k.remember(subject, a.anchors)
	}
	return a, err
}

func (k *Keeper) remember(subject uint64, digest anchorDigest) {
	k.anchors.set(subject, digest, 2*k.cfg.Settings.ProofPeriod())
}

// borrowedAnswer is a [wire.Answer] that is checked where it was received. Copies
// would be most of a keeper's garbage, and each collection walks its catalog.
type borrowedAnswer struct {
	Proofs []codec.Borrowed
	List   codec.Borrowed
}

// hear makes one call, and checks all of its answer but the anchors of abridged proofs.
func (k *Keeper) hear(ctx context.Context, q question, abridged bool) (a answer, _ error) {
	challenge := wire.Challenge{Shelf: q.shelf, Seed: q.seed, List: q.list != nil, Abridged: abridged, Offsets: make([]int64, len(q.places))}
	call := wire.Call[wire.Challenge, borrowedAnswer](wire.Prove)
	call.Limit = answerSlack
	for i, p := range q.places {
		challenge.Offsets[i] = p.Offset
		call.Limit += int64(slot.ProofSize(p.Entry))
	}
	var malformed error
	err := call.Borrow(ctx, k.client, q.host, challenge, func(reply borrowedAnswer) { a, malformed = q.check(reply, abridged) })
	if wire.CodeOf(err) == wire.NotFound {
		return answer{slots: judge.Admitted}, nil
	} else if err = cmp.Or(err, malformed); err == nil {
		k.proofsChecked.Add(int64(len(q.places)))
	}
	return a, err
}

func (q question) check(reply borrowedAnswer, abridged bool) (answer, error) {
	if len(reply.Proofs) != len(q.places) {
		return answer{}, fmt.Errorf("%d proofs for %d slots", len(reply.Proofs), len(q.places))
	}
	a, check := answer{slots: judge.Passed}, slot.Check
	if abridged {
		check = slot.CheckAbridged
	}
	for i, p := range q.places {
		a.slots = max(a.slots, outcomeOf(reply.Proofs[i], check(p.Entry, q.shelf.Index, q.seed, p.Offset, reply.Proofs[i])))
	}
	if q.list != nil {
		a.list = outcomeOf(reply.List, group.CheckList(*q.list, q.seed, reply.List))
	}
	if a.slots == judge.Passed && q.routine {
		a.anchors = q.digest(reply.Proofs, abridged)
	}
	return a, nil
}

func outcomeOf(proof []byte, check error) judge.Outcome {
	switch {
	case check == nil:
		return judge.Passed
	case len(proof) == 0:
		return judge.Admitted
	}
	return judge.Lied
}

// proveFiles has all n slots of some files proved now, and returns the indexes of
// those that were not. Failure counts against no host: for a new file the
// client may have sent nothing, and for an old one its own keeper will see.
func (k *Keeper) proveFiles(ctx context.Context, rec *group.Record, places group.List) (failed []int) {
	ctx, cancel := context.WithTimeout(ctx, k.patience())
	defer cancel()
	passed := make([]bool, len(rec.Seats))
	each(len(rec.Seats), func(i int) {
		if h, ok := k.catalog.Host(rec.Seats[i].Host); ok {
			a, err := k.prove(ctx, newQuestion(h.Peer, group.ShelfID{Group: rec.ID, Index: i}, places))
			passed[i] = err == nil && a.slots == judge.Passed
		}
	})
	for i, ok := range passed {
		if !ok {
			failed = append(failed, i)
		}
	}
	if failed == nil {
		for _, place := range places {
			k.firstProofs.set(wire.TicketID{Group: rec.ID, Offset: place.Offset})
		}
	}
	return failed
}
