package gather

import (
	"context"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/system/guard"
)

// request is one read of one source, for some rows of a race.
type request struct {
	*delivery
	candidate *candidate
	rows      []int // rising
	size      int64 // bytes of all the pieces, nearly
	wave      int   // see [progress]
	cancel    context.CancelFunc
	gone      chan struct{} // closed when its goroutine ends

	// The rest belongs to the race.
	held     bool     // it waits for room on our own link, which is no fault of its host
	next     int      // of rows, the first not yet answered
	unsigned [][]byte // shares so far, as in rows; they count once their host has signed
	ended    time.Time
	lateness float64 // the worst so far; see lateBy
	withheld *row    // a row that the host would not serve
	crowd    int64   // the most requests, of all races, that were under way at once in its life
}

// event is the next piece of a request, nil if the host lacks it, or its failure.
type event struct {
	request *request
	piece   []byte
	err     error
	sent    *delivery // if not nil, all that has happened is that a held request has been sent
}

func (q *request) running() bool { return q.next < len(q.rows) && !q.candidate.failed }

func (q *request) owes(row int) bool {
	i, _ := slices.BinarySearch(q.rows, row)
	return q.running() && (i >= q.next || i < len(q.unsigned) && q.unsigned[i] != nil)
}

func (q *request) progress(now time.Time) progress {
	if !q.ended.IsZero() {
		got := q.got.Load()
		return progress{size: max(got, 1), got: got, age: q.ended.Sub(q.started)}
	}
	age := now.Sub(q.started)
	return progress{size: q.size, got: q.got.Load(), age: age, quiet: age - time.Duration(q.heard.Load()), pause: time.Duration(q.pause.Load()), wave: q.wave}
}

// ask starts a request, which may be held until our link has room. It may outlive ctx, but not by more than complaintDelay.
func (c *race) ask(ctx context.Context, candidate *candidate, rows []int) {
	asked := c.query
	asked.trim = c.nextTrim()
	q := &request{held: c.awaitsRoom, candidate: candidate, rows: rows, wave: c.wave, gone: make(chan struct{})}
	ctx, q.cancel = context.WithCancel(context.WithoutCancel(ctx))
	stripes := make([]stripe, len(rows))
	for i, row := range rows {
		candidate.asked[row], stripes[i] = q, c.rows[row].stripe
		q.size += c.pieceSize(asked, stripes[i], candidate.Index)
	}
	if q.held {
		q.delivery = &delivery{source: candidate.Source, query: asked, started: time.Now()}
	} else {
		q.delivery = c.begin(candidate.Source, asked)
	}
	c.requests = append(c.requests, q)

	r, events, over := c.run, c.events, c.over // so that a request that outlives the race does not keep its rows in memory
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
	d := q.delivery
	go func() {
		defer close(q.gone)
		growStack(0)
		err := guard.Do(func() error {
			if r.awaitsRoom {
				done, err := r.awaitRoom(ctx, q.size)
				if err != nil {
					return err
				}
				defer done()
				d = r.begin(d.source, d.query)
				tell(event{request: q, sent: d})
			}
			return r.read(ctx, d, stripes, func(piece []byte) bool {
				return tell(event{request: q, piece: piece})
			})
		})
		if err != nil {
			tell(event{request: q, err: err})
		}
	}()
}

// growStack makes room for a call while a new goroutine's stack is still empty. To move it
// twice from deep inside TLS took a sixtieth of a small fetch's processor time.
//
//go:noinline
func growStack(i int) byte {
	var room [8 << 10]byte
	return room[i]
}
