// Package challenge sends one challenge to one host, and checks the proofs in its answer against
// the files' roots. When to challenge, and what a failure costs, are for the caller.
package challenge

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
)

// Question is a challenge, with what is needed to check its answer.
type Question struct {
	Host   rpc.Peer
	Shelf  group.ShelfID
	Seed   slot.Seed
	Places group.List
	List   *group.Contents // if the packing list must be proved too
	// Routine challenges are repeated every period, so their proofs may be abridged.
	Routine bool
	Sums    *Sums // if not nil, a routine challenge may be answered with a sum
	Strict  bool  // see [api.Challenge]
	// Fingerprint is as in [api.Challenge], for a question of at most [api.MaxChallenge] places.
	Fingerprint slot.Seed

	toRevoked bool // it goes even to a host that has been revoked
}

// NewQuestion returns a challenge with a fresh seed, which picks the cells to prove.
func NewQuestion(host rpc.Peer, shelf group.ShelfID, places group.List) Question {
	q := Question{Host: host, Shelf: shelf, Places: places}
	rand.Read(q.Seed[:])
	return q
}

// Answer is what came of a question that the host did answer.
type Answer struct {
	Slots, List judge.Outcome
	Fingerprint []byte     // the host's word, if it was asked
	roots       rootDigest // of one part of a routine question, if its slots passed
	passed      group.List // of one part that was proved in full

	Summed   int  // the slots that passed in a sum
	WrongSum bool // one was sent, and Slots is the outcome of the Merkle proofs that followed

	ShortOfProcessor bool // as in [api.Answer]
}

// Outcome returns the worse of the outcomes for the slots and for the packing list.
func (a Answer) Outcome() judge.Outcome { return max(a.Slots, a.List) }

// Challenger sends challenges and checks proofs. It is safe for concurrent use.
type Challenger struct {
	period  time.Duration // between two routine questions of a shelf
	roots   rootDigests
	checked atomic.Int64

	summed, wrongSums atomic.Int64
}

// New returns a challenger that expects each routine challenge once a period.
func New(period time.Duration) *Challenger { return &Challenger{period: period} }

// Checked returns how many slots' proofs it has judged.
func (c *Challenger) Checked() int64 { return c.checked.Load() }

