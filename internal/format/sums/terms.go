package sums

import (
	"encoding/binary"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// challenge is all that the terms of a sum depend on, besides the files.
type challenge struct {
	index int
	seed  slot.Seed
}

func (c challenge) appendSymbols(symbols []slot.Symbol, p group.Place) []slot.Symbol {
	return slot.AppendChallengedSymbols(symbols, p.Entry, c.index, c.seed, p.Offset)
}

// factor is never zero, so every symbol counts. It does not depend on the other files in the sum, so a host cannot draw again by leaving one out.
func (c challenge) factor(p group.Place, s slot.Symbol) byte {
	var room [64]byte
	message := append(append(room[:0], "sum"...), c.seed[:]...)
	message = append(binary.LittleEndian.AppendUint64(message, uint64(p.Offset)), byte(c.index))
	message = append(binary.LittleEndian.AppendUint64(message, uint64(s.Stripe)), byte(s.Lane))
	return byte(1 + merkle.Draw(p.Entry.Root, message, 255))
}
