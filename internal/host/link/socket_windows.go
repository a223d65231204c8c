package link

import "syscall"

func setReceiveBuffer(fd uintptr, bytes int) {
	_ = syscall.SetsockoptInt(syscall.Handle(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, bytes)
}

// setMostUnsent has no counterpart on Windows.
func setMostUnsent(uintptr, int) {}

// unreadBytes is not measured on Windows, where a queue therefore drains more slowly.
func unreadBytes(uintptr) int { return 0 }

// useReno is not needed on a system that does not use BBR.
func useReno(uintptr) {}

func avoidBBR(uintptr) {}
