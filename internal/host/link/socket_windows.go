package link

import "syscall"

func setReceiveBuffer(fd uintptr, bytes int) {
	_ = syscall.SetsockoptInt(syscall.Handle(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, bytes)
}

// setMostUnsent has no counterpart on Windows.
func setMostUnsent(uintptr, int) {}
