// Package examine puts one question to one host, and checks the proofs in its
// answer. When to ask, and what a failure costs, are for its caller.
package examine

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/codec"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/judge"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Question is a challenge, with what is needed to check its answer.
type Question struct {
	Host   wire.Peer
	Shelf  group.ShelfID
	Seed   slot.Seed
	Places group.List
	List   *group.Contents // if the packing list must be proved too
	// Routine questions are put again and again, so their answers may be abridged.
	Routine bool
}

// NewQuestion draws fresh cells.
func NewQuestion(host wire.Peer, shelf group.ShelfID, places group.List) Question {
	q := Question{Host: host, Shelf: shelf, Places: places}
	rand.Read(q.Seed[:])
	return q
}

// Answer is what came of a question that the host did answer.
type Answer struct {
	Slots, List judge.Outcome
	anchors     anchorDigest // of one part of a routine question, if its slots passed
	passed      group.List   // of one part of any other question
}

// Outcome is the worse of the two.
func (a Answer) Outcome() judge.Outcome { return max(a.Slots, a.List) }

// Examiner puts questions. It is safe for concurrent use.
type Examiner struct {
	period  time.Duration // between two routine questions of a shelf
	anchors anchors
	checked atomic.Int64
}

// New returns an examiner that is to put each routine question once a period.
func New(period time.Duration) *Examiner { return &Examiner{period: period} }

// Checked returns how many slots' proofs it has judged.
func (e *Examiner) Checked() int64 { return e.checked.Load() }

// Ask puts a question once. An error means that there was no answer to judge.
func (e *Examiner) Ask(ctx context.Context, client *wire.Client, q Question) (Answer, error) {
	if len(q.Places) <= wire.MaxChallenge {
		return e.askPart(ctx, client, q)
	}
	parts := slices.Collect(slices.Chunk(q.Places, wire.MaxChallenge))
	answers, errs := make([]Answer, len(parts)), make([]error, len(parts))
	var calls sync.WaitGroup
	for i, places := range parts {
		part := q
		if part.Places = places; i > 0 {
			part.List = nil
		}
		calls.Go(func() { answers[i], errs[i] = e.askPart(ctx, client, part) })
	}
	calls.Wait()
	var worst Answer
	for _, a := range answers {
		worst = Answer{Slots: max(worst.Slots, a.Slots), List: max(worst.List, a.List)}
	}
	for _, err := range errs {
		if err != nil && !worst.Slots.Loss() {
			return Answer{}, err
		}
	}
	return worst, nil
}

// answerSlack is what an answer may have besides its slots' proofs: the list's,
// and the framing. A keeper has thousands of challenges open, so a few hosts could
// fill its memory if each answer might be as long as the longest there can be.
const answerSlack = 16 << 10

// askPart holds nothing against a host but an answer in full. An abridged one
// can only pass, and if it does not, the same question is put again.
func (e *Examiner) askPart(ctx context.Context, client *wire.Client, q Question) (Answer, error) {
	subject := q.subject()
	if known, ok := e.anchors.get(subject); ok && q.mayBeAbridged() {
		a, err := e.hear(ctx, client, q, true)
		if err != nil {
			return a, err
		} else if a.Slots == judge.Passed && a.anchors == known {
			e.remember(subject, known)
			return a, nil
		}
	}
	a, err := e.hear(ctx, client, q, false)
	if err == nil && a.Slots == judge.Passed && q.Routine {
		e.remember(subject, a.anchors)
	}
	return a, err
}

func (e *Examiner) remember(subject uint64, digest anchorDigest) {
	e.anchors.set(subject, digest, 2*e.period)
}

// borrowedAnswer is a [wire.Answer] that is checked where it was received. Copies
// would be most of a keeper's garbage, and each collection walks its catalog.
type borrowedAnswer struct {
	Proofs []codec.Borrowed
	List   codec.Borrowed
}

// hear makes one call, and checks all of its answer but the anchors of abridged proofs.
func (e *Examiner) hear(ctx context.Context, client *wire.Client, q Question, abridged bool) (a Answer, _ error) {
	challenge := wire.Challenge{Shelf: q.Shelf, Seed: q.Seed, List: q.List != nil, Abridged: abridged, Offsets: make([]int64, len(q.Places))}
	call := wire.Call[wire.Challenge, borrowedAnswer](wire.Prove)
	call.Limit = answerSlack
	for i, p := range q.Places {
		challenge.Offsets[i] = p.Offset
		call.Limit += int64(slot.ProofSize(p.Entry))
	}
	var malformed error
	err := call.Borrow(ctx, client, q.Host, challenge, func(reply borrowedAnswer) { a, malformed = q.check(reply, abridged) })
	if wire.CodeOf(err) == wire.NotFound {
		return Answer{Slots: judge.Admitted}, nil
	} else if err = cmp.Or(err, malformed); err == nil {
		e.checked.Add(int64(len(q.Places)))
	}
	return a, err
}

func (q Question) check(reply borrowedAnswer, abridged bool) (Answer, error) {
	if len(reply.Proofs) != len(q.Places) {
		return Answer{}, fmt.Errorf("%d proofs for %d slots", len(reply.Proofs), len(q.Places))
	}
	a, check := Answer{Slots: judge.Passed}, slot.Check
	if abridged {
		check = slot.CheckAbridged
	}
	for i, p := range q.Places {
		outcome := outcomeOf(reply.Proofs[i], check(p.Entry, q.Shelf.Index, q.Seed, p.Offset, reply.Proofs[i]))
		if a.Slots = max(a.Slots, outcome); outcome == judge.Passed && !q.Routine {
			a.passed = append(a.passed, p)
		}
	}
	if q.List != nil {
		a.List = outcomeOf(reply.List, group.CheckList(*q.List, q.Seed, reply.List))
	}
	if a.Slots == judge.Passed && q.Routine {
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
