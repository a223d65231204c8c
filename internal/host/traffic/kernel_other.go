//go:build !linux

package traffic

import "net"

// Counted is whether this system can tell.
const Counted = false

func kernelCount(*net.TCPConn) count { return count{} }
