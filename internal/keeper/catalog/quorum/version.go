package quorum

import (
	"crypto/tls"
	"fmt"

	"github.com/ferrowood/holdfast/internal/rpc"
)

// requireProtocol makes a handshake fail unless both ends speak one [rpc.Protocol]. It is for either end of
// etcd's client port. Keepers that cannot call each other must not share a catalog: each would take the other's
// hosts for gone, and the older would drop the fields that it does not know. The peer port needs no such
// check, as members enter a cluster only through calls to each other.
func requireProtocol(config *tls.Config) {
	for p := rpc.ThisProtocol; p >= rpc.OldestProtocol; p-- {
		config.NextProtos = append(config.NextProtos, fmt.Sprint("holdfast/", p))
	}
	verifyKey := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.NegotiatedProtocol == "" {
			return rpc.OldPeerError{Protocol: rpc.FirstProtocol}
		}
		return verifyKey(state)
	}
}
