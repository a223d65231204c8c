package dns

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

// echo is a server that sends each packet back after a delay, unless it is dead.
type echo struct {
	addr string
	dead atomic.Bool
}

func startEcho(t *testing.T, delay time.Duration) *echo {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	e := &echo{addr: conn.LocalAddr().String()}
	go func() {
		for {
			p := make([]byte, 16)
			n, from, err := conn.ReadFrom(p)
			if err != nil {
				return
			} else if !e.dead.Load() {
				time.AfterFunc(delay, func() { _, _ = conn.WriteTo(p[:n], from) })
			}
		}
	}()
	return e
}

// ask does with a connection what the resolver does.
func ask(t *testing.T, s *servers, e *echo, timeout time.Duration) (answered bool) {
	conn, err := s.dial(t.Context(), "udp", e.addr)
	if err != nil {
		t.Fatal(err)
	} else if _, ok := conn.(net.PacketConn); !ok {
		t.Fatal("the resolver would take the connection for a stream")
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(timeout))
	_, _ = conn.Write([]byte("?"))
	_, err = conn.Read(make([]byte, 16))
	return err == nil
}

const long = time.Minute

func TestASilentServerIsPassedOverUntilItAnswersAgain(t *testing.T) {
	s, first, second := new(servers), startEcho(t, 4*headStart), startEcho(t, 0)
	first.dead.Store(true)
	ask(t, s, first, headStart)
	givenUp, cancel := context.WithCancel(t.Context())
	cancel()
	_, _ = s.dial(givenUp, "udp", second.addr)

	if began := time.Now(); ask(t, s, first, long) || time.Since(began) > long/2 {
		t.Errorf("the dead server held a lookup up for %v", time.Since(began))
	}
	first.dead.Store(false)
	for began := time.Now(); !ask(t, s, first, long); {
		if time.Since(began) > long {
			t.Fatal("the server is back, and is still passed over")
		}
	}
}

func TestASlowServerIsWaitedForIfNoOtherAnswers(t *testing.T) {
	s, slow, other := new(servers), startEcho(t, 4*headStart), startEcho(t, 0)
	other.dead.Store(true)
	for _, silent := range [][]*echo{{slow}, {other, slow}} {
		slow.dead.Store(true)
		for _, e := range silent {
			ask(t, s, e, headStart)
		}
		if slow.dead.Store(false); !ask(t, s, slow, long) {
			t.Errorf("of %d silent servers, the one that is back had no time to answer", len(silent))
		}
	}
}
