package members

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func lookUpIn(records map[string]string) lookUpFunc {
	return func(_ context.Context, _, name string) (ips []netip.Addr, _ error) {
		if records[name] == "" {
			return nil, errors.New("no answer")
		}
		for ip := range strings.FieldsSeq(records[name]) {
			ips = append(ips, netip.MustParseAddr(ip))
		}
		return ips, nil
	}
}

func TestWhetherTheKeepersNamesHaveIPv4(t *testing.T) {
	lookUp := lookUpIn(map[string]string{"both": "2001:db8::1 ::ffff:192.0.2.1", "six": "2001:db8::1", "own": "127.0.1.1"})
	for _, c := range []struct {
		names               string
		ownIPv4, has, known bool
	}{
		{"six both", false, true, true}, {"six", true, false, true},
		{"own", true, true, true}, {"own", false, false, true},
		{"broken both", false, true, true}, {"broken six", true, false, false},
	} {
		if has, err := anyHasIPv4(t.Context(), strings.Fields(c.names), lookUp, c.ownIPv4); has != c.has || (err == nil) != c.known {
			t.Errorf("%+v: got %v, %v", c, has, err)
		}
	}
}

func TestNeitherAddressMayBeMorePrivateThanTheCallers(t *testing.T) {
	from := rpc.Caller{IP: netip.MustParseAddr("192.0.2.1")}
	for claimed, want := range map[[2]string]rpc.Peer{
		{"192.0.2.1:1", "[2001:db8::1]:1"}: {Addr: "192.0.2.1:1", Alt: "[2001:db8::1]:1"},
		{"192.0.2.1:1", "[::1]:1"}:         {Addr: "192.0.2.1:1"},
		{"192.0.2.1:1", "host.test:1"}:     {Addr: "192.0.2.1:1"},
		{"10.0.0.1:1", "[2001:db8::1]:1"}:  {Addr: "[2001:db8::1]:1"},
		{"10.0.0.1:1", ""}:                 {},
		{"host.test:1", "[::1]:1"}:         {Addr: "host.test:1", MinScope: rpc.Internet},
	} {
		if got, ok := dialable(from, api.JoinRequest{Addr: claimed[0], Alt: claimed[1]}); got != want || ok != (want.Addr != "") {
			t.Errorf("%v: got %#v, %v", claimed, got, ok)
		}
	}
}
