package challenge

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Sums says how a routine question may be answered with a sum. Whoever sets it must see to it that no other
// question with the same seed does: a host that lacks a few bytes could otherwise guess them again and again.
type Sums struct {
	Secret sums.Secret
	// Hint means that the secret may be known to hosts. The caller must then take no pass for a proof, and none is counted as one.
	Hint bool
}

// Summed returns how many of [Challenger.Checked] passed in a sum, and how many sums were wrong.
func (c *Challenger) Summed() (slots, wrongSums int64) { return c.summed.Load(), c.wrongSums.Load() }

// exception draws the slot that gets a Merkle proof whatever tags the host has. That proof covers the head, which no sum
// does, and finds a dropped shelf even if its host has the secret. It reports false if a sum would save nothing.
func (q Question) exception() (offset int64, ok bool) {
	covered, saves := summable(q.Places)
	if !saves {
		return 0, false
	}
	return covered[binary.LittleEndian.Uint64(q.Seed[8:])%uint64(len(covered))], true
}

// summable returns the offsets of the slots that a sum may stand for, and whether they are enough for it to save bytes.
func summable(places group.List) (covered []int64, saves bool) {
	covered = make([]int64, 0, len(places))
	for _, p := range places {
		if sums.Covers(p.Entry) {
			covered = append(covered, p.Offset)
		}
	}
	return covered, sums.Saves(len(covered), len(places)-len(covered))
}

// SumsDue returns the fewest slots that an honest host sums, if so many of them have tags.
func (q Question) SumsDue(tagged int) int {
	for places := range slices.Chunk(q.Places, api.MaxChallenge) {
		if covered, saves := summable(places); saves {
			tagged--
		} else {
			tagged -= len(covered)
		}
	}
	return tagged
}

// borrowedSumAnswer is to an [api.SumAnswer] what [borrowedAnswer] is to an [api.Answer].
type borrowedSumAnswer struct {
	Rest   borrowedAnswer `cbor:"1,keyasint"`
	Summed codec.Borrowed `cbor:"2,keyasint"`
	Sum    codec.Borrowed `cbor:"3,keyasint"`
}

// callAbridged makes the first call of a routine question, which passes all of its slots or judges none.
func (c *Challenger) callAbridged(ctx context.Context, client *rpc.Client, q Question, form slot.Form) (a Answer, _ error) {
	if q.Sums == nil {
		return c.call(ctx, client, q, form)
	}
	except, ok := q.exception()
	if !ok {
		return c.call(ctx, client, q, form)
	}
	challenge, limit := q.challenge(form)
	asked := api.SumChallenge{Challenge: challenge, Epoch: q.Sums.Secret.Epoch(), Except: except}
	call := rpc.Call[api.SumChallenge, borrowedSumAnswer](api.ProveBySum)
	call.Limit = limit + int64(sums.AnswerSize(q.Places[0].Entry.Code))
	err := call.Borrow(ctx, client, q.Host, asked, func(reply borrowedSumAnswer) { a = q.checkSum(asked, reply) })
	if _, refused := errors.AsType[*rpc.Error](err); refused {
		return Answer{Slots: judge.Void}, nil // It may yet give proofs.
	} else if err != nil {
		return Answer{}, err
	}
	if a.WrongSum {
		c.wrongSums.Add(1)
	}
	if c.count(q); q.counts() {
		c.summed.Add(int64(a.Summed))
	}
	return a, nil
}

func (q Question) checkSum(asked api.SumChallenge, reply borrowedSumAnswer) Answer {
	void := Answer{Slots: judge.Void}
	if len(reply.Summed) == 0 {
		a, err := q.check(asked.Challenge, reply.Rest)
		if err != nil {
			return void
		}
		return a
	} else if len(reply.Summed) != (len(q.Places)+7)/8 {
		return void
	}
	rest, summed := q, make(group.List, 0, len(q.Places))
	rest.Places = nil
	for i, p := range q.Places {
		if reply.Summed[i/8]&(1<<(i%8)) != 0 {
			summed = append(summed, p)
		} else {
			rest.Places = append(rest.Places, p)
		}
	}
	if !slices.Contains(rest.Places.Offsets(), asked.Except) || len(reply.Rest.Proofs) != len(rest.Places) {
		return void
	}
	key, err := q.Sums.Secret.Key(q.Shelf.Group, q.Places[0].Entry.Code)
	if err != nil || key.Check(summed, q.Shelf.Index, q.Seed, reply.Sum) != nil {
		return Answer{Slots: judge.Void, WrongSum: true}
	} else if rest.checkAbridged(rest.proofsIn(reply.Rest), slot.WithHead).Slots != judge.Passed {
		return void
	}
	return Answer{Slots: judge.Passed, List: q.checkList(asked.Challenge, reply.Rest.List), Summed: len(summed)}
}

// counts reports whether an answer counts as so many proofs.
func (q Question) counts() bool { return q.Sums == nil || !q.Sums.Hint }

func (c *Challenger) count(q Question) {
	if q.counts() {
		c.checked.Add(int64(len(q.Places)))
	}
}
