package nat

import (
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	inside = netip.MustParseAddrPort("127.0.0.1:7500")
	public = netip.MustParseAddr("203.0.113.9")
)

// fakeRouter speaks UPnP on loopback, which is all that these tests send to.
type fakeRouter struct {
	t        *testing.T
	at       string
	searches atomic.Int32
	adding   atomic.Int32 // requests for a mapping that have arrived, and are not yet carried out
	addDelay atomic.Int64 // how long each of those takes, in nanoseconds

	mu            sync.Mutex
	ports         map[uint16]string
	outside       string
	fault         int    // for every new mapping
	reserved      uint16 // a port that its owner has forwarded by hand
	permanentOnly bool
}

const description = `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><deviceList><device><serviceList>
<service><serviceType>urn:schemas-upnp-org:service:WANPPPConnection:1</serviceType><controlURL>/unplugged</controlURL></service>
<service><serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType><controlURL>/control</controlURL></service>
</serviceList></device></deviceList></device></root>`

func newFakeRouter(t *testing.T) *fakeRouter {
	t.Parallel()
	f, mux := &fakeRouter{t: t, ports: map[uint16]string{}, outside: public.String()}, http.NewServeMux()
	mux.HandleFunc("GET /root.xml", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, description) })
	mux.HandleFunc("POST /control", f.control)
	web := httptest.NewServer(mux)
	t.Cleanup(web.Close)
	udp, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { udp.Close() })
	f.at = udp.LocalAddr().String()
	go func() {
		for buf := make([]byte, 2048); ; {
			_, from, err := udp.ReadFrom(buf)
			if err != nil {
				return
			}
			f.searches.Add(1)
			udp.WriteTo(fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nST: %s\r\nUSN: uuid:1\r\nLOCATION: %s/root.xml\r\n\r\n", gatewayDevice, web.URL), from)
		}
	}()
	return f
}

func (f *fakeRouter) control(w http.ResponseWriter, r *http.Request) {
	var req struct {
		Body struct {
			Action struct {
				XMLName                          xml.Name
				NewExternalPort, NewInternalPort uint16
				NewInternalClient                string
				NewLeaseDuration                 int
			} `xml:",any"`
		}
	}
	xml.NewDecoder(r.Body).Decode(&req)
	if req.Body.Action.XMLName.Local == "AddPortMapping" {
		f.adding.Add(1)
		defer f.adding.Add(-1)
		time.Sleep(time.Duration(f.addDelay.Load()))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	a, fault := req.Body.Action, 0
	switch to := fmt.Sprint(a.NewInternalClient, ":", a.NewInternalPort); {
	case a.XMLName.Local == "DeletePortMapping":
		delete(f.ports, a.NewExternalPort)
	case a.XMLName.Local != "AddPortMapping":
	case f.fault != 0:
		fault = f.fault
	case f.ports[a.NewExternalPort] != "" && f.ports[a.NewExternalPort] != to:
		fault = portTaken
	case a.NewExternalPort == f.reserved:
		fault = 729
	case f.permanentOnly && a.NewLeaseDuration != 0:
		fault = onlyPermanent
	default:
		f.ports[a.NewExternalPort] = to
	}
	body := "<Response><NewExternalIPAddress>" + f.outside + "</NewExternalIPAddress></Response>"
	if fault != 0 {
		w.WriteHeader(http.StatusInternalServerError)
		body = fmt.Sprintf("<s:Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault>", fault)
	}
	fmt.Fprintf(w, `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`, body)
}

func (f *fakeRouter) locator(advertise string) *Locator {
	l := New(Config{Listening: inside, Advertise: advertise})
	l.router = newRouter(f.at, quiet)
	return l
}

func (f *fakeRouter) change(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func (f *fakeRouter) has(want map[uint16]string) (ok bool) {
	f.change(func() { ok = maps.Equal(f.ports, want) })
	return ok
}

func (f *fakeRouter) want(l *Locator, addr, advice string) {
	f.t.Helper()
	if got := l.behindRouter(f.t.Context(), inside, public); got.Addr != addr || !strings.Contains(got.Advice, advice) {
		f.t.Fatalf("got %+v, want %s and %q", got, addr, advice)
	}
}

func TestAPortIsForwardedRenewedAndGivenBack(t *testing.T) {
	const neighbour = "192.168.1.6:7500"
	home := newFakeRouter(t)
	home.change(func() { home.ports[7500], home.permanentOnly = neighbour, true })
	l := home.locator("")
	home.want(l, "203.0.113.9:7501", "firewall")

	home.change(func() { delete(home.ports, 7501) })
	l.router.renewEvery = time.Millisecond
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { l.Run(ctx) })
	for end := time.Now().Add(time.Minute); !home.has(map[uint16]string{7500: neighbour, 7501: inside.String()}); time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the port was not renewed")
		}
	}
	stop()
	running.Wait()
	if !home.has(map[uint16]string{7500: neighbour}) {
		t.Errorf("after the host has stopped, the router has %v", home.ports)
	}
}

func TestAPortThatTheOwnerHasForwardedIsPassedOver(t *testing.T) {
	home := newFakeRouter(t)
	home.change(func() { home.reserved = 7500 })
	if home.want(home.locator(""), "203.0.113.9:7501", "firewall"); !home.has(map[uint16]string{7501: inside.String()}) {
		t.Errorf("the router has %v", home.ports)
	}
}

func TestASlowRenewalDoesNotReopenThePort(t *testing.T) {
	home := newFakeRouter(t)
	l := home.locator("")
	home.want(l, "203.0.113.9:7500", "firewall")
	awaitAdding := func(want int32) {
		for end := time.Now().Add(time.Minute); home.adding.Load() != want; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("the router never had %d requests under way", want)
			}
		}
	}

	home.addDelay.Store(int64(100 * time.Millisecond))
	l.router.renewEvery = time.Millisecond
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { l.Run(ctx) })
	awaitAdding(1)
	stop()
	running.Wait()
	awaitAdding(0)
	if !home.has(nil) {
		t.Errorf("after the host has stopped, the router has %v", home.ports)
	}
}

func TestAnAdvertisedPortIsTheOneForwarded(t *testing.T) {
	home := newFakeRouter(t)
	if home.want(home.locator("me.example:443"), "me.example:443", "firewall"); !home.has(map[uint16]string{443: inside.String()}) {
		t.Errorf("the router has %v", home.ports)
	}
}

func TestTheAdviceFitsTheRouter(t *testing.T) {
	home := newFakeRouter(t)
	l := home.locator("")
	home.change(func() { home.outside = "100.64.0.3" })
	home.want(l, "203.0.113.9:7500", "100.64.0.3 is behind your provider's NAT")
	home.change(func() { home.outside = "192.168.0.3" })
	home.want(l, "203.0.113.9:7500", "ask your provider for a public address")
	home.change(func() { home.fault = 606 })
	home.want(l, "203.0.113.9:7500", "forward TCP port 7500 to 127.0.0.1:7500, or turn on its UPnP (it refused with error 606")
	l.router.searchAt = "127.0.0.1:9"
	home.want(l, "203.0.113.9:7500", "or turn on its UPnP")
}

func FuzzReadDescription(f *testing.F) {
	f.Add(description)
	f.Add("<root><URLBase>%zz</URLBase></root>")
	f.Fuzz(func(t *testing.T, text string) {
		root, err := readDescription(strings.NewReader(text), &url.URL{Scheme: "http", Host: "router"})
		if err == nil && !root.URLBase.IsAbs() {
			t.Errorf("its addresses are relative to %v", &root.URLBase)
		}
	})
}
