package host

import (
	"io"
	"sync/atomic"
)

// Served is what one kind of caller has cost a host since it started, in bytes.
type Served struct {
	Read int64 `json:"read"` // from shelves
	Sent int64 `json:"sent"` // without headers
}

// servedMeter keeps a [Served] up to date. It is safe for concurrent use.
type servedMeter struct{ read, sent atomic.Int64 }

func (m *servedMeter) totals() Served { return Served{Read: m.read.Load(), Sent: m.sent.Load()} }

// countingWriter adds what it writes to a total.
type countingWriter struct {
	io.Writer
	total *atomic.Int64
}

func (w countingWriter) Write(p []byte) (int, error) {
	n, err := w.Writer.Write(p)
	w.total.Add(int64(n))
	return n, err
}

// Flush flushes the inner writer, if that has a buffer.
func (w countingWriter) Flush() error {
	if f, ok := w.Writer.(interface{ Flush() error }); ok {
		return f.Flush()
	}
	return nil
}
