package rpc

import (
	"fmt"
	"net/http"
	"strconv"
)

// Protocol numbers the versions of the calls between programs. Every request and every reply says which one its sender speaks.
type Protocol uint16

const (
	// FirstProtocol is that of release 0f04413, which sends no number.
	FirstProtocol Protocol = 1
	// ThisProtocol rises with each release whose peers must know what it can do.
	ThisProtocol Protocol = 4
	// OldestProtocol is the oldest that this program works with. There is no newest: of two
	// programs, only the later one can know whether they work together.
	OldestProtocol Protocol = 4
)

// ErrTooOld matches the refusal of a peer that needs a later version of this program.
var ErrTooOld = &Error{Code: Denied, Message: "this program is too old", Cause: "too_old"}

// OldPeerError means that a peer runs a program that is too old to be called. It is not
// an [Error], so callers treat the peer as out of reach, and blame it for nothing else.
type OldPeerError struct{ Protocol Protocol }

// Error says what the peer's owner must do.
func (e OldPeerError) Error() string {
	return fmt.Sprintf("it runs a version of holdfast that is too old, and must be upgraded (it speaks protocol %d, and %d or later is needed)", e.Protocol, OldestProtocol)
}

// Check returns an [OldPeerError] if this program cannot work with a peer that speaks p.
func (p Protocol) Check() error {
	if p < OldestProtocol {
		return OldPeerError{p}
	}
	return nil
}

// ParseProtocol reads the number that a peer has sent. Anything else is taken for [FirstProtocol].
func ParseProtocol(text string) Protocol {
	number, err := strconv.ParseUint(text, 10, 16)
	if err != nil {
		return FirstProtocol
	}
	return max(Protocol(number), FirstProtocol)
}

var thisProtocolHeader = []string{fmt.Sprint(ThisProtocol)}

func protocolOf(header http.Header) Protocol { return ParseProtocol(header.Get(headerProtocol)) }

// refuseAsTooOld is worded for the owner of the program that gets it.
func refuseAsTooOld(caller Protocol) error {
	return fmt.Errorf("%w for the network: upgrade holdfast, and keep its folder or config as it is (it speaks protocol %d, and %d or later is needed)",
		ErrTooOld, caller, OldestProtocol)
}
