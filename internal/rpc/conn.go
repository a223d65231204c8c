package rpc

import (
	"bufio"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"sync"
	"time"
)

// conn is a client's connection. It carries one call at a time, on the
// caller's own goroutine, and costs no goroutine while it is idle.
type conn struct {
	pool   *pool // nil if it is not to be kept
	to     Peer
	family Family
	socket *socket
	secure *tls.Conn
	limit  io.LimitedReader // between secure and in; tight while a head is read
	in     *bufio.Reader    // nil while it is idle
	began  time.Time        // of its latest call
	most   int64            // bytes in its longest reply

	// Guarded by the pool.
	idleSince  time.Time
	place      *list.Element
	claim      Claim
	claimPlace *list.Element
}

func newConn(pool *pool, to Peer, socket *socket, secure *tls.Conn) *conn {
	c := &conn{pool: pool, to: to, family: FamilyOf(remoteOf(socket).Addr()), socket: socket, secure: secure}
	c.limit.R = secure
	return c
}

var headBuffers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxHead) }}

// dropBuffer is for a connection that has no reply left to read.
func (c *conn) dropBuffer() {
	if c.in != nil {
		c.in.Reset(nil)
		headBuffers.Put(c.in)
		c.in = nil
	}
}

// footprint estimates the memory of an idle connection. TLS never shrinks its buffer, which grows to over two records.
func (c *conn) footprint() int64 { return 9<<10 + min(2*c.most, 40<<10) }

// close ends any read or write. It skips TLS's close_notify, which could block.
func (c *conn) close() { c.socket.Close() }

// abandon closes a connection whose call is unfinished. If that call was long, a router may have dropped the
// connection without a word, and the peer's idle ones with it. Each of those would keep another call waiting.
func (c *conn) abandon() {
	if c.close(); c.pool != nil && time.Since(c.began) >= suspectAfter {
		c.pool.closeUnused(c.to, suspectAfter)
	}
}

// Write sends p with one system call.
func (c *conn) Write(p []byte) (n int, err error) {
	err = c.socket.writeAtOnce(func() error {
		n, err = c.secure.Write(p)
		return err
	})
	return n, err
}

// roundTrip sends a request and reads the head of the reply. Afterwards the
// connection is either closed or belongs to the response.
func (c *conn) roundTrip(ctx context.Context, req *request) (*response, error) {
	if c.began = time.Now(); c.in == nil {
		c.in = headBuffers.Get().(*bufio.Reader)
		c.in.Reset(&c.limit)
	}
	c.socket.mostRead.Store(req.meter.mostRead())
	if call, ok := req.meter.pacer.(CallPacer); ok {
		call.Over(c.socket.Conn)
	}
	unwatch := context.AfterFunc(ctx, c.close)
	head, err := c.sendAndReadHead(ctx, req)
	if err != nil {
		unwatch()
		c.abandon()
		return nil, err
	}
	return &response{
		ctx: ctx, req: req, conn: c, unwatch: unwatch,
		status: head.StatusCode, length: head.ContentLength, body: head.Body, last: head.Close, cookie: head.Header.Get(headerCookie),
	}, nil
}

func (c *conn) sendAndReadHead(ctx context.Context, req *request) (*http.Response, error) {
	if err := req.meter.writeTo(ctx, c, req.opening); err != nil {
		return nil, err
	}
	head, err := c.awaitHead(ctx, req)
	switch {
	case err != nil:
		return nil, err
	case req.body != nil && head.StatusCode == http.StatusContinue:
		if head, err = c.upload(ctx, req); err != nil {
			return nil, err
		}
	case req.body != nil:
		head.Close = true // the peer is still owed a body
	}
	if head.StatusCode != http.StatusOK && head.StatusCode != statusRefused {
		return nil, fmt.Errorf("unexpected HTTP status %d", head.StatusCode)
	}
	if err := protocolOf(head.Header).Check(); err != nil {
		return nil, err
	}
	if head.ContentLength < 0 && len(head.TransferEncoding) == 0 {
		return nil, errors.New("reply does not say where it ends")
	}
	return head, nil
}

// upload sends the rest of a request while it listens for the reply, since a
// peer that refuses stops reading.
func (c *conn) upload(ctx context.Context, req *request) (*http.Response, error) {
	sending, stop := context.WithCancel(ctx)
	defer stop()
	var head *http.Response
	heard := make(chan error, 1)
	go func() {
		var err error
		head, err = c.readHead()
		stop()
		c.socket.SetWriteDeadline(time.Unix(1, 0))
		heard <- err
	}()

	sendErr := req.sendRest(sending, c)
	if _, ours := errors.AsType[localError](sendErr); ours && sending.Err() == nil {
		c.close() // or the peer would wait for the rest
		<-heard
		return nil, sendErr
	}
	if err := <-heard; err != nil {
		return nil, err
	}
	c.socket.SetWriteDeadline(time.Time{})
	head.Close = head.Close || sendErr != nil
	return head, nil
}

func (c *conn) readHead() (*http.Response, error) {
	c.limit.N = maxHead
	defer func() { c.limit.N = math.MaxInt64 }()
	return http.ReadResponse(c.in, nil)
}
