//go:build !linux

package traffic

import "net"

const kernelCounts = false

func kernelCount(*net.TCPConn) count { return count{} }
