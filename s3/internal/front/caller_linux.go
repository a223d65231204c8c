package front

import "golang.org/x/sys/unix"

// peerHasClosed sees a close even behind bytes that have not been read.
func peerHasClosed(socket uintptr) bool {
	for {
		if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(socket), Events: unix.POLLRDHUP}}, 0); err != unix.EINTR {
			return ready != 0
		}
	}
}
