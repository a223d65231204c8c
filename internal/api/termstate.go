package api

import (
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// MaxTerms is the most files in a call of [Terms]. Each takes under 100 bytes of a small message.
const MaxTerms = 512

// Terms says whether the terms of some files are past, in the same order. A keeper that cannot catch up refuses.
var Terms = rpc.Call[[]TemporaryFile, []TermReport]{Path: "/v1/terms", Class: rpc.Control, RequestLimit: rpc.SmallMessage}

// TemporaryFile is what a writer knew of a file that it stored for a term.
type TemporaryFile struct {
	CID   slot.ContentID `cbor:"1,keyasint"`
	Root  slot.Hash      `cbor:"2,keyasint,omitzero"` // unless it is zero, other bytes under the same ID do not count
	Term  settings.Term  `cbor:"3,keyasint"`
	EndsS int64          `cbor:"4,keyasint,omitempty"` // the Unix time that the writer was promised; zero if it is not known
	// StoredByS is a Unix time by which the writer had stored it. A copy that was stored later then does not count, once the keeper's date is past
	// EndsS. The caller sets it only once its own date is too, so that neither's wrong clock can disown the file's own copy.
	StoredByS int64 `cbor:"5,keyasint,omitempty"`
}

// TermReport is a keeper's word on the copies of a file under one term.
type TermReport struct {
	State   TermState `cbor:"1,keyasint,omitempty"`
	InParts bool      `cbor:"2,keyasint,omitempty"` // the copy that runs is a list of parts, each of which ends by itself
}

// TermState says how far a temporary file has come.
type TermState uint8

const (
	// TermUnknown means that the keepers cannot tell yet.
	TermUnknown TermState = iota
	// TermRunning means that some copy's term is not over.
	TermRunning
	// TermOverdue is TermRunning, though the date is past the file's end: terms wait for the catalog's clock, and begin again at a recovery.
	TermOverdue
	// TermPast means that nothing may count on the file any longer. It may yet be readable, for a while or from a copy under another term.
	TermPast
)

// IsRunning reports whether the file is still kept.
func (s TermState) IsRunning() bool { return s == TermRunning || s == TermOverdue }

// IsPast reports whether the file has surely ended.
func (s TermState) IsPast() bool { return s == TermPast }
