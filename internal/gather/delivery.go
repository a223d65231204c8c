package gather

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// errWrong marks a reply that no honest host would send.
var errWrong = errors.New("wrong bytes")

// delivery tracks one reply as it arrives. The race reads its atomic fields meanwhile.
type delivery struct {
	source  api.Source
	query   query
	started time.Time
	begun   time.Time // when the reply began; only for the goroutine that reads it
	before  int64     // the inflow's count at the start

	answered atomic.Bool
	queued   atomic.Int64 // nanoseconds that it waited for its turn at the host; maxQueueWait while it still does
	got      atomic.Int64
	heard    atomic.Int64                 // nanoseconds from the start to the last signOfLife bytes
	pause    atomic.Int64                 // the most nanoseconds that any signOfLife bytes have taken
	evidence atomic.Pointer[api.Evidence] // once the host has signed for its shares

	unchecked atomic.Pointer[unchecked] // from the end of a reply of proved shares, until they are checked
}

// metered reads a reply, and counts it.
type metered struct {
	io.Reader
	*delivery
	inflow   *inflow
	watchdog *watchdog
}

func (m metered) Read(p []byte) (int, error) {
	n, err := m.Reader.Read(p)
	m.inflow.received.Add(int64(n))
	m.watchdog.count(n)
	got := m.got.Add(int64(n))
	if got%signOfLife < int64(n) {
		age := int64(time.Since(m.started))
		m.pause.Store(max(m.pause.Load(), age-m.heard.Swap(age)))
	}
	if got%progressBytes < int64(n) { // Count each reply apart, or several trickles would pass for a busy link.
		m.inflow.hear()
	}
	return n, err
}

// begin counts a request as under way, until the [run.read] that must follow returns.
func (r *run) begin(source api.Source, q query) *delivery {
	r.inflow.requests.Add(1)
	r.scores.with(source.Peer.ID, func(h *hostScore) { h.asked++ })
	return &delivery{source: source, query: q, started: time.Now(), before: r.inflow.received.Load()}
}

// read sends a request, and yields the source's piece for each stripe, or nil where the source has none.
func (r *run) read(ctx context.Context, d *delivery, stripes []stripe, yield func([]byte) bool) error {
	host, index, q := d.source.Peer, d.source.Index, d.query
	defer r.inflow.requests.Add(-1)
	defer r.scores.with(host.ID, func(h *hostScore) { h.asked-- })

	ctx = r.network.whenQueued(ctx, func() { d.queued.Store(int64(maxQueueWait)) })
	body, err := r.network.read(ctx, host, r.message(q, d.source, stripes))
	if err != nil {
		return err
	}
	d.queued.Store(min(d.queued.Load(), int64(time.Since(d.started))))
	defer body.Close()
	if err := r.readLoad(body, d); err != nil {
		return err
	}
	r.inflow.arriving.Add(1)
	defer r.inflow.arriving.Add(-1)
	reply, receipt := metered{body, d, r.inflow, r.watchdog}, api.Receipt{Index: index, Target: q.target}
	var proved *unchecked
	if provesShares(q, index, stripes) {
		proved = &unchecked{stripes: stripes}
	}
	nextPiece := r.pieceReader(reply, q, index, stripes)
	for i, s := range stripes {
		piece, err := nextPiece(i)
		if proved != nil {
			proved.shares = append(proved.shares, piece)
		}
		if piece != nil {
			if q.form == api.Shares {
				receipt.Add(s.file.Entry.Root, s.number, piece)
			}
			if piece = r.check(q, s, index, piece); piece == nil {
				r.caught(host.ID, s, nil) // Its other pieces may still be of use.
			}
		}
		// The race may end with the last piece. So read what follows before yielding it: the signature, and the
		// end of the reply, which frees the connection.
		if err == nil && i == len(stripes)-1 {
			err = r.readClose(body, d, receipt, proved)
		}
		if err != nil || !yield(piece) {
			return err
		}
	}
	return nil
}

func (r *run) readLoad(body io.Reader, d *delivery) error {
	var load api.Load
	if _, err := io.ReadFull(body, load[:]); err != nil {
		return err
	}
	d.begun = time.Now()
	d.answered.Store(true)
	took := time.Since(d.started)
	if !r.reader && d.queued.Load() > 0 { // A helper's queue is no latency, which would excuse the silence of all.
		took = r.inflow.estimate().latency
	}
	r.inflow.answered(took, load)
	r.scores.noteLoad(d.source.Peer.ID, load, time.Now())
	return nil
}

func (r *run) readClose(body io.Reader, d *delivery, receipt api.Receipt, proved *unchecked) error {
	if d.query.form == api.Shares {
		limit := int64(api.SignatureSize)
		if proved != nil {
			limit += int64(len(proved.stripes)) * merkle.MaxRangeProofSize
		}
		sig, err := readPiece(body, limit)
		if err != nil {
			return err
		} else if proofs := len(sig) - api.SignatureSize; proved != nil && proofs >= 0 {
			proved.proofs, sig = sig[:proofs], slices.Clone(sig[proofs:])
			d.unchecked.Store(proved)
		}
		if !identity.IsSignature(sig, r.network.name(), d.source.Peer.ID, receipt) {
			return fmt.Errorf("%w: the signature is not for the shares that were sent", errWrong)
		}
		d.evidence.Store(&api.Evidence{Receipt: receipt, Sig: sig})
	}
	if err := readEnd(body); err != nil {
		return err
	}
	r.inflow.finished(d)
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
	piece := newPiece(int(n))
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
