//go:build !linux

package rpc

import "syscall"

// sharePorts has a counterpart only on Linux.
func sharePorts(syscall.RawConn) {}

// limitSegments does nothing: Windows lacks the option.
func limitSegments(syscall.RawConn, int) {}
