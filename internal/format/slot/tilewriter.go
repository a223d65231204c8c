package slot

import (
	"fmt"
	"io"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

const (
	// hashPiece is a leaf of the slot's tree, which is then hashed where it lies.
	hashPiece = 16 << 10
	// writePiece bytes, at a multiple of that in the shelf, cost the system half as much as single leaves do.
	// Longer pieces gain a tenth more, and every upload holds one for each lane.
	writePiece = 32 << 10
)

var pieceBuffers = map[int]*sync.Pool{hashPiece: {}, writePiece: {}}

// tileWriter puts each symbol at its place in its tile. It gathers each lane into pieces, which it hashes and writes.
type tileWriter struct {
	layout Layout
	hasher *merkle.Assembler
	body   io.WriterAt // nil if it only hashes
	origin int64       // where the body lies in the shelf
	piece  int

	lanes  []gatheredLane
	stripe int64 // that the next byte belongs to
	symbol int   // the length of that stripe's symbols
	taken  int   // of its block
}

// gatheredLane is what has arrived of the next piece of a lane.
type gatheredLane struct {
	buffer *[]byte
	filled int
	at     int64 // in the body
}

func (w *tileWriter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if w.taken == 0 {
			if err := w.beginStripe(); err != nil {
				return 0, err
			}
		}
		lane := &w.lanes[w.taken/w.symbol]
		room := len(*lane.buffer) - lane.filled
		if len(*lane.buffer) == w.piece {
			room -= int((w.origin + lane.at) % int64(w.piece))
		}
		n := copy((*lane.buffer)[lane.filled:][:min(room, w.symbol-w.taken%w.symbol)], rest)
		rest, w.taken, lane.filled = rest[n:], w.taken+n, lane.filled+n
		if n == room {
			if err := w.flush(lane); err != nil {
				return 0, err
			}
		}
		if w.taken == w.symbol*len(w.lanes) {
			if err := w.endStripe(); err != nil {
				return 0, err
			}
		}
	}
	return len(p), nil
}

func (w *tileWriter) beginStripe() error {
	l := w.layout
	if w.stripe == l.Stripes() {
		return fmt.Errorf("%w: more than %d bytes", merkle.ErrLength, l.Body())
	} else if w.lanes == nil {
		for _, run := range l.laneRanges(w.stripe, l.tileEnd(w.stripe)) {
			w.lanes = append(w.lanes, gatheredLane{buffer: w.bufferFor(run.To - run.From), at: run.From})
		}
	}
	_, _, _, length := l.Stripe(w.stripe)
	w.symbol = length / len(w.lanes)
	return nil
}

// bufferFor returns room for a piece, or for all of a shorter run.
func (w *tileWriter) bufferFor(run int64) *[]byte {
	if run < int64(w.piece) {
		return new(make([]byte, run))
	}
	return borrow(pieceBuffers[w.piece], w.piece)
}

// endStripe finishes the tile too, if the stripe is its last.
func (w *tileWriter) endStripe() error {
	tileEnd := w.layout.tileEnd(w.stripe)
	if w.stripe, w.taken = w.stripe+1, 0; w.stripe < tileEnd {
		return nil
	}
	lanes := w.lanes
	w.lanes = nil
	for _, lane := range lanes {
		if err := w.flush(&lane); err != nil {
			return err
		} else if len(*lane.buffer) == w.piece {
			pieceBuffers[w.piece].Put(lane.buffer)
		}
	}
	return nil
}

func (w *tileWriter) flush(lane *gatheredLane) error {
	bytes, at := (*lane.buffer)[:lane.filled], lane.at
	lane.at, lane.filled = at+int64(len(bytes)), 0
	if _, err := w.hasher.WriteAt(bytes, at); err != nil || w.body == nil || len(bytes) == 0 {
		return err
	}
	_, err := w.body.WriteAt(bytes, at)
	return err
}

func (w *tileWriter) Sum() ([merkle.HashSize]byte, error) { return w.hasher.Sum() }
