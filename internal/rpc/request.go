package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
)

// request is a call on its way out.
//
// A body that fits one chunk with its head is read beforehand, so it can be
// sent again. A longer one is left untouched until the peer has said "100
// Continue", which shows that the connection is alive.
type request struct {
	route
	to     Peer
	via    Peer // the relay of the latest try, if it had one
	meter  meter
	cookie string

	chunk   []byte
	opening []byte    // the head, and as much as goes without waiting
	message []byte    // if it was too long for the opening
	body    io.Reader // likewise
	size    int64     // bytes still to be read from body
	spent   bool      // body has been read from, or the call was queued, so there is no second try
}

// A body of up to shortRequest bytes gets memory of its own, with headRoom for the head's fixed parts. A restore has
// a thousand short requests under way, and a chunk for each was a third of its memory.
const shortRequest, headRoom = 2 << 10, 256

func (r *request) prepare(message any, body io.Reader, size int64) error {
	encoded, err := codec.Marshal(message)
	if err != nil {
		return err
	}
	if int64(len(encoded)) > r.limit {
		return Errorf(Usage, "a request of %d bytes is over the limit of %s", len(encoded), r.path)
	}
	length := int64(len(encoded)) + size
	var head []byte
	if length <= shortRequest {
		head = make([]byte, 0, headRoom+len(r.path)+len(r.cookie)+int(length))
	} else {
		r.chunk = getChunk()
		head = r.chunk[:0]
	}
	head = fmt.Appendf(head, "POST %s HTTP/1.1\r\nHost: holdfast\r\nContent-Length: %d\r\n%s: %d\r\n%s: %d\r\n",
		r.path, length, headerProtocol, ThisProtocol, headerMessage, len(encoded))
	if r.meter.class == Repair {
		head = append(head, headerRepair+": 1\r\n"...)
	} else if r.meter.class == ExtraRepair {
		head = append(head, headerRepair+": "+extraRepair+"\r\n"...)
	} else if r.meter.class == Background {
		head = append(head, headerRepair+": "+background+"\r\n"...)
	}
	if r.cookie != "" {
		head = fmt.Appendf(head, "%s: %s\r\n", headerCookie, r.cookie)
	}
	if length > maxOpening {
		r.opening = append(head, "Expect: 100-continue\r\n\r\n"...)
		r.message, r.body, r.size = encoded, body, size
		return nil
	}
	head = append(append(head, "\r\n"...), encoded...)
	r.opening = slices.Grow(head, int(size))[:len(head)+int(size)]
	return readBody(body, r.opening[len(head):])
}

func (r *request) release() {
	if r.chunk != nil {
		putChunk(r.chunk)
	}
}

// sendRest sends what was held back from the opening.
func (r *request) sendRest(ctx context.Context, w io.Writer) error {
	r.spent = true
	for len(r.message) > 0 || r.size > 0 {
		n := copy(r.chunk, r.message)
		more, err := readSome(r.body, r.chunk[n:n+int(min(r.size, int64(chunkSize-n)))])
		if err != nil {
			return err
		}
		r.message, r.size = r.message[n:], r.size-int64(more)
		if err := r.meter.writeTo(ctx, w, r.chunk[:n+more]); err != nil {
			return err
		}
	}
	return nil
}

// localError is the fault of our own reader or pacer, not of the connection.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

func readBody(body io.Reader, p []byte) error {
	_, err := io.ReadFull(body, p)
	return bodyError(err)
}

// maxFillTime is how long the bytes of a slow body wait for more to fill their chunk.
// Its receiver would take a longer silence for a stall.
const maxFillTime = 100 * time.Millisecond

// readSome fills p, or as much of it as comes in maxFillTime.
func readSome(body io.Reader, p []byte) (n int, _ error) {
	for began := time.Now(); n < len(p) && time.Since(began) < maxFillTime; {
		more, err := io.ReadAtLeast(body, p[n:], 1)
		if n += more; err != nil {
			return n, bodyError(err)
		}
	}
	return n, nil
}

func bodyError(err error) error {
	switch err {
	case nil:
		return nil
	case io.EOF, io.ErrUnexpectedEOF:
		return localError{errors.New("the body to send is shorter than its size")}
	default:
		return localError{err}
	}
}

// failure names the call and its peer. It blames ctx if that has ended, since
// that is what closes a connection under a call.
func (r *request) failure(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		if err = ctx.Err(); errors.Is(context.Cause(ctx), errEvicted) {
			err = errEvicted
		}
	}
	if r.via != (Peer{}) {
		return fmt.Errorf("call %s on %v, %w %v: %w", r.path, r.to, ErrRelayed, r.via, notEOF(err))
	}
	return fmt.Errorf("call %s on %v: %w", r.path, r.to, notEOF(err))
}
