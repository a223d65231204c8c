package link

import (
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// tally is a listener that counts its connections' writes, by their size.
type tally struct {
	net.Listener
	mu     sync.Mutex
	writes map[int]int
}

func (t *tally) Accept() (net.Conn, error) {
	conn, err := t.Listener.Accept()
	return tallied{conn, t}, err
}

type tallied struct {
	net.Conn
	tally *tally
}

func (c tallied) Write(p []byte) (int, error) {
	c.tally.mu.Lock()
	c.tally.writes[len(p)]++
	c.tally.mu.Unlock()
	return c.Conn.Write(p)
}

// A few bytes too many would cost each piece another packet, and its acknowledgement.
func TestAPieceFillsItsLastPacket(t *testing.T) {
	const size = 256 << 10
	for _, rate := range []int64{4 * mbit, 10 * mbit, 15 * mbit, 20 * mbit, 50 * mbit} {
		t.Run(fmt.Sprint(rate/mbit, "mbit"), func(t *testing.T) {
			t.Parallel()
			keys, l := rpctest.NewNetwork(), New(rate, rate)
			seen := &tally{Listener: rpctest.Listen(t), writes: map[int]int{}}
			host := rpctest.StartOn(t, keys.Anyone(), seen, rpc.ServerOptions{Pacer: l})
			fetch.Handle(host.Server, serveZeros)
			pull(t.Context(), rpctest.Client(t, keys.Anyone()), host.Peer, size, io.Discard)

			seen.mu.Lock()
			defer seen.mu.Unlock()
			full := 0
			for bytes, n := range seen.writes {
				if bytes > payload && (payload-bytes%payload)%payload < perRecord {
					full += n
				}
			}
			if want := size / l.up.piece() / 2; full < want { // Those that end a chunk are shorter.
				t.Errorf("%d writes fill their packets, not %d: %v", full, want, seen.writes)
			}
		})
	}
}
