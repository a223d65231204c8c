//go:build linux || darwin

package link

import (
	"net"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// connWithUnread returns a connection on which some bytes have arrived.
func connWithUnread(t *testing.T, bytes int) net.Conn {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	near, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	t.Cleanup(func() { near.Close() })
	far, err := listener.Accept()
	must(err)
	defer far.Close()
	_, err = far.Write(make([]byte, 1+bytes)) // one of loopback's packets
	must(err)
	_, err = near.Read(make([]byte, 1))
	must(err)
	return near
}

func TestARepairPaysForBytesOnceAndWhenTheyArrive(t *testing.T) {
	const limit, unread, pieces = 2 * mbit, 12_000, 50
	conn := connWithUnread(t, unread)
	simulate(t, limit, limit, func(t *testing.T, tr *sender) {
		linkBytes := func(over net.Conn) float64 {
			call, began := tr.Call(), time.Now()
			call.Over(over)
			for range pieces {
				_ = call.Receive(tr.ctx, rpc.Repair, tr.Link.down.piece()) // The context outlives the story.
			}
			return time.Since(began).Seconds() * limit
		}
		linkBytes(nil)
		usual := linkBytes(nil)
		paid := linkBytes(conn) - usual
		within(t, "what is paid for each unread byte", paid/unread, 1, 1.15)
		within(t, "the part that comes back once they are read", (usual-linkBytes(nil))/paid, 0.99, 1.01)
	})
}
