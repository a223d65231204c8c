package nat

import (
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/rpc"
)

var quiet = slog.New(slog.DiscardHandler)

func TestLocate(t *testing.T) {
	routes := map[string]string{"here:1": "127.0.0.1", "there:1": "192.0.2.7", "far:1": "192.168.1.5", "mobile:1": "100.64.7.2"}
	for name, c := range map[string]struct{ listen, advertise, keepers, seen, addr, advice string }{
		"a public machine":        {"[::]:7500", "", "there:1", "192.0.2.7", "192.0.2.7:7500", "firewall"},
		"behind a router":         {"[::]:7500", "", "far:1", "203.0.113.9", "203.0.113.9:7500", "forward TCP port 7500 to 192.168.1.5:7500"},
		"behind a provider":       {"[::]:7500", "", "mobile:1", "203.0.113.9", "203.0.113.9:7500", "no setting of yours can open"},
		"with a name of its own":  {"[::]:7500", "me.example:80", "far:1", "203.0.113.9", "me.example:80", "forward TCP port 80 to 192.168.1.5:7500"},
		"a keeper behind a proxy": {"[::]:7500", "", "there:1", "172.17.0.1", "192.0.2.7:7500", "firewall"},
		"on loopback":             {"127.0.0.9:7500", "", "there:1", "203.0.113.9", "127.0.0.9:7500", "firewall"},
		// Debian gives a machine's own name the address 127.0.1.1.
		"beside one keeper":      {"[::]:7500", "", "here:1 gone:1 there:1", "127.0.0.1", "192.0.2.7:7500", "firewall"},
		"beside the only keeper": {"[::]:7500", "", "here:1 gone:1", "127.0.0.1", "here:7500", "firewall"},
		"with no network":        {"[::]:7500", "", "gone:1", "127.0.0.1", "", ""},
	} {
		l := New(Config{Listening: netip.MustParseAddrPort(c.listen), Advertise: c.advertise})
		var keepers []rpc.Peer
		for addr := range strings.FieldsSeq(c.keepers) {
			keepers = append(keepers, rpc.Peer{Addr: addr})
		}
		l.routeTo = func(family rpc.Family, addr string) (net.IP, error) {
			if ip := routes[addr]; ip != "" && family == rpc.IPv4 {
				return net.ParseIP(ip), nil
			}
			return nil, errors.New("no such host")
		}
		got, err := l.Locate(t.Context(), netip.MustParseAddr(c.seen), keepers)
		if got.Addr != c.addr || !strings.Contains(got.Advice, c.advice) || (err != nil) != (c.addr == "") {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestAHostGivesAnAddressOfEachFamily(t *testing.T) {
	for name, c := range map[string]struct{ listen, advertise, own4, own6, seen, addr, alt string }{
		"both":                {"[::]:1", "", "192.0.2.7", "2001:db8::7", "192.0.2.7", "192.0.2.7:1", "[2001:db8::7]:1"},
		"behind a router":     {"[::]:1", "", "192.168.1.5", "2001:db8::7", "203.0.113.9", "203.0.113.9:1", "[2001:db8::7]:1"},
		"seen over IPv6":      {"[::]:1", "", "192.0.2.7", "2001:db8::7", "2001:db8::7", "192.0.2.7:1", "[2001:db8::7]:1"},
		"only IPv6":           {"[::]:1", "", "", "2001:db8::7", "2001:db8::7", "[2001:db8::7]:1", ""},
		"link-local IPv6":     {"[::]:1", "", "192.0.2.7", "fe80::7", "192.0.2.7", "192.0.2.7:1", ""},
		"listening on one":    {"192.0.2.7:1", "", "192.0.2.7", "2001:db8::7", "192.0.2.7", "192.0.2.7:1", ""},
		"the owner's address": {"[::]:1", "192.0.2.8:2", "192.0.2.7", "2001:db8::7", "192.0.2.7", "192.0.2.8:2", ""},
	} {
		l := New(Config{Listening: netip.MustParseAddrPort(c.listen), Advertise: c.advertise})
		l.routeTo = func(family rpc.Family, _ string) (net.IP, error) {
			if ip := map[rpc.Family]string{rpc.IPv4: c.own4, rpc.IPv6: c.own6}[family]; ip != "" {
				return net.ParseIP(ip), nil
			}
			return nil, errors.New("no route")
		}
		got, err := l.Locate(t.Context(), netip.MustParseAddr(c.seen), []rpc.Peer{{Addr: "keeper.test:1"}})
		if err != nil || got.Addr != c.addr || got.Alt != c.alt {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestNoRouterIsSoughtWithoutLeaveOrNeed(t *testing.T) {
	if New(Config{Listening: netip.MustParseAddrPort("[::]:1")}).router != nil ||
		New(Config{Listening: netip.MustParseAddrPort("127.0.0.1:1"), UPnP: true}).router != nil {
		t.Error("UPnP is on")
	}
	home := newFakeRouter(t)
	l := home.locator("")
	for _, seen := range []string{"127.0.0.1", "192.168.1.5", "203.0.113.9"} {
		l.Locate(t.Context(), netip.MustParseAddr(seen), nil)
	}
	if n := home.searches.Load(); n > 0 {
		t.Errorf("%d searches were sent", n)
	}
}
