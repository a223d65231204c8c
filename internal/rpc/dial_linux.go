package rpc

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sharePorts has a socket get its port when it connects, and not when it is bound. Calls to different peers can then
// have the same port. Else each keeps one of 28,000 for itself, until a minute after it has ended.
func sharePorts(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) })
}

// limitSegments bounds the TCP segments that a socket sends, and those that it asks its peer for.
func limitSegments(socket syscall.RawConn, bytes int) {
	_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, bytes) })
}

// KernelRoundTrip returns the time of a new socket's handshake, without our own wait for a processor.
func KernelRoundTrip(fd uintptr, measured time.Duration) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Rtt == 0 {
		return measured
	}
	return time.Duration(info.Rtt) * time.Microsecond
}
