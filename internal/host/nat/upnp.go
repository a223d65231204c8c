package nat

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
	"github.com/huin/goupnp/ssdp"
)

const (
	ssdpGroup = "239.255.255.250:1900"
	// searchTime is how long to wait for routers to answer. UPnP allows them at least a second.
	searchTime = 1500 * time.Millisecond
	// Later versions of the device answer to this name too.
	gatewayDevice = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"

	// Anything in the house may answer a search, so its replies are bounded.
	maxReply  = 1 << 20
	replyTime = 3 * time.Second
)

// The faults, as UPnP numbers them.
const (
	portTaken     = 718
	onlyPermanent = 725
	portReserved  = 729 // by a rule that was not made through UPnP
)

var errNoRouter = errors.New("no router answered")

// gateway is a router's service for forwarding ports.
type gateway struct{ service }

// service is what the three kinds of connection have in common.
type service interface {
	AddPortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string, port uint16, ip string, enabled bool, name string, seconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remote string, outside uint16, protocol string) error
	GetExternalIPAddressCtx(ctx context.Context) (string, error)
}

var lan = http.Client{Timeout: replyTime, Transport: bounded{&http.Transport{DisableKeepAlives: true}}}

type bounded struct{ http.RoundTripper }

func (b bounded) RoundTrip(req *http.Request) (*http.Response, error) {
	res, err := b.RoundTripper.RoundTrip(req)
	if err == nil {
		res.Body = http.MaxBytesReader(nil, res.Body, maxReply)
	}
	return res, err
}

// search is a transport for UPnP discovery that uses one local and one remote address. The library's own
// would use every interface.
type search struct {
	client *httpu.HTTPUClient
	at     string
}

func (s search) DoWithContext(req *http.Request, sends int) ([]*http.Response, error) {
	req.Host = s.at
	return s.client.DoWithContext(req, sends)
}

func discover(ctx context.Context, at string, from netip.Addr) (*gateway, error) {
	client, err := httpu.NewHTTPUClientAddr(from.String())
	if err != nil {
		return nil, err
	}
	defer client.Close()
	searching, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	answers, err := ssdp.RawSearch(searching, search{client, at}, gatewayDevice, 3)
	if err != nil {
		return nil, err
	}
	for _, answer := range answers {
		if location, err := answer.Location(); err == nil {
			if g := gatewayAt(ctx, location); g != nil {
				return g, nil
			}
		}
	}
	return nil, errNoRouter
}

// gatewayAt returns nil unless the device described at location forwards ports.
func gatewayAt(ctx context.Context, location *url.URL) *gateway {
	root, err := describe(ctx, location)
	if err != nil {
		return nil
	}
	var found *gateway
	root.Device.VisitServices(func(s *goupnp.Service) {
		c := goupnp.ServiceClient{SOAPClient: &soap.SOAPClient{EndpointURL: s.ControlURL.URL, HTTPClient: lan}}
		g := &gateway{map[string]service{
			internetgateway2.URN_WANIPConnection_1:  &internetgateway2.WANIPConnection1{ServiceClient: c},
			internetgateway2.URN_WANIPConnection_2:  &internetgateway2.WANIPConnection2{ServiceClient: c},
			internetgateway2.URN_WANPPPConnection_1: &internetgateway2.WANPPPConnection1{ServiceClient: c},
		}[s.ServiceType]}
		// A router may list several, of which only one is connected.
		if g.service != nil && (found == nil || !found.outside(ctx).IsValid()) {
			found = g
		}
	})
	return found
}

func describe(ctx context.Context, location *url.URL) (*goupnp.RootDevice, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, location.String(), nil)
	if err != nil {
		return nil, err
	}
	res, err := lan.Do(req)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	return readDescription(res.Body, location)
}

func readDescription(r io.Reader, location *url.URL) (*goupnp.RootDevice, error) {
	root := new(goupnp.RootDevice)
	if err := xml.NewDecoder(r).Decode(root); err != nil {
		return nil, err
	}
	base, err := location.Parse(root.URLBaseStr)
	if err != nil {
		return nil, err
	}
	root.SetURLBase(base)
	return root, nil
}

func (g *gateway) add(ctx context.Context, m mapping) error {
	addFor := func(d time.Duration) error {
		return g.AddPortMappingCtx(ctx, "", m.outside, "TCP", m.inside.Port(), m.inside.Addr().String(), true, "Holdfast", uint32(d.Seconds()))
	}
	err := addFor(lease)
	if faultOf(err) == onlyPermanent {
		return addFor(0)
	}
	return err
}

func (g *gateway) remove(ctx context.Context, m mapping) error {
	return g.DeletePortMappingCtx(ctx, "", m.outside, "TCP")
}

// outside returns the zero address if the router has none, or will not say.
func (g *gateway) outside(ctx context.Context) netip.Addr {
	text, _ := g.GetExternalIPAddressCtx(ctx)
	if ip, err := netip.ParseAddr(text); err == nil && !ip.IsUnspecified() {
		return ip
	}
	return netip.Addr{}
}

func faultOf(err error) int {
	if fault, ok := errors.AsType[*soap.SOAPFaultError](err); ok {
		return fault.Detail.UPnPError.Errorcode
	}
	return 0
}

// explain turns a UPnP fault into a short error, without its XML.
func explain(err error) error {
	if fault, ok := errors.AsType[*soap.SOAPFaultError](err); ok {
		return fmt.Errorf("it refused with error %d, %.60q", fault.Detail.UPnPError.Errorcode, fault.Detail.UPnPError.ErrorDescription)
	}
	return err
}
