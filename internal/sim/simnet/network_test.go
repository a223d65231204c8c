package simnet

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStreamBehavesAsTCP(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 1 << 20
		n := New(rand.New(rand.NewPCG(1, 1)))
		from, to := netip.MustParseAddrPort("10.0.0.1:7400"), netip.MustParseAddrPort("10.0.1.1:7400")
		caller, callee := n.Open(from.Addr(), rate), n.Open(to.Addr(), rate)
		if _, err := caller.Dial(t.Context(), "tcp", to.String()); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Fatalf("with no listener: %v", err)
		}
		l := callee.Listen(to.Port())
		ours, err := caller.Dial(t.Context(), "tcp", to.String())
		if err != nil {
			t.Fatal(err)
		}
		theirs, _ := l.Accept()

		// A writer waits for a reader, and a cut delays bytes but loses none.
		data := bytes.Repeat([]byte("0123456789abcdef"), 4*rate/16)
		ours.SetWriteDeadline(time.Now().Add(time.Minute))
		sent, err := ours.Write(data)
		if !errors.Is(err, os.ErrDeadlineExceeded) || sent != window {
			t.Fatalf("with no reader, %d bytes were sent: %v", sent, err)
		}
		ours.SetWriteDeadline(time.Time{})
		time.AfterFunc(time.Minute, n.Cut([]netip.Addr{to.Addr()}, nil))
		go ours.Write(data[sent:])
		began, got := time.Now(), make([]byte, len(data))
		if _, err := io.ReadFull(theirs, got); err != nil || !bytes.Equal(got, data) || time.Since(began) < time.Minute+3*time.Second {
			t.Fatalf("read after %v: %v", time.Since(began), err)
		}

		// A process that dies is heard of, and sends no more.
		callee.Close()
		if _, err := ours.Read(got); err != io.EOF {
			t.Errorf("a read from the dead gave %v", err)
		}
		if _, err := ours.Write(got); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a write to the dead gave %v", err)
		}
		if _, err := theirs.Write(got); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a write by the dead gave %v", err)
		}
	})
}

func TestSendersShareACappedDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 1 << 20
		n, to := New(rand.New(rand.NewPCG(1, 1))), netip.MustParseAddrPort("10.0.0.1:7400")
		l := n.Open(to.Addr(), rate).Listen(to.Port())
		n.Cap(to.Addr(), rate)
		began := time.Now()
		var reading sync.WaitGroup
		for i := range byte(4) {
			sender := n.Open(netip.AddrFrom4([4]byte{10, 1, i, 1}), rate)
			if i > 0 {
				n.Count(sender.IP(), to.Addr())
			}
			ours, _ := sender.Dial(t.Context(), "tcp", to.String())
			theirs, _ := l.Accept()
			go ours.Write(make([]byte, rate))
			reading.Go(func() { io.CopyN(io.Discard, theirs, rate) })
		}
		reading.Wait()
		if took := time.Since(began); took < 4*time.Second || took > 5*time.Second || n.Count() != 3*rate {
			t.Errorf("four seconds' worth took %v, and %d bytes of three senders were counted", took, n.Count())
		}
	})
}
