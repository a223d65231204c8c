// Package rpc carries typed calls between nodes, as CBOR over HTTP/1.1 and mutual TLS
// with pinned keys. It knows none of the messages, which are in package api.
//
// Start with [Call], which describes one call to both sides: [Call.Do] makes it through a [Client],
// and [Call.Handle] answers it on a [Server]. An [Upload] has a stream of bytes after its request,
// and a [Download] has one for its reply. A refusal is an [*Error] with a [Code]. Any other error
// leaves open whether the peer acted, and a peer may see a request twice.
//
//	the wire            protocol.go, version.go, socket.go
//	making a call       client.go, request.go, response.go, queued.go
//	its connection      pool.go, dial.go, proxy.go, relay.go
//	answering it        server.go, exchange.go, stream.go
//	a client's limits   budget.go, handshakes.go
//	a server's limits   connlimit.go, large.go, turns.go
//	sharing a link      pace.go
package rpc
