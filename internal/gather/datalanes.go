package gather

import (
	"errors"
	"fmt"
	"io"
)

var errLacksLane = errors.New("the host lacks a lane")

// pieceReader returns a function that reads the piece of each of a request's stripes in turn, or nil if the host lacks it.
func (r *run) pieceReader(reply io.Reader, q query, index int, stripes []stripe) func(i int) ([]byte, error) {
	from, to := r.code.DataLanes(index)
	var ready [][]byte // the rest of a window of data lanes
	return func(i int) (piece []byte, err error) {
		if s := stripes[i]; len(ready) == 0 {
			if !q.data || from == to || len(dataWindow(stripes[i:])) == 1 {
				return readPiece(reply, r.pieceSize(q, s, index)+s.file.layout.MaxBlockProof())
			} else if ready, err = r.readDataLanes(reply, to-from, dataWindow(stripes[i:])); err != nil {
				return nil, err
			}
		}
		piece, ready = ready[0], ready[1:]
		return piece, nil
	}
}

// dataWindow returns the first stripes of a request, whose data lanes a host sends together.
func dataWindow(stripes []stripe) []stripe {
	first := stripes[0]
	for _, to := range spansOf(stripes) {
		return stripes[:min(int64(to), first.file.layout.DataWindowEnd(first.number)-first.number)]
	}
	return nil
}

// readDataLanes reads a window, which comes lane by lane, and returns a piece for each stripe.
func (r *run) readDataLanes(reply io.Reader, lanes int, window []stripe) ([][]byte, error) {
	pieces, length := make([][]byte, len(window)), 0
	for i, s := range window {
		symbol := r.coder.ShareSize(s.blockLen())
		pieces[i], length = newPiece(lanes*symbol), length+symbol
	}
	for lane := range lanes {
		run, err := readPiece(reply, int64(length))
		switch {
		case err != nil:
			return nil, err
		case run == nil:
			return nil, errLacksLane
		case len(run) < length:
			return nil, fmt.Errorf("%w: a lane of %d bytes, where %d are due", errWrong, len(run), length)
		}
		rest := run
		for _, piece := range pieces {
			symbol := len(piece) / lanes
			rest = rest[copy(piece[lane*symbol:][:symbol], rest):]
		}
		recyclePiece(run)
	}
	return pieces, nil
}
