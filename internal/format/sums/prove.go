package sums

import (
	"errors"
	"fmt"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// ErrNoTags means that a slot needs a Merkle proof, since its tags are missing or damaged. It says nothing of the slot.
var ErrNoTags = errors.New("no tags for this slot")

// Prover is a host's side of one challenge of one shelf.
type Prover struct {
	challenge
	tags   *slot.Stored
	first  map[group.Place]int64 // the number of the first stripe of each tagged file that is not yet in the sum
	answer []byte
}

// NewProver takes the host's slot of a tag file, and the [Tagger.Rows] that go with it.
func NewProver(tags *slot.Stored, rows group.List, seed slot.Seed) (*Prover, error) {
	code := tags.Entry.Code
	if err := validateRows(code, rows); err != nil {
		return nil, err
	}
	p := &Prover{challenge{tags.Index, seed}, tags, make(map[group.Place]int64, len(rows)), make([]byte, AnswerSize(code))}
	var stripes int64
	for _, row := range rows {
		p.first[row] = stripes
		stripes += row.Entry.Layout().Stripes()
	}
	if err := checkTagFile(tags.Entry, stripes); err != nil {
		return nil, err
	}
	return p, nil
}

// Add adds a slot at some offset in its group to the sum, once. It checks what it reads, and returns [slot.ErrDamaged]
// rather than make a sum that would fail. After any error the sum is as it was.
func (p *Prover) Add(s *slot.Stored, offset int64) error {
	place := group.Place{Offset: offset, Entry: s.Entry}
	first, ok := p.first[place]
	if !ok || s.Index != p.index {
		return ErrNoTags
	}
	symbols, part := p.appendSymbols(nil, place), make([]byte, len(p.answer))
	sum, tag := split(part)
	if err := s.ReadSymbols(symbols, func(i int, symbol []byte) { erasure.AddScaled(sum, p.factor(place, symbols[i]), symbol) }); err != nil {
		return err
	}
	ofTags, within := make([]slot.Symbol, len(symbols)), make([]int, len(symbols))
	for i, symbol := range symbols {
		ofTags[i].Lane = symbol.Lane
		ofTags[i].Stripe, within[i] = tagFile{s.Entry.Code}.locate(first + symbol.Stripe)
	}
	addTag := func(i int, tags []byte) {
		erasure.AddScaled(tag, p.factor(place, symbols[i]), tags[within[i]:][:tagSize])
	}
	if err := p.tags.ReadSymbols(ofTags, addTag); err != nil {
		return fmt.Errorf("%w: %v", ErrNoTags, err) // The cause is not wrapped, or it would pass for damage to the slot.
	}
	erasure.AddScaled(p.answer, 1, part)
	delete(p.first, place)
	return nil
}

// Answer returns the answer for the slots that have been added. It is valid until the next Add.
func (p *Prover) Answer() []byte { return p.answer }

// AnswerSize returns the length of an answer, which does not grow with the shelf.
func AnswerSize(code erasure.Code) int { return code.Symbol + tagSize }

func split(answer []byte) (sum, tag []byte) {
	return answer[:len(answer)-tagSize], answer[len(answer)-tagSize:]
}

// validateRows refuses a root that is there twice, even at two offsets, since its terms could cancel.
func validateRows(code erasure.Code, rows group.List) error {
	if len(rows) == 0 {
		return errors.New("a sum of no files proves nothing")
	}
	seen := make(map[slot.Hash]bool, len(rows))
	for _, row := range rows {
		if row.Entry.Code != code || !Covers(row.Entry) || seen[row.Entry.Root] {
			return fmt.Errorf("file at offset %d: %w", row.Offset, ErrNotCovered)
		}
		seen[row.Entry.Root] = true
	}
	return rows.Validate()
}
