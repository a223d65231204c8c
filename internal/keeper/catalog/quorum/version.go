package quorum

import (
	"crypto/tls"
	"fmt"
	"hash/fnv"

	"github.com/ferrowood/holdfast/internal/rpc"
)

var bareProtocol = fmt.Sprint("holdfast/", rpc.ThisProtocol)

// requireProtocol makes a handshake fail unless both ends speak one [rpc.Protocol]. It is for either end of
// etcd's client port. Keepers that cannot call each other must not share a catalog: each would take the other's
// hosts for gone, and the older would drop the fields that it does not know. The peer port needs no such
// check, as members enter a cluster only through calls to each other.
//
// Their first choice also names the members, so ends that agree on [bareProtocol] have different ones.
func (c Config) requireProtocol(config *tls.Config) {
	members := fnv.New64()
	for _, m := range c.Members {
		members.Write(m.Peer.ID[:])
	}
	config.NextProtos = []string{fmt.Sprintf("%s/%x", bareProtocol, members.Sum64())}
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
