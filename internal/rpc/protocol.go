package rpc

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// A call is a POST to its path. The body is the request message and then, for
// an upload, the stream. The reply is 200 with a message or a stream, or
// statusRefused with an [Error].
const (
	headerProtocol = "Protocol" // the sender's, in requests and replies
	// headerMessage gives the bytes of the body that are the message. [FirstProtocol] has another
	// name for it. That makes its servers, which check no version, refuse a call before they act on it.
	headerMessage = "Message-Size"
	headerRepair  = "Repair"     // present on a Read that is made for a repair
	extraRepair   = "extra"      // its value for an [ExtraRepair]
	background    = "background" // and for a Read that is no repair's, and may wait for all else
	statusRefused = http.StatusUnprocessableEntity
)

const (
	// SmallMessage is the usual limit of a message, in bytes.
	SmallMessage = 64 << 10
	// chunkSize is the most bytes of a body that move, and are paced, at once:
	// 5 ms of a 100 Mbit/s link.
	chunkSize = 64 << 10
	// maxHead is the limit of an HTTP head, in bytes.
	maxHead = 4 << 10
	// maxOpening is the longest body that is sent in one chunk with its head.
	maxOpening = chunkSize - maxHead
)

// errClosedMidCall stands in for io.EOF and io.ErrUnexpectedEOF, either of which a
// reader might take for the end of its data.
var errClosedMidCall = errors.New("connection closed in the middle of a call")

func notEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errClosedMidCall
	}
	return err
}

var chunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

func getChunk() []byte  { return chunks.Get().(*[chunkSize]byte)[:] }
func putChunk(b []byte) { chunks.Put((*[chunkSize]byte)(b[:chunkSize])) }

// answerBuffer has room for a typical shelf's proofs. A keeper reads hundreds a
// second, and each collection of them would walk its whole catalog.
type answerBuffer [256 << 10]byte

var answerBuffers = sync.Pool{New: func() any { return new(answerBuffer) }}

// Bounded is a message that is malformed if some of its numbers are out of range.
type Bounded interface{ CheckBounds() error }

// readMessage decodes the next size bytes of r into v, and calls use while what v
// has borrowed from them is good. The caller has checked size against a limit.
func readMessage(r io.Reader, size int64, v any, use func()) error {
	var buf []byte
	if size <= chunkSize {
		buf = getChunk()[:size]
		defer putChunk(buf)
	} else if size <= int64(len(answerBuffer{})) {
		pooled := answerBuffers.Get().(*answerBuffer)
		defer answerBuffers.Put(pooled)
		buf = pooled[:size]
	} else {
		buf = make([]byte, size)
	}
	if _, err := io.ReadFull(r, buf); err != nil {
		return notEOF(err)
	}
	err := codec.Unmarshal(buf, v)
	if bounded, ok := v.(Bounded); ok && err == nil {
		err = bounded.CheckBounds()
	}
	if err != nil {
		return fmt.Errorf("malformed message: %w", notEOF(err))
	}
	use()
	return nil
}

// maxCertificate is in bytes, and several times the length of a node's.
const maxCertificate = 2 << 10

// CheckChain refuses a peer that shows anything but one short certificate. A connection keeps
// its peer's certificates for as long as it lasts, in a form that is ten times their length.
func CheckChain(state tls.ConnectionState) error {
	if chain := state.PeerCertificates; len(chain) != 1 || len(chain[0].Raw) > maxCertificate {
		return errors.New("a node must show one certificate, and a short one")
	}
	return nil
}

// tlsConfig has each end prove its key, and leaves it to verify to judge the
// key. The usual checks of names, dates and session tickets are all off, so
// no clock has a say.
func tlsConfig(self *identity.Self, verify func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		Certificates:                []tls.Certificate{self.TLSCertificate()},
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := CheckChain(state); err != nil || verify == nil {
				return err
			}
			return verify(state)
		},
	}
}
