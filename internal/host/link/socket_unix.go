//go:build linux || darwin

package link

import "golang.org/x/sys/unix"

func setReceiveBuffer(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, bytes)
}

func setMostUnsent(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes)
}

func unreadBytes(fd uintptr) int {
	n, _ := unix.IoctlGetInt(int(fd), askUnread)
	return n
}
