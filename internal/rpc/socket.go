package rpc

import (
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
)

// socket lies under TLS, and moves a whole chunk with one system call. crypto/tls makes one
// for each record of 16 KiB, and each write may wake the peer, which costs more than the
// encryption. A socket seldom holds a buffer while it is idle.
type socket struct {
	net.Conn

	mu   sync.Mutex // TLS may write while it reads
	held []byte     // not nil while writes are gathered

	allowance  atomic.Int64 // bytes that may still arrive; see [maxUnread]
	readsAhead atomic.Bool  // off for strangers, who could make it hold a buffer while they stall
	// mostRead, unless zero, bounds each read. A paced reader that emptied the kernel's buffer would let its sender have a
	// whole window at once, and the senders of a rebuild would all have theirs in the same instant.
	mostRead atomic.Int64

	readWasFull bool   // the last read found all the bytes that it had room for
	buffer      []byte // that ahead lies in
	ahead       []byte // read, and not yet asked for
}

// maxUnread is how many bytes a peer may send to TLS before any come out of it: a handshake, and then a
// record of 16 KiB. TLS itself would gather a handshake message of 256 KiB, at any point of a connection.
const maxUnread = 24 << 10

// errLongHandshake ends a connection whose peer has sent more than [maxUnread].
var errLongHandshake = errors.New("the peer's TLS handshake is too long")

func newSocket(tcp net.Conn) *socket {
	s := &socket{Conn: tcp}
	s.allow(0)
	return s
}

// LimitHandshake is for TLS on a port that a [Server] does not run. It returns a
// connection that takes no more bytes than a handshake needs, until lift is called.
func LimitHandshake(tcp net.Conn) (_ net.Conn, lift func()) {
	s := newSocket(tcp)
	return s, s.unlimit
}

// allow lets [maxUnread] bytes arrive from now on, and some more.
func (s *socket) allow(more int64) { s.allowance.Store(maxUnread + more) }

func (s *socket) unlimit() { s.allowance.Store(math.MaxInt64) }

// burstSize is a chunk, with its framing and a head.
const burstSize = chunkSize + 2*maxHead

var bursts = sync.Pool{New: func() any { return new([burstSize]byte) }}

func getBurst() []byte  { return bursts.Get().(*[burstSize]byte)[:] }
func putBurst(b []byte) { bursts.Put((*[burstSize]byte)(b[:burstSize])) }

// writeAtOnce sends all that write writes at once.
func (s *socket) writeAtOnce(write func() error) error {
	s.mu.Lock()
	s.held = getBurst()[:0]
	s.mu.Unlock()

	err := write()

	s.mu.Lock()
	defer s.mu.Unlock()
	if flushErr := s.flush(); err == nil {
		err = flushErr
	}
	putBurst(s.held)
	s.held = nil
	return err
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(p) <= cap(s.held)-len(s.held) {
		s.held = append(s.held, p...)
		return len(p), nil
	}
	if err := s.flush(); err != nil {
		return 0, err
	}
	return s.Conn.Write(p)
}

func (s *socket) flush() (err error) {
	if len(s.held) > 0 {
		_, err = s.Conn.Write(s.held)
		s.held = s.held[:0]
	}
	return err
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.read(p)
	if n > 0 && s.allowance.Add(-int64(n))+int64(n) <= 0 {
		return 0, errLongHandshake
	}
	return n, err
}

// read reads ahead only when bytes are likely to be waiting.
func (s *socket) read(p []byte) (n int, err error) {
	if len(s.ahead) == 0 {
		if most := int(s.mostRead.Load()); most > 0 {
			return s.Conn.Read(p[:min(len(p), most)])
		} else if !s.readWasFull || !s.readsAhead.Load() {
			n, err = s.Conn.Read(p)
			s.readWasFull = n == len(p)
			return n, err
		}
		s.buffer = getBurst()
		n, err = s.Conn.Read(s.buffer) // never both bytes and an error
		s.ahead, s.readWasFull = s.buffer[:n], n == len(s.buffer)
	}
	n = copy(p, s.ahead)
	if s.ahead = s.ahead[n:]; len(s.ahead) == 0 {
		putBurst(s.buffer)
		s.buffer, s.ahead = nil, nil
	}
	return n, err
}
