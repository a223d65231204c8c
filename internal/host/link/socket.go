package link

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A sender fills a socket's buffer as fast as it can, whatever our pace, so all
// the buffers together are a burst that the link must queue. The system's own
// 64 KiB window is short on a fast link, and there it is left to tune itself.
// On a slow one, a window is this much of the link's time:
const (
	// dialWindow is small, since a rebuild has dozens of connections.
	dialWindow = 8 * time.Millisecond
	// acceptWindow lets a lone upload from far away use most of the link.
	acceptWindow = 80 * time.Millisecond

	// minWindow is a compromise. With three packets, acknowledgements and resends took 4% more of the link, and with ten the queue doubled.
	minWindow    = 5 * payload
	systemWindow = 64 << 10
)

// window returns the receive window that is worth some of the link's time.
func (l *Link) window(span time.Duration) int {
	capacity := l.down.capacity.Load()
	if capacity == 0 {
		return systemWindow
	}
	return min(max(int(float64(capacity)*span.Seconds()), minWindow), systemWindow)
}

// PrepareDial readies a socket that is about to connect, and returns when the link has room for its
// handshake. A rebuild dials two dozen hosts at once, and in a storm as many dial this one.
func (l *Link) PrepareDial(ctx context.Context, raw syscall.RawConn) error {
	l.adopt(socket{raw, dialWindow})
	return cmp.Or(l.up.wait(ctx, control, handshake), l.down.wait(ctx, control, handshake))
}

// Listen returns a listener that readies the sockets that it accepts, and pays for their handshakes.
func (l *Link) Listen(inner net.Listener) net.Listener {
	// The first window is offered in the handshake, so it must be inherited.
	if raw, ok := rawOf(inner); ok && l.down.given > 0 {
		l.tune(socket{raw, acceptWindow}, false)
	}
	return listener{inner, l}
}

type listener struct {
	net.Listener
	link *Link
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if raw, ok := rawOf(conn); ok {
		l.link.up.charge(control, handshake)
		l.link.down.charge(control, handshake)
		l.link.adopt(socket{raw, acceptWindow})
	}
	return conn, err
}

func rawOf(v any) (syscall.RawConn, bool) {
	conn, ok := v.(syscall.Conn)
	if !ok {
		return nil, false
	}
	raw, err := conn.SyscallConn()
	return raw, err == nil
}

type socket struct {
	syscall.RawConn
	window time.Duration
}

func (l *Link) adopt(s socket) {
	l.tune(s, false)
	l.sockets.add(s)
}

// tune fits a socket's buffers to the limits. It also bounds the unsent bytes that the kernel holds for a
// slow reader, which would be paced now and leave later in a burst. A failure only makes the pacing less
// exact.
func (l *Link) tune(s socket, narrowed bool) {
	// An upload through a narrow window would never be fast enough to show that a guessed limit is false.
	guessed := s.window == acceptWindow && l.down.given == 0 && !l.down.confirmed.Load()
	_ = s.Control(func(fd uintptr) {
		if size := l.window(s.window); size < systemWindow && !guessed || narrowed {
			setReceiveBuffer(fd, size)
		}
		if l.up.limit.Load() > 0 {
			setMostUnsent(fd, l.up.piece())
		}
		// BBR would hold paced bytes back and then send them together, and it keeps so few in flight that a block takes many round trips.
		if l.up.given > 0 && l.up.given < slowLink {
			useReno(fd)
		} else {
			avoidBBR(fd)
		}
	})
}

// retune follows a change of limit. A buffer that was once set no longer tunes
// itself, so one that is not to be narrow any more must be widened by hand.
func (l *Link) retune() {
	l.sockets.mu.Lock()
	defer l.sockets.mu.Unlock()
	for _, s := range l.sockets.all {
		l.tune(s, s.window == dialWindow)
	}
}

// sockets is those that are open, and some that have closed since.
type sockets struct {
	mu      sync.Mutex
	all     []socket
	sweepAt int
}

func (ss *sockets) add(s socket) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.all = append(ss.all, s); len(ss.all) > ss.sweepAt {
		ss.all = slices.DeleteFunc(ss.all, func(s socket) bool { return s.Control(func(uintptr) {}) != nil })
		ss.sweepAt = 2 * len(ss.all)
	}
}
