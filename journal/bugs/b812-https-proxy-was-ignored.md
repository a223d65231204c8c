# B812: a client ignored HTTPS_PROXY

Status: fixed.

## How it showed
On a machine whose firewall lets out only connections to an HTTP proxy, `get` exited 4 and never called the proxy.

## Cause
Package `rpc` makes its own connections, so it had none of the handling of proxies that `net/http` has.

## Fix
A client asks `http.ProxyFromEnvironment` about each address, and opens a tunnel if that names a proxy (`rpc/proxy.go`).
It supports what `net/http` does: `http`, `https` and `socks5` proxies, with a user and password in the URL. TLS still runs from end to end.

A host that goes by a name could point it at the proxy's private network (B763). So the client looks such a name up itself, checks
the address, and gives the proxy that. Where the client has no DNS, it uses the public address that the keepers have recorded for the name.
Keepers' names are left to the proxy.

Hosts, keepers and the admin's orders use no proxy. A keeper judges a host by the address that it calls from.

## Cost
One more round trip to the proxy for each connection.

## Tests
`TestACallGoesThroughTheProxyThatTheRuleNames` and the others in `internal/rpc/proxy_test.go`. No test uses an `https` proxy.
