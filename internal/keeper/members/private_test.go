package members

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

func TestWhetherTheKeepersNamesArePublic(t *testing.T) {
	lookUp := lookUpIn(map[string]string{
		"public": "::ffff:192.0.2.1", "own": "127.0.1.1", "office": "10.0.0.1", "home": "192.168.1.2 2001:db8::1", "six": "2001:db8::1", "ula": "fd00::1",
	})
	for _, c := range []struct {
		names         string
		public, known bool
	}{
		{"own public", true, true}, {"office public", true, true}, {"own six", true, true},
		{"own", false, true}, {"office home", false, true}, {"ula", false, true},
		{"broken public", true, true}, {"broken office", false, false},
	} {
		if public, err := anyIsPublic(t.Context(), nil, strings.Fields(c.names), lookUp); public != c.public || (err == nil) != c.known {
			t.Errorf("%+v: got %v, %v", c, public, err)
		}
	}
}

// A host that goes by a name has the machine at which that was last answered, like any other.
func TestAHostIsPrivateByWhereItWasReached(t *testing.T) {
	for addrs, private := range map[string]bool{
		"10.1.2.3 172.16.0.1 192.168.0.1 100.64.0.1 100.127.255.254 169.254.1.1 127.0.0.1 ::1 fd00::1 fe80::1%eth0": true,
		"192.0.2.1 100.128.0.1 172.32.0.1 2001:db8::1":                                                              false,
	} {
		for addr := range strings.FieldsSeq(addrs) {
			if got := (catalog.Host{Machine: machineAt(netip.MustParseAddr(addr))}).Private(); got != private {
				t.Errorf("%s is private: %v", addr, got)
			}
		}
	}
}
