package rpc

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// B1703: each call from a given source took a port for itself, so a keeper had too few for a storm.
func TestASocketWithASourceAddressGetsItsPortOnlyWhenItConnects(t *testing.T) {
	deferred, errEnough := 0, errors.New("enough")
	dial := dialTCP(ClientOptions{Source: netip.MustParseAddr("127.0.0.1"), Prepare: func(_ context.Context, socket syscall.RawConn) error {
		return errors.Join(errEnough, socket.Control(func(fd uintptr) {
			deferred, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT)
		}))
	}})
	if _, err := dial(t.Context(), "tcp", "127.0.0.1:1"); !errors.Is(err, errEnough) || deferred != 1 {
		t.Errorf("the option is %d (%v)", deferred, err)
	}
}

// B3251: transfers stalled behind a router that dropped large packets. No socket here connects.
func TestOnlyCallsOverTheInternetUseSmallPackets(t *testing.T) {
	segment, errEnough := 0, errors.New("enough")
	dial := dialTCP(ClientOptions{Prepare: func(_ context.Context, socket syscall.RawConn) error {
		return errors.Join(errEnough, socket.Control(func(fd uintptr) {
			segment, _ = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		}))
	}})
	for addr, small := range map[string]bool{"203.0.113.1:1": true, "10.0.0.1:1": false, "127.0.0.1:1": false} {
		if _, err := dial(t.Context(), "tcp", addr); !errors.Is(err, errEnough) || (segment == 1220) != small {
			t.Errorf("a call to %s has segments of %d bytes (%v)", addr, segment, err)
		}
	}
}

// A client that was short of processor took its own machine for a distant one.
func TestTheTimeToConnectIsTheKernelsUnlessThereIsAProxy(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	tcp, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer tcp.Close()
	if got := connectTime(&countedConn{Conn: tcp}, Peer{Addr: listener.Addr().String()}, time.Hour); got > time.Minute {
		t.Errorf("a direct connection took %v", got)
	}
	if got := connectTime(tcp, Peer{Addr: "127.0.0.2:1"}, time.Hour); got != time.Hour {
		t.Errorf("one through a proxy took %v", got)
	}
}
