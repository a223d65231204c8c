package link

import (
	"time"

	"golang.org/x/sys/unix"
)

// kernelRoundTrip returns the handshake's time without our own wait for a CPU.
func kernelRoundTrip(fd uintptr, measured time.Duration) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Rtt == 0 {
		return measured
	}
	return time.Duration(info.Rtt) * time.Microsecond
}
