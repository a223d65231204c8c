package gather

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/wire"
)

// errWrong marks a reply that no honest host would send.
var errWrong = errors.New("wrong bytes")

// request is one read of one source, for some rows of a race.
type request struct {
	meter
	runner *runner
	rows   []int // rising
	size   int64 // bytes of all the pieces, nearly
	wave   int   // as in progress
	cancel context.CancelFunc
	gone   chan struct{} // closed when its goroutine is

	// The rest belongs to the race.
	next     int // of rows, the first not yet answered
	ended    time.Time
	lateness float64 // the worst so far; see lateBy
	withheld *row    // one that the host would not serve
}

// event is the next piece of a request, nil if the host lacks it, or its failure.
type event struct {
	request *request
	piece   []byte
	err     error
}

func (q *request) running() bool     { return q.next < len(q.rows) && !q.runner.out }
func (q *request) owes(row int) bool { return q.running() && q.rows[q.next] <= row }

func (q *request) progress(now time.Time) progress {
	if !q.ended.IsZero() {
		got := q.got.Load()
		return progress{size: max(got, 1), got: got, age: q.ended.Sub(q.started)}
	}
	age := now.Sub(q.started)
	return progress{size: q.size, got: q.got.Load(), age: age, quiet: age - time.Duration(q.heard.Load()), wave: q.wave}
}

// ask starts a request. It may outlive ctx, but not by more than its probation.
func (c *race) ask(ctx context.Context, runner *runner, rows []int) {
	q := &request{runner: runner, rows: rows, wave: c.wave, gone: make(chan struct{})}
	ctx, q.cancel = context.WithCancel(context.WithoutCancel(ctx))
	stripes := make([]stripe, len(rows))
	for i, row := range rows {
		runner.asked[row], stripes[i] = q, c.rows[row].stripe
		q.size += c.pieceSize(c.query, stripes[i], runner.Index)
	}
	c.requests = append(c.requests, q)

	r, query, events, over := c.run, c.query, c.events, c.over // so that probation does not pin the rows
	tell := func(e event) bool {
		select {
		case <-over:
			return false
		default:
		}
		select {
		case events <- e:
			return true
		case <-over:
			return false
		}
	}
	r.begin(&q.meter, *runner.Source)
	go func() {
		defer close(q.gone)
		err := r.read(ctx, &q.meter, *runner.Source, query, stripes, func(piece []byte) bool {
			return tell(event{request: q, piece: piece})
		})
		if err != nil {
			tell(event{request: q, err: err})
		}
	}()
}

// meter counts the bytes of one reply.
type meter struct {
	started  time.Time
	before   int64 // the inflow's count at the start
	answered atomic.Bool
	got      atomic.Int64
	heard    atomic.Int64 // nanoseconds from the start to the last byte
}

// metered reads a reply, and counts it.
type metered struct {
	io.Reader
	*meter
	inflow *inflow
}

func (m metered) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	if n > 0 {
		m.got.Add(int64(n))
		m.heard.Store(int64(time.Since(m.started)))
		m.inflow.count(n)
	}
	return n, err
}

// begin counts a request as under way, until the [run.read] that must follow returns.
func (r *run) begin(m *meter, source wire.Source) {
	m.started, m.before = time.Now(), r.inflow.received.Load()
	r.inflow.requests.Add(1)
	r.memory.with(source.Peer.ID, func(h *impression) { h.asked++ })
}

// read yields a source's piece for each stripe, or nil where it has none.
func (r *run) read(ctx context.Context, m *meter, source wire.Source, q query, stripes []stripe, yield func([]byte) bool) error {
	defer r.inflow.requests.Add(-1)
	defer r.memory.with(source.Peer.ID, func(h *impression) { h.asked-- })

	body, err := r.network.read(ctx, source.Peer, r.message(q, source.Index, stripes))
	if err != nil {
		return err
	}
	defer body.Close()
	var load [1]byte
	if _, err := io.ReadFull(body, load[:]); err != nil {
		return err
	}
	m.answered.Store(true)
	r.inflow.answered(time.Since(m.started))
	r.memory.with(source.Peer.ID, func(h *impression) { h.load = fading{float64(load[0]), time.Now()} })

	reply := metered{body, m, r.inflow}
	for i, s := range stripes {
		piece, err := readPiece(reply, r.pieceSize(q, s, source.Index)+maxProof)
		if err == nil && piece != nil {
			if piece = r.check(q, s, source.Index, piece); piece == nil {
				r.caught(source.Peer.ID, s) // Its other pieces may still be of use.
			}
		}
		if err == nil && i == len(stripes)-1 {
			// The race may end with this piece, and only a reply that was read
			// to its end leaves a connection that can be used again.
			if err = readEnd(body); err == nil {
				r.inflow.finished(r.inflow.received.Load()-m.before, time.Since(m.started))
			}
		}
		if err != nil || !yield(piece) {
			return err
		}
	}
	return nil
}

// readPiece reads the next piece of a reply, or nil if the host lacks it.
func readPiece(r io.Reader, limit int64) ([]byte, error) {
	var length [4]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	n := int64(binary.BigEndian.Uint32(length[:]))
	if n == 0 {
		return nil, nil
	} else if n > limit {
		return nil, fmt.Errorf("%w: a piece of %d bytes, where %d is the most", errWrong, n, limit)
	}
	piece := make([]byte, n)
	if _, err := io.ReadFull(r, piece); err != nil {
		return nil, err
	}
	return piece, nil
}

func readEnd(r io.Reader) error {
	switch _, err := io.ReadFull(r, make([]byte, 1)); err {
	case io.EOF:
		return nil
	case nil:
		return fmt.Errorf("%w: more than was asked for", errWrong)
	default:
		return err
	}
}
