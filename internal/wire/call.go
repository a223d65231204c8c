package wire

import "github.com/ferrowood/holdfast/internal/identity"

// Class is the kind of traffic that a call is, for sharing out a host's link.
type Class uint8

// The classes, most urgent first.
const (
	Control Class = iota // heartbeats, proofs and orders
	Read
	Repair
	Store
)

// Call is a request with a reply.
type Call[Req, Reply any] struct {
	Path  string
	From  identity.Role // who may call
	Class Class
	Limit int64 // bytes in either message; 64 KiB if zero
}

// Upload is a call whose request is followed by a stream of bytes.
type Upload[Req, Reply any] Call[Req, Reply]

// Download is a call whose reply is a stream of bytes.
type Download[Req any] Call[Req, None]
