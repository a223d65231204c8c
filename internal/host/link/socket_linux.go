package link

import "golang.org/x/sys/unix"

const askUnread = unix.SIOCINQ

// useReno picks the one congestion control that Linux lets every user have.
func useReno(fd uintptr) {
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
}
