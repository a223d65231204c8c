package rpc

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"

	"golang.org/x/net/proxy"
)

// maxProxyReply bounds the head of a proxy's reply, in bytes.
const maxProxyReply = 64 << 10

// proxyPorts has the kinds of proxy that package net/http supports, and the usual port of each.
var proxyPorts = map[string]string{"http": "80", "https": "443", "socks5": "1080", "socks5h": "1080"}

// A ProxyRule returns the proxy for a request, or nil for none, as [http.ProxyFromEnvironment] does.
type ProxyRule func(*http.Request) (*url.URL, error)

// dialByRule returns a dialer that goes through whichever proxy the rule gives for HTTPS. TLS runs from end to
// end with a pinned key, so a proxy learns whom we call, and can neither read nor change a call.
func dialByRule(rule ProxyRule, direct Dial) Dial {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		via, err := rule(&http.Request{URL: &url.URL{Scheme: "https", Host: addr}})
		if err != nil {
			return nil, err
		} else if via == nil {
			return direct(ctx, network, addr)
		}
		if addr, err = resolveInScope(ctx, addr); err != nil {
			return nil, err
		}
		conn, err := openTunnel(withMinScope(ctx, NoScope), direct, via, addr) // The user chose the proxy, so it may be private.
		if err != nil {
			return nil, fmt.Errorf("through the proxy %s: %w", via.Host, err)
		}
		peer, _ := netip.ParseAddrPort(addr)
		return tunnel{conn, net.TCPAddrFromAddrPort(peer)}, nil
	}
}

// resolveInScope replaces a name by one of its addresses if the dial has a [Peer.MinScope]. A proxy would
// follow the name anywhere, and so into its own private network.
func resolveInScope(ctx context.Context, addr string) (string, error) {
	least := minScopeIn(ctx)
	name, port, err := net.SplitHostPort(addr)
	if least == NoScope || err != nil {
		return addr, err
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", name)
	if err != nil {
		return "", err
	}
	if ips = slices.DeleteFunc(ips, func(ip netip.Addr) bool { return ScopeOf(ip) < least }); len(ips) == 0 {
		return "", errTooPrivate
	}
	ip := slices.MinFunc(ips, netip.Addr.Compare) // IPv4 if it has that, which every host with a seat answers on
	return net.JoinHostPort(ip.Unmap().String(), port), nil
}

// tunnel is a connection through a proxy. Its remote address is the peer's, and is invalid if the proxy looked that up.
type tunnel struct {
	net.Conn
	peer net.Addr
}

func (t tunnel) RemoteAddr() net.Addr { return t.peer }

// openTunnel connects to a proxy, and has it connect to addr.
func openTunnel(ctx context.Context, direct Dial, via *url.URL, addr string) (net.Conn, error) {
	port, supported := proxyPorts[via.Scheme]
	if !supported {
		return nil, fmt.Errorf("its scheme is %q, and must be http, https or socks5", via.Scheme)
	}
	tcp, err := direct(ctx, "tcp", net.JoinHostPort(via.Hostname(), cmp.Or(via.Port(), port)))
	if err != nil {
		return nil, err
	}
	conn, keep := tcp, context.AfterFunc(ctx, func() { tcp.Close() })
	switch via.Scheme {
	case "http":
		err = sendConnect(conn, via.User, addr)
	case "https":
		conn = tls.Client(tcp, &tls.Config{ServerName: via.Hostname()})
		err = sendConnect(conn, via.User, addr)
	default:
		err = sendSOCKS(conn, via, addr)
	}
	if !keep() || err != nil {
		tcp.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return conn, nil
}

func sendConnect(conn net.Conn, user *url.Userinfo, addr string) error {
	req := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: addr}, Host: addr, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		req.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := req.Write(conn); err != nil {
		return err
	}
	// The buffer can hold none of the peer's bytes, since in TLS the caller speaks first.
	res, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, maxProxyReply)), req)
	if err == nil && res.StatusCode/100 != 2 {
		return fmt.Errorf("it answered %d %s", res.StatusCode, http.StatusText(res.StatusCode))
	}
	return err
}

func sendSOCKS(conn net.Conn, via *url.URL, addr string) error {
	socks, err := proxy.FromURL(via, alreadyDialled{conn})
	if err == nil {
		_, err = socks.Dial("tcp", addr)
	}
	return err
}

// alreadyDialled gives package proxy a connection that we have made.
type alreadyDialled struct{ conn net.Conn }

func (d alreadyDialled) Dial(_, _ string) (net.Conn, error) { return d.conn, nil }
