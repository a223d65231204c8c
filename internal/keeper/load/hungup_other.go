//go:build !linux

package load

import "net"

// hasHungUp cannot tell here, so the handshake finds out.
func hasHungUp(net.Conn) bool { return false }
