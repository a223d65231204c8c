//go:build !linux

package rpc

import (
	"syscall"
	"time"
)

// sharePorts has a counterpart only on Linux.
func sharePorts(syscall.RawConn) {}

// limitSegments does nothing: Windows lacks the option.
func limitSegments(syscall.RawConn, int) {}

// KernelRoundTrip returns the time that was measured, as only Linux is asked for its own.
func KernelRoundTrip(_ uintptr, measured time.Duration) time.Duration { return measured }
