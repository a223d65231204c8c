package belief

import (
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Generation is a stretch of the catalog's history in which no write was lost, and
// the signed set did not change.
type Generation struct {
	// Number is zero if none has been begun. From its high bits down, it has the number of
	// the set, a count of the generations under that set, and 32 random bits. Hosts order labels
	// by it, so whatever a stolen key brings about is below all that follows its removal.
	Number   uint64
	Revision int64 // how far it has come; not stored

	r Record
}

// Record is what is stored of a generation, beside its number. A [Generation] does not give it out.
type Record struct {
	Set identity.SignedSet `cbor:"2,keyasint"` // which shows that Number was not chosen before the set was signed
	// Continues is zero, unless this one only follows a new set. Then it is the last that began
	// with a recovery scan. That must not begin again, as a removed key's labels can win seats in one.
	Continues uint64       `cbor:"3,keyasint"`
	Resumed   uint64       `cbor:"4,keyasint"` // the generation from whose disks etcd last started, if any
	WentBack  bool         `cbor:"5,keyasint"` // hosts showed a mark that the catalog did not know
	Past      []group.Mark `cbor:"6,keyasint"` // where earlier generations ended, in the order in which that was learned
	Restarted group.Mark   `cbor:"7,keyasint"` // where the catalog stood when it last started from disks, until it finds that it is behind
	Wait      Wait         `cbor:"8,keyasint"`
	Word      Word         `cbor:"9,keyasint"`
	// LossMS is when the last generation that may follow lost writes began. FirstLossMS is the same for
	// the first of those that have followed each other closely, so that they cannot hold repairs up in turn.
	LossMS      int64 `cbor:"10,keyasint"`
	FirstLossMS int64 `cbor:"11,keyasint"`
	BehindMS    int64 `cbor:"12,keyasint"` // when the catalog last found that it had gone back, and so may have forgotten the dates of losses
	// Witnesses are the hosts that remember how far the catalog has come: see package witness. Each counts once, whatever its seats.
	Witnesses group.Holders `cbor:"13,keyasint"`
	// Forgotten has the hosts that the newest tally of lost history names, until each has shown its shelves. It outlasts
	// the wait, whose tally the next restart or removal of a keeper replaces.
	Forgotten []identity.ID `cbor:"14,keyasint,omitempty"`
	// History is the whole catalog's: each generation hands it on to the next.
	History  History `cbor:"15,keyasint,omitempty"`
	LastLoss Loss    `cbor:"30,keyasint,omitzero"` // handed on likewise
	// Former has the last list of witnesses, until they have been told that it has changed. A backup from before would ask only them.
	Former   group.Holders `cbor:"32,keyasint,omitempty"`
	ListedMS int64         `cbor:"33,keyasint,omitempty"` // when the witnesses were last chosen, in Unix time
}

// Of returns the generation that has a number and a record.
func Of(number uint64, r Record) Generation { return Generation{Number: number, r: r} }

type stored struct {
	Number uint64 `cbor:"1,keyasint"`
	Record
}

// MarshalCBOR returns the generation as the catalog stores it.
func (g Generation) MarshalCBOR() ([]byte, error) { return codec.Marshal(stored{g.Number, g.r}) }

// UnmarshalCBOR undoes [Generation.MarshalCBOR].
func (g *Generation) UnmarshalCBOR(data []byte) error {
	var s stored
	err := codec.Unmarshal(data, &s)
	*g = Of(s.Number, s.Record)
	return err
}

// Wait is the time until nearly all hosts have shown their shelves. One begins with
// each generation that may follow lost writes, unless the last is still going on.
type Wait struct {
	Over  bool        `cbor:"1,keyasint"`
	Tally group.Tally `cbor:"2,keyasint"` // the newest from before the wait, by the catalog's own count or from a host
	Began int64       `cbor:"3,keyasint"` // the catalog's revision at the time
	// MayHaveRival means that this catalog has gone back, or has started without most of the last members. The one that it
	// replaces may then still be running, where it cannot be reached.
	MayHaveRival bool `cbor:"4,keyasint"`
}

// Word is the admin's word that the keepers need wait for no more hosts. Nothing is purged without it, and
// no keeper says not_found. It is not enough for that: the catalog's [History] must be [NeverLost] too.
type Word struct {
	State WordState `cbor:"1,keyasint"`
	// Lapsed is the catalog's revision when the word last held. Hosts that were given up for
	// gone before then hold nothing that the catalog does not know of.
	Lapsed int64 `cbor:"2,keyasint"`
	// Unheard has the hosts that an earlier wait has ended without, since then.
	Unheard group.Holders `cbor:"3,keyasint"`
	// Release 0f04413 used key 4.
}

// WordState says whether the admin's word holds.
type WordState uint8

const (
	// Wanted is the state of a catalog that has been empty, or has gone back in time.
	Wanted WordState = iota
	// Suspended follows a restart from disks that nothing has shown to be old. The word
	// holds again once enough hosts have been heard.
	Suspended
	// Given means that the wait is over.
	Given
)

// Loss tells one loss of the catalog from any other. A name's head is believed only under the loss that it was written under,
// so nothing but a new loss can end that, and no restart. It is zero if none has been counted.
type Loss struct {
	At   group.Mark `cbor:"1,keyasint"` // when it was counted
	Draw uint32     `cbor:"2,keyasint"` // random; it chooses the numbers at which names are resumed
}
