package rpc

import (
	"errors"
	"fmt"
	"time"
)

// Code is the kind of an error, as it crosses the wire and reaches scripts.
type Code string

// The codes. All but Conflict are also the command line's.
const (
	Failed      Code = "failed"      // anything not below
	Usage       Code = "usage"       // the request itself is wrong; do not repeat it
	NotFound    Code = "not_found"   // surely not there
	Unavailable Code = "unavailable" // could not be reached or could not tell; try elsewhere
	Busy        Code = "busy"        // refused for now; try later
	Denied      Code = "denied"      // no permission, or over quota
	Conflict    Code = "conflict"    // overtaken by events; start again
)

// Error is a refusal that a peer, or this node, gave on purpose.
type Error struct {
	Code       Code          `cbor:"1,keyasint"`
	Message    string        `cbor:"2,keyasint"`
	RetryAfter time.Duration `cbor:"3,keyasint,omitempty"`
	Cause      string        `cbor:"4,keyasint,omitempty"` // a name, for the few that a caller tells apart
}

// Is matches errors by their cause, which survives the wire.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && e.Cause != "" && e.Cause == other.Cause
}

// Error returns the message.
func (e *Error) Error() string { return e.Message }

// Errorf returns an [Error] with a code.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

// CodeOf returns the code in err's chain: none for nil, and [Failed] for an
// error without one.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	} else if err != nil {
		return Failed
	}
	return ""
}
