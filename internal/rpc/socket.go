package rpc

import (
	"net"
	"sync"
)

// socket lies under TLS, and moves a whole chunk with one system call. crypto/tls makes one
// for each record of 16 KiB, and each write may wake the peer, which costs more than the
// encryption. A socket seldom holds a buffer while it is idle.
type socket struct {
	net.Conn

	mu   sync.Mutex // TLS may write while it reads
	held []byte     // not nil while writes are gathered

	readWasFull bool   // the last read found all the bytes that it had room for
	buffer      []byte // that ahead lies in
	ahead       []byte // read, and not yet asked for
}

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

// Read reads ahead only when bytes are likely to be waiting.
func (s *socket) Read(p []byte) (n int, err error) {
	if len(s.ahead) == 0 {
		if !s.readWasFull {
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
