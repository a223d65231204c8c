package api

import (
	"math"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// ReadShelf streams pieces of one shelf to anyone, from the trash too. A missing shelf is NotFound.
//
// The reply is a [Load], and then every piece asked for, in order: a big-endian uint32 length and as
// many bytes. A length of zero says that the host lacks that piece, or found it
// damaged: an honest host checks what it sends. A reply of [Shares] ends with one
// more piece: any proofs that [slot.Stored.Shares] gives, and then the host's signature of their [Receipt].
var ReadShelf = rpc.Download[ReadRequest]{Path: "/v1/read", Class: rpc.Read, RequestLimit: maxReadRequest + maxPermit, ToRevoked: true, Prompt: true}

// AskLoad lets a rebuilder choose its helpers before it reads from any. It is also what a [Pinger] asks.
var AskLoad = rpc.Call[rpc.None, Load]{Path: "/v1/load", Class: rpc.Control, ToRevoked: true, Prompt: true}

// Load is a host's own word on how soon it can serve a read. It takes two bytes:
// the number of other reads that it is serving, under a top bit that says that its
// upload is full; and eight times the log2 of that upload in bytes a second, or
// zero if it does not know it.
type Load [2]byte

// UnmarshalCBOR refuses bytes of another length.
func (l *Load) UnmarshalCBOR(item []byte) error { return codec.UnmarshalFixed(item, l[:]) }

const fullBit = 1 << 7

// NewLoad rounds a host's figures to a load.
func NewLoad(reads int, up int64) Load {
	return Load{byte(min(reads, fullBit-1)), byte(min(8*math.Log2(float64(max(up, 1))), math.MaxUint8))}
}

// Reads returns the number of other reads.
func (l Load) Reads() int { return int(l[0] &^ fullBit) }

// Filled returns the load of a host whose upload is full.
func (l Load) Filled() Load { return Load{l[0] | fullBit, l[1]} }

// Full reports whether the upload is full.
func (l Load) Full() bool { return l[0]&fullBit != 0 }

// LogUp returns the log2 of the upload, or zero.
func (l Load) LogUp() float64 { return float64(l[1]) / 8 }

// Form is what a piece of a read is.
type Form uint8

// The forms.
const (
	Blocks       Form = iota // a stripe's block
	ProvedBlocks             // the block, with what ties it to the slot's root
	Shares                   // the block's share for rebuilding Target; from Target itself, the block
	Heads                    // the file's head, as its piece 0
)

// ReadRequest names at most [MaxSpans] spans, which are read in one sweep.
type ReadRequest struct {
	Shelf  group.ShelfID `cbor:"1,keyasint"`
	Form   Form          `cbor:"2,keyasint"`
	Target int           `cbor:"3,keyasint"` // an index, or an [erasure.Code.PatchTarget]; for Shares only
	Spans  []Span        `cbor:"4,keyasint"`
	// Strict has the reply break off at an error of the disk, which may pass, so that a length of zero is certain.
	Strict bool `cbor:"5,keyasint,omitempty"`
	// Trim is by how many symbols to trim each of the [Blocks], at most [erasure.Code.MaxTrim].
	Trim int `cbor:"30,keyasint,omitempty"`
	// Data asks for only the [erasure.Code.DataLanes] of the [Blocks], in the pieces of [slot.Stored.Data].
	Data bool `cbor:"32,keyasint,omitempty"`
	// Permit is needed for [Shares] under the lane code, except by one who copies.
	Permit *SignedPermit `cbor:"31,keyasint,omitempty"`
}

// MaxSpans is the most spans in a read.
const MaxSpans = 256

// maxReadRequest is in bytes: a span takes at most 41.
const maxReadRequest = 12 << 10

// Span is some consecutive stripes of one file.
type Span struct {
	Offset int64   `cbor:"1,keyasint"`
	Root   [8]byte `cbor:"2,keyasint"` // begins the entry's root, so a stale reader never gets another file
	From   int64   `cbor:"3,keyasint"`
	To     int64   `cbor:"4,keyasint"` // To is excluded
}

// Short implements [rpc.Sized]. One piece is a head, or all that a host has of a small file.
func (r ReadRequest) Short() bool { return len(r.Spans) == 1 && r.Spans[0].To-r.Spans[0].From == 1 }
