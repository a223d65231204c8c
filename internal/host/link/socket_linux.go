package link

import (
	"strings"

	"golang.org/x/sys/unix"
)

const askUnread = unix.SIOCINQ

// useReno picks the one congestion control that Linux lets every user have.
func useReno(fd uintptr) {
	_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
}

// avoidBBR replaces BBR, whose bursts overflow the queues of a storm's full links. The forecast allows only for CUBIC's losses.
func avoidBBR(fd uintptr) {
	name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	if strings.HasPrefix(name, "bbr") && unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
		useReno(fd)
	}
}
