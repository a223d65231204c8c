package rpc

import (
	"io"
	"net/http"
)

// stream gathers what a download's handler writes into chunks.
type stream struct {
	x     *exchange
	chunk []byte // not yet sent
	begun bool
	err   error
}

// stream replies with what write writes. It fails only if that was nothing.
func (x *exchange) stream(write func(io.Writer) error) error {
	s := &stream{x: x, chunk: getChunk()[:0]}
	defer putChunk(s.chunk)
	err := write(s)
	switch {
	case err != nil && !s.begun && len(s.chunk) == 0:
		return err
	case err != nil:
		s.Flush() // what was written may still be of use
		x.abort()
	case !s.begun:
		x.sendWhole(http.StatusOK, s.chunk)
	case s.drain() != nil:
		x.abort()
	}
	return nil
}

// Write holds a full chunk back until there is more, so that the last bytes
// travel with the end of the stream.
func (s *stream) Write(p []byte) (n int, err error) {
	for n < len(p) && s.err == nil {
		if len(s.chunk) == chunkSize {
			s.drain()
			continue
		}
		copied := copy(s.chunk[len(s.chunk):chunkSize], p[n:])
		s.chunk, n = s.chunk[:len(s.chunk)+copied], n+copied
	}
	return n, s.err
}

// Flush sends everything that has been written.
func (s *stream) Flush() error {
	if s.drain() == nil {
		s.err = http.NewResponseController(s.x.out).Flush()
	}
	return s.err
}

func (s *stream) drain() error {
	if !s.begun {
		s.begun = true
		s.x.begin(http.StatusOK)
	}
	if s.err == nil {
		s.err = s.x.send(s.chunk)
	}
	s.chunk = s.chunk[:0]
	return s.err
}
