package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"unicode"
)

// maxErrorText is in characters.
const maxErrorText = 500

// response is a reply on its way in. Close may be called during a Read.
type response struct {
	ctx         context.Context
	req         *request
	conn        *conn
	reservation *reservation            // nil if the call has no budget
	unwatch     func() bool             // stops the end of ctx from closing conn
	cancel      context.CancelCauseFunc // of ctx, if that is the response's own

	claim Claim // that conn has afterwards
	read  int64 // bytes of the body

	status int
	cookie string
	length int64 // -1 for a stream of unknown length
	body   io.Reader
	last   bool // conn can carry no other call

	released atomic.Bool // conn is no longer ours
	err      error       // what every later Read returns
}

func (r *response) Read(p []byte) (int, error) {
	if r.err == nil && r.released.Load() {
		r.err = net.ErrClosed
	}
	if r.err != nil {
		return 0, r.err
	}
	n, err := r.body.Read(r.req.meter.limit(p))
	r.read += int64(n)
	r.conn.most = max(r.conn.most, r.read)
	if paceErr := r.req.meter.receive(r.ctx, n); paceErr != nil {
		err = paceErr
	}
	if err == io.EOF {
		r.err = io.EOF
		r.release(!r.last && r.conn.in.Buffered() == 0)
	} else if err != nil {
		r.err = r.req.failure(r.ctx, err)
	}
	return n, r.err
}

// Close hangs up, unless the reply has been read to its end.
func (r *response) Close() error {
	r.release(false)
	r.reservation.close()
	if r.cancel != nil {
		r.cancel(nil)
	}
	return nil
}

func (r *response) release(reusable bool) {
	if r.released.Swap(true) {
		return
	}
	if r.unwatch() && reusable && r.conn.pool != nil {
		r.conn.pool.put(r.conn, r.claim)
	} else {
		r.conn.abandon()
	}
}

// decode reads a reply that is one message.
func (r *response) decode(v any) error { return r.lend(v, func() {}) }

// lend is decode for a v that borrows from the message, and is good only during use.
func (r *response) lend(v any, use func()) error {
	if r.length < 0 || r.length > max(r.req.reply, maxHead) {
		return r.req.failure(r.ctx, errors.New("reply is over the size limit"))
	}
	if err := r.reservation.expect(r.ctx, r.length); err != nil {
		return r.req.failure(r.ctx, err)
	}
	err := readMessage(r, r.length, v, use)
	if err != nil && err != r.err {
		return r.req.failure(r.ctx, err)
	}
	return err
}

// refusal returns the peer's error, made fit for our logs and terminals.
func (r *response) refusal() error {
	var e Error
	if err := r.decode(&e); err != nil {
		return err
	}
	switch e.Code {
	case Usage, NotFound, Unavailable, Busy, Denied, Conflict:
	default:
		e.Code = Failed
	}
	e.Message = printable(e.Message)
	return &e
}

func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsPrint(r) {
			return r
		}
		return ' '
	}, fmt.Sprintf("%.*s", maxErrorText, text))
}
