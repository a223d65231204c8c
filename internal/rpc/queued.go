package rpc

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// maxQueuedPerPeer is how many downloads a client keeps in one [Queue] of a peer. Its others
	// wait at the client, where they cost the peer no connection.
	maxQueuedPerPeer = 2
	// queuedTimeout is the silence after which a peer that has queued a download is taken to be gone.
	queuedTimeout = 3 * queuedInterval
	// A peer with no connection to spare hangs up on a download that has not begun, which is then sent again.
	// The pause before that doubles from minRequeuePause to maxRequeuePause, since each try costs a handshake.
	minRequeuePause, maxRequeuePause = time.Second, 30 * time.Second
	// maxUnanswered is how many of those tries in a row may get no word from the peer.
	maxUnanswered = 3
)

type (
	whenQueuedKey struct{}
	downloadKey   struct{}
)

// WhenQueued has the downloads that are made in ctx call f, perhaps many times, if they must wait for their
// turn at a crowded peer. Only ctx ends that wait, and only the peer vouches for its crowd.
func WhenQueued(ctx context.Context, f func()) context.Context {
	return context.WithValue(ctx, whenQueuedKey{}, f)
}

// backlogs holds a backlog for each queue of a peer in which the client has a download.
type backlogs struct {
	mu  sync.Mutex
	all map[backlogKey]*backlog
}

type backlogKey struct {
	to Peer
	Queue
}

// backlog is the downloads that a client has for one crowded queue, until their replies begin.
type backlog struct {
	sent    int
	waiting []chan struct{} // oldest first; each is closed when its download may be sent
}

// download is the client's side of a [Download], until its reply begins.
type download struct {
	*backlogs
	key      backlogKey
	notify   func()   // see [WhenQueued]
	in       *backlog // that counts it as sent, if any
	answered bool     // the peer has said that the latest try is queued
}

// download is [Client.call] for a call that the peer may queue.
func (c *Client) download(ctx context.Context, rt route, to Peer, message any) (*response, error) {
	d := &download{backlogs: &c.backlogs, key: backlogKey{to, queueOf(classOf(ctx, rt.class), message)}, notify: func() {}}
	if f, ok := ctx.Value(whenQueuedKey{}).(func()); ok {
		d.notify = f
	}
	defer func() { d.leave(!d.answered && ctx.Err() == nil) }()
	trying := context.WithValue(ctx, downloadKey{}, d)
	for wait, unanswered := minRequeuePause, 0; ; wait = min(2*wait, maxRequeuePause) {
		d.enter(ctx)
		d.answered = false
		res, err := c.call(trying, rt, to, message, bytes.NewReader(nil), 0)
		if unanswered++; d.answered {
			unanswered = 0
		}
		_, refused := errors.AsType[*Error](err)
		final := err == nil || refused || errors.Is(err, os.ErrDeadlineExceeded) || unanswered == maxUnanswered
		if final || !hungUp(err) && !d.crowded() {
			return res, err
		}
		d.notify()
		select {
		case <-time.After(wait/2 + rand.N(wait)):
		case <-ctx.Done():
			return nil, err
		case <-c.open.Done():
			return nil, err
		}
	}
}

// hungUp reports whether a peer took a connection and then closed it, as one does that has none to spare.
func hungUp(err error) bool {
	op, ok := errors.AsType[*net.OpError](err)
	return errors.Is(err, errClosedMidCall) || errors.Is(err, syscall.ECONNRESET) || ok && (op.Op == "read" || op.Op == "write")
}

// awaitHead reads the head of a reply, passing over those that say that a download is queued.
func (c *conn) awaitHead(ctx context.Context, req *request) (*http.Response, error) {
	head, err := c.readHead()
	d, ok := ctx.Value(downloadKey{}).(*download)
	for ok && err == nil && head.StatusCode == http.StatusProcessing {
		req.spent = true // The next try comes after a pause.
		d.noteQueued()
		c.socket.SetReadDeadline(time.Now().Add(queuedTimeout))
		head, err = c.readHead()
		c.socket.SetReadDeadline(time.Time{})
	}
	return head, err
}

func (d *download) crowded() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.answered || d.all[d.key] != nil
}

func (d *download) noteQueued() {
	d.answered = true
	d.notify()
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.all == nil {
		d.all = map[backlogKey]*backlog{}
	}
	if d.all[d.key] == nil {
		d.all[d.key] = new(backlog)
	}
	if b := d.all[d.key]; d.in != b {
		d.in = b
		b.sent++
	}
}

// enter returns when the download may be sent, or ctx has ended.
func (d *download) enter(ctx context.Context) {
	d.mu.Lock()
	b := d.all[d.key]
	if b == nil || d.in == b && b.sent <= maxQueuedPerPeer {
		d.mu.Unlock()
		return
	} else if d.in == b {
		b.sent-- // It was first sent before the queue was known to be crowded.
	}
	admitted := make(chan struct{})
	b.waiting = append(b.waiting, admitted)
	b.admit(maxQueuedPerPeer)
	d.mu.Unlock()

	d.notify()
	select {
	case <-admitted:
	case <-ctx.Done():
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.in = b
	if at := slices.Index(b.waiting, admitted); at >= 0 {
		d.in, b.waiting = nil, slices.Delete(b.waiting, at, at+1)
	}
}

// leave lets the next download be sent. If this one was served at once, or
// the peer is out of reach, then the crowding is over and all are sent.
func (d *download) leave(over bool) {
	if d.in == nil {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	b := d.in
	if d.all[d.key] != b {
		return
	}
	if b.sent--; over {
		b.admit(b.sent + len(b.waiting))
	}
	if b.admit(maxQueuedPerPeer); over || b.sent == 0 {
		delete(d.all, d.key)
	}
}

func (b *backlog) admit(most int) {
	for ; b.sent < most && len(b.waiting) > 0; b.sent++ {
		close(b.waiting[0])
		b.waiting = b.waiting[1:]
	}
}
