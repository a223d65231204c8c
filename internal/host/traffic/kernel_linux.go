package traffic

import (
	"net"

	"golang.org/x/sys/unix"
)

// Counted reports whether this system's kernel gives a connection's byte counts.
const Counted = true

// The headers of a packet: Ethernet, IP, and TCP with timestamps.
const headers4, headers6 = 66, 86

func kernelCount(c *net.TCPConn) (n count) {
	raw, err := c.SyscallConn()
	if err != nil {
		return n
	}
	headers := int64(headers4)
	if addr, ok := c.RemoteAddr().(*net.TCPAddr); ok && addr.IP.To4() == nil {
		headers = headers6
	}
	_ = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			// Kernels before 4.19 count only the bytes that were acknowledged.
			n.up = int64(max(info.Bytes_sent, info.Bytes_acked)) + headers*int64(info.Segs_out)
			n.unsent = int64(info.Notsent_bytes)
			n.down = int64(info.Bytes_received) + headers*int64(info.Segs_in)
		}
	})
	return n
}
