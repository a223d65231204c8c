package cli

import (
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/wire"
)

// Debian gives a machine's own name the address 127.0.1.1.
func TestAHostBesideAKeeperDoesNotAdvertiseLoopback(t *testing.T) {
	routeTo := func(addr string) (net.IP, error) {
		if ip := map[string]string{"here:1": "127.0.0.1", "there:1": "192.0.2.7"}[addr]; ip != "" {
			return net.ParseIP(ip), nil
		}
		return nil, errors.New("no such host")
	}
	for addrs, want := range map[string]string{
		"here:1 gone:1 there:1": "192.0.2.7",
		"here:1 gone:1":         "here",
		"gone:1":                "",
	} {
		var keepers []wire.Peer
		for addr := range strings.FieldsSeq(addrs) {
			keepers = append(keepers, wire.Peer{Addr: addr})
		}
		if got, err := thisMachine(keepers, routeTo); got != want || (err != nil) != (want == "") {
			t.Errorf("keepers at %s: got %q, %v; want %q", addrs, got, err, want)
		}
	}
}
