//go:build unix && !linux

package front

import "syscall"

// peerHasClosed peeks at the socket, which does not block.
func peerHasClosed(socket uintptr) bool {
	for {
		if n, _, err := syscall.Recvfrom(int(socket), make([]byte, 1), syscall.MSG_PEEK); err != syscall.EINTR {
			return n <= 0 && err != syscall.EAGAIN
		}
	}
}
