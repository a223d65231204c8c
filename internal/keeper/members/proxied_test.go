package members

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAGuestThatJoinsThroughAProxyHasNoPrivateAddressDialled(t *testing.T) {
	var broken error
	proxy := rpc.Caller{IP: netip.MustParseAddr("10.0.0.1")}
	if _, ok := dialable(proxy, api.JoinRequest{Addr: "10.0.0.2:1"}); ok {
		broken = errors.New("the keeper would dial the proxy's neighbour")
	}
	knownbug.Shows(t, "B1715", broken)
}
