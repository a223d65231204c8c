package sums

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// ErrNotCovered means that a file must stay on Merkle proofs, through no fault of its own.
var ErrNotCovered = errors.New("a sum cannot prove this file")

// Tagger makes the tag file of a group. Two keepers that tag the same files make the same one.
// It holds the tags, which are a 330th of the files' bytes at 8 of 24.
type Tagger struct {
	key   *Key
	rows  group.List
	roots map[slot.Hash]bool // of the rows
	tags  []byte             // of each stripe in turn
}

// NewTagger returns a tagger with no files.
func (k *Key) NewTagger() *Tagger { return &Tagger{key: k, roots: map[slot.Hash]bool{}} }

// Add reads a file that lies after those added so far, and tags it only if encoding it again gives its root. Otherwise
// a host could pass for bytes that are not its slot, and one mask could hide two symbols. After an error the tagger is as it was:
//   - [slot.ErrNotContent] means that the bytes do not have the entry's ID;
//   - [slot.ErrMiscoded], that they do, but the slots are not their encoding;
//   - [ErrNotCovered], that the entry fails [Covers], that its root is tagged already, or that some challenge would ask for zeros alone, whose sum any host could give.
func (t *Tagger) Add(p group.Place, file io.Reader) error {
	rows := append(t.rows, p)
	if err := rows[max(len(rows)-2, 0):].Validate(); err != nil {
		return err
	} else if p.Entry.Code != t.key.code || !Covers(p.Entry) || t.roots[p.Entry.Root] {
		return ErrNotCovered
	}
	size, zeros := t.key.stripeTagsSize(), make(zeroSymbols, p.Entry.Code.N)
	tags := make([]byte, p.Entry.Layout().Stripes()*int64(size))
	head, err := slot.EncodeWide(p.Entry, file, 1, func(s *slot.EncodedStripe) error {
		ofStripe := tags[s.Number*int64(size):][:size]
		t.key.setMasks(ofStripe, p.Entry.Root, s.Number)
		t.key.hasher.Add(ofStripe, s.Stripe())
		zeros.note(p.Entry.Code, s)
		return nil
	})
	switch {
	case err != nil:
		return err
	case head.CID != p.Entry.CID:
		return slot.ErrNotContent
	case head.Root != p.Entry.Root:
		return slot.ErrMiscoded
	case zeros.canAnswerAChallenge(p.Entry):
		return fmt.Errorf("a challenge could ask for zeros alone: %w", ErrNotCovered)
	}
	t.rows, t.tags = rows, append(t.tags, tags...)
	t.roots[p.Entry.Root] = true
	return nil
}

// Rows returns the files that have been tagged. Hosts must keep them with their slot of the tag file, since the group's list can change.
func (t *Tagger) Rows() group.List { return slices.Clone(t.rows) }

// Content returns the tag file, to be encoded under the group's code like any other.
func (t *Tagger) Content() []byte {
	code, layout := t.key.code, tagFile{t.key.code}
	content, number := make([]byte, layout.size(int64(len(t.tags)/t.key.stripeTagsSize()))), int64(0)
	for tags := range slices.Chunk(t.tags, t.key.stripeTagsSize()) {
		stripe, at := layout.locate(number)
		data := content[stripe*erasure.StripeSize:]
		symbolSize := code.BlockFor(min(len(data), erasure.StripeSize)) / code.Symbols()
		for symbol := range code.DataSymbols() {
			copy(data[symbol*symbolSize+at:], tags[symbol*tagSize:][:tagSize])
		}
		number++
	}
	return content
}