// Ask sends a challenge once, in several calls if it names many slots. An error means that there
// was no answer to judge.
func (c *Challenger) Ask(ctx context.Context, client *rpc.Client, q Question) (Answer, error) {
	if len(q.Places) <= api.MaxChallenge {
		return c.askPart(ctx, client, q)
	}
	parts := slices.Collect(slices.Chunk(q.Places, api.MaxChallenge))
	answers, errs := make([]Answer, len(parts)), make([]error, len(parts))
	var calls guard.Group
	for i, places := range parts {
		part := q
		if part.Places = places; i > 0 {
			part.List = nil
		}
		calls.Go(func() { answers[i], errs[i] = c.askPart(ctx, client, part) })
	}
	calls.Wait()
	var worst Answer
	for _, a := range answers {
		worst = Answer{Slots: max(worst.Slots, a.Slots), List: max(worst.List, a.List), Summed: worst.Summed + a.Summed, WrongSum: worst.WrongSum || a.WrongSum}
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

// askPart makes the calls for at most [api.MaxChallenge] slots. Only a full proof can count
// against a host: if an abridged one or a sum does not pass, the same seed is sent again for a full one.
func (c *Challenger) askPart(ctx context.Context, client *rpc.Client, q Question) (Answer, error) {
	if !q.Routine {
		return c.call(ctx, client, q, slot.Full)
	}
	subject, form := q.subject(), slot.WithHead
	known, ok := c.roots.get(subject)
	if ok && !q.coversHeads() {
		form = slot.BodyOnly
	}
	a, err := c.callAbridged(ctx, client, q, form)
	if a.Summed > 0 {
		return a, err
	} else if wrongSum := a.WrongSum; err == nil && (a.Slots != judge.Passed || form == slot.BodyOnly && a.roots != known) {
		a, err = c.call(ctx, client, q, slot.Full)
		a.WrongSum = wrongSum
	}
	if err == nil && a.Slots == judge.Passed {
		c.roots.set(subject, a.roots, 2*c.period)
	}
	return a, err
}

// borrowedAnswer is an [api.Answer] that is checked in the buffer that received it. Copies would
// be most of a keeper's garbage, and each collection walks its catalog.
type borrowedAnswer struct {
	Proofs      []codec.Borrowed `cbor:"1,keyasint"`
	List        codec.Borrowed   `cbor:"2,keyasint"`
	Fingerprint codec.Borrowed   `cbor:"3,keyasint"`
	Temporary   []int64          `cbor:"5,keyasint"`

	ShortOfProcessor bool `cbor:"17,keyasint"`
}

// call makes one call, and checks its answer. The roots of [slot.BodyOnly] are left for the
// caller to compare.
func (c *Challenger) call(ctx context.Context, client *rpc.Client, q Question, form slot.Form) (a Answer, _ error) {
	challenge, limit := q.challenge(form)
	call := rpc.Call[api.Challenge, borrowedAnswer](api.Prove)
	call.Limit, call.ToRevoked = limit, q.toRevoked
	var malformed error
	err := call.Borrow(ctx, client, q.Host, challenge, func(reply borrowedAnswer) { a, malformed = q.check(challenge, reply) })
	if rpc.CodeOf(err) == rpc.NotFound {
		return Answer{Slots: judge.Admitted}, nil
	} else if err = cmp.Or(err, malformed); err == nil {
		c.count(q)
	}
	return a, err
}

// challenge returns the message that asks q, and the most bytes in its answer.
func (q Question) challenge(form slot.Form) (_ api.Challenge, limit int64) {
	challenge := api.Challenge{Shelf: q.Shelf, Seed: q.Seed, List: q.List != nil, Form: form, Strict: q.Strict, Fingerprint: q.Fingerprint, Offsets: make([]int64, len(q.Places))}
	challenge.ListDigest, limit = form != slot.Full && q.hasWholeList(), answerSlack
	for i, p := range q.Places {
		challenge.Offsets[i] = p.Offset
		limit += int64(slot.ProofSize(p.Entry))
	}
	return challenge, limit
}

func (q Question) check(asked api.Challenge, reply borrowedAnswer) (Answer, error) {
	if len(reply.Proofs) != len(q.Places) {
		return Answer{}, fmt.Errorf("%d proofs for %d slots", len(reply.Proofs), len(q.Places))
	}
	var a Answer
	if asked.Form == slot.Full {
		a = q.checkFull(q.proofsIn(reply))
	} else {
		a = q.checkAbridged(q.proofsIn(reply), asked.Form)
	}
	a.Fingerprint, a.ShortOfProcessor = slices.Clone(reply.Fingerprint), reply.ShortOfProcessor
	a.List = q.checkList(asked, reply.List)
	return a, nil
}

// proofsIn empties the proof of each slot that is listed as permanent, and that its host says has a term.
// A small temporary slot has the proofs of its permanent twin, which a false list may name in its place.
func (q Question) proofsIn(reply borrowedAnswer) []codec.Borrowed {
	temporary := reply.Temporary[:min(len(reply.Temporary), len(q.Places))] // A liar's list may be long.
	for i, p := range q.Places {
		if !p.Entry.Term.IsTemporary() && slices.Contains(temporary, p.Offset) {
			reply.Proofs[i] = nil
		}
	}
	return reply.Proofs
}

func (q Question) checkList(asked api.Challenge, proof []byte) (outcome judge.Outcome) {
	if asked.ListDigest {
		return outcomeOf(proof, q.checkListDigest(proof))
	} else if asked.List {
		return outcomeOf(proof, group.CheckList(*q.List, q.Seed, proof))
	}
	return outcome
}

func (q Question) checkFull(proofs []codec.Borrowed) Answer {
	a := Answer{Slots: judge.Passed}
	var roots []slot.Hash
	for i, p := range q.Places {
		outcome := outcomeOf(proofs[i], slot.Check(p.Entry, q.Shelf.Index, q.Seed, p.Offset, proofs[i]))
		if a.Slots = max(a.Slots, outcome); outcome == judge.Passed {
			a.passed, roots = append(a.passed, p), append(roots, slot.RootInProof(q.Shelf.Index, proofs[i]))
		}
	}
	if a.Slots == judge.Passed && q.Routine {
		a.roots = q.digest(roots)
	}
	return a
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
