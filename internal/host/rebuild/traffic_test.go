package rebuild

import (
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

// BenchmarkTraffic reports all that crosses the sockets for each byte of a lost
// shelf: shares, heads, signatures, HTTP, TLS and every handshake.
func BenchmarkTraffic(b *testing.B) {
	for _, kind := range []erasure.Kind{erasure.ReedSolomon, erasure.Regenerating} {
		for _, c := range []struct{ files, size int }{{1, 3 << 20}, {4, 32 << 20}, {33, 64 << 10}, {1024, 64 << 10}} {
			b.Run(fmt.Sprintf("%v/%dx%dKiB", kind, c.files, c.size>>10), func(b *testing.B) {
				r := newRigFor(b, must(erasure.NewCode(kind, 8, 24)), slices.Repeat([]int64{int64(c.size)}, c.files)...)
				lost := c.files * c.size / r.code.K
				b.SetBytes(int64(lost))
				for b.Loop() {
					r.startOn(disktest.New())
					if p := must(r.rebuild()); !p.Done || p.Holes != nil {
						b.Fatalf("%+v", p)
					}
				}
				b.ReportMetric(float64(r.traffic.Load())/float64(b.N*lost), "B/lost-B")
			})
		}
	}
}

// counting adds up the bytes of the connections that it accepts.
type counting struct {
	net.Listener
	bytes *atomic.Int64
}

func (l counting) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return counted{conn, l.bytes}, err
}

type counted struct {
	net.Conn
	bytes *atomic.Int64
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c counted) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.bytes.Add(int64(n))
	return n, err
}
