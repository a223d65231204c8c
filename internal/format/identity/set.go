package identity

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Set is what the network's key alone decides: who the keepers and members are, how new
// files are coded, the deadline, and which hosts may have which seats. A node obeys the newest that it
// has seen, so no keeper can change any of these, and one that is removed can order nothing.
type Set struct {
	Number       uint64            `cbor:"1,keyasint"` // counts from 1
	Keepers      []ID              `cbor:"2,keyasint"`
	Code         erasure.Code      `cbor:"3,keyasint"` // for new files; a group is always read and repaired under its own
	Deadline     settings.Deadline `cbor:"4,keyasint"`
	EarlierCodes []erasure.Code    `cbor:"5,keyasint"` // of earlier sets, which stored groups may still have
	Members      int               `cbor:"6,keyasint"` // so many of the first Keepers vote on the catalog
	// Closed means that most seats are for invited hosts; see [Set.InvitedSeats]. A set without it is open.
	Closed bool `cbor:"7,keyasint,omitempty"`
	// RevokedInvitations is in rising order. Their hosts are guests.
	RevokedInvitations []InvitationID `cbor:"8,keyasint,omitempty"`
	// Addrs and Former are there once the members have changed, so that keepers can follow the change with their old settings.
	// Addrs are those of the first Keepers, as far as any is or was a member.
	Addrs  []string        `cbor:"9,keyasint,omitempty"`
	Former []FormerMembers `cbor:"10,keyasint,omitempty"`
	// OtherAddrs are those of the Keepers that Addrs leaves out, so that whoever has the set can find every keeper. Sets from before release 0.2.0 have none.
	OtherAddrs []string `cbor:"14,keyasint,omitempty"`
	// SameMembers means that a later set, and all before it, have the first set's members. An empty Former
	// does not show that, since release 0.1.0 recorded no change.
	SameMembers bool `cbor:"11,keyasint,omitempty"`
	// Sides keep any one invitation from taking a file. NoSides is the admin's word that there are none.
	// A set has at most one of the two; see [Set.SilentOnSides].
	Sides   Sides `cbor:"12,keyasint,omitempty"`
	NoSides bool  `cbor:"13,keyasint,omitempty"`
	// Terms are those for which a new file may be stored, besides for good. A file keeps its term when a later set drops that.
	Terms settings.Terms `cbor:"75,keyasint,omitempty"`
	// Scope says whether hosts need public addresses.
	Scope Scope `cbor:"16,keyasint,omitempty"`
	// PartSize is the bytes in a part of a large file, or zero for the usual. It is the same in all of a network's sets.
	PartSize int64 `cbor:"50,keyasint,omitempty"`
	// Epoch, unless it is zero, lets sums stand for most routine proofs.
	Epoch Epoch `cbor:"76,keyasint,omitzero"`
}

// AddrOf returns the address that the set gives for a keeper, if any.
func (s Set) AddrOf(keeper ID) string {
	if i, addrs := slices.Index(s.Keepers, keeper), slices.Concat(s.Addrs, s.OtherAddrs); i >= 0 && i < len(addrs) {
		return addrs[i]
	}
	return ""
}

// FormerMembers are the members that a network had before some change.
type FormerMembers struct {
	Until uint64 `cbor:"1,keyasint"` // the number of the set that made the change
	Count int    `cbor:"2,keyasint"` // how many they were
	Left  []uint `cbor:"3,keyasint"` // those that are still keepers, as indexes of [Set.Keepers]
}

// LeavesQuorum reports whether members that the network has had since an earlier set could still be running a catalog of their own.
// They cannot if most of them are still keepers, since new members first wait until so many have stopped.
// An empty catalog has the zero set. It was carried over from nobody, so those that were waited for may be only copies of their folders.
func (s Set) LeavesQuorum(since Set) bool {
	if since.Number == 0 {
		return s.MayHaveHadOtherMembers()
	}
	changes := slices.DeleteFunc(slices.Clone(s.Former), func(f FormerMembers) bool { return f.Until <= since.Number })
	if len(changes) == 0 { // Release 0.1.0 recorded none.
		return !slices.Equal(since.Keepers[:since.Members], s.Keepers[:s.Members])
	}
	return slices.ContainsFunc(changes, func(f FormerMembers) bool { return len(f.Left) <= f.Count/2 })
}

// MayHaveHadOtherMembers is false only if the network's members are known never to have changed.
func (s Set) MayHaveHadOtherMembers() bool { return s.Number > 1 && !s.SameMembers }

// LeastK returns the fewest hosts that may be all that is left of a readable file.
func (s Set) LeastK() int {
	k := s.Code.K
	for _, code := range s.EarlierCodes {
		k = min(k, code.K)
	}
	return k
}

// MostRepairCost returns the highest [erasure.Code.RepairCost] that any group may have.
func (s Set) MostRepairCost() float64 {
	cost := s.Code.RepairCost()
	for _, code := range s.EarlierCodes {
		cost = max(cost, code.RepairCost())
	}
	return cost
}

// HasHadCode reports whether a code is the set's, or an earlier one's.
func (s Set) HasHadCode(code erasure.Code) bool {
	return code == s.Code || slices.Contains(s.EarlierCodes, code)
}

// Purpose implements [Statement].
func (Set) Purpose() string { return "holdfast set v1" }

// MaxKeepers keeps a set small enough to go with any message.
const MaxKeepers = 256

// MaxRevokedInvitations does the same. Each takes 9 bytes.
const MaxRevokedInvitations = 1024

// SignedSet is the network key's signature of a [Set], and then the set in
// deterministic CBOR. It has no certificate, since every node knows that key and
// an invitation must be short enough to paste. It is never changed in place.
type SignedSet []byte

// SignSet signs a set. Only the [Admin]'s signature is accepted.
func SignSet(self *Self, set Set) SignedSet {
	signed := Sign(self, set)
	return slices.Concat(signed.Sig, signed.Body)
}

// Open returns the set if the network's key signed it.
func (s SignedSet) Open(network Network) (Set, error) {
	if len(s) < ed25519.SignatureSize {
		return Set{}, errors.New("the network's signed set is missing")
	}
	signed := Signed[Set]{Sig: s[:ed25519.SignatureSize], Body: s[ed25519.SignatureSize:]}
	if !ed25519.Verify(network.Key[:], signed.message(network), signed.Sig) {
		return Set{}, fmt.Errorf("the set was not signed by network %s", network.Short())
	}
	set, err := signed.Peek()
	if err != nil {
		return Set{}, err
	}
	if set.Number == 0 || set.Deadline <= 0 || len(set.Keepers) == 0 || len(set.Keepers) > MaxKeepers {
		return Set{}, fmt.Errorf("a set needs a number, a deadline, and 1 to %d keepers", MaxKeepers)
	}
	if set.Members < 0 || set.Members > len(set.Keepers) {
		return Set{}, fmt.Errorf("a set of %d keepers cannot have %d members", len(set.Keepers), set.Members)
	}
	lacksAddr := func(f FormerMembers) bool { return len(f.Left) > 0 && slices.Max(f.Left) >= uint(len(set.Addrs)) }
	if n := len(set.Addrs); n > len(set.Keepers) || n > 0 && n < set.Members || slices.ContainsFunc(set.Former, lacksAddr) {
		return Set{}, errors.New("a set's addresses do not match its present and former members")
	}
	if n := len(set.OtherAddrs); n > 0 && len(set.Addrs)+n != len(set.Keepers) {
		return Set{}, errors.New("a set's addresses do not match its keepers")
	}
	if len(set.RevokedInvitations) > MaxRevokedInvitations || !slices.IsSorted(set.RevokedInvitations) {
		return Set{}, fmt.Errorf("a set lists at most %d revoked invitations, in rising order", MaxRevokedInvitations)
	}
	if set.NoSides && len(set.Sides) > 0 {
		return Set{}, errors.New("a set cannot have both sides and none")
	}
	if set.Scope > Private {
		return Set{}, fmt.Errorf("a set has the unknown scope %d", set.Scope)
	}
	return set, cmp.Or(set.Sides.Validate(), set.Code.Validate(), set.Terms.Validate())
}

// Equal reports whether two signed sets are the same.
func (s SignedSet) Equal(other SignedSet) bool { return bytes.Equal(s, other) }

// MarshalText implements [encoding.TextMarshaler].
func (s SignedSet) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, s), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *SignedSet) UnmarshalText(text []byte) (err error) {
	*s, err = base64.RawURLEncoding.AppendDecode(nil, text)
	return err
}

// openSet is a set with the bytes that it came in.
type openSet struct {
	Set
	signed SignedSet
}

// supersedes orders all sets, so that nodes agree in whatever order they see
// them. Two copies of the network's folder can sign one number twice. The set
// with fewer keepers then wins, so that an addition does not undo a removal, and
// after that the one that revokes more invitations.
func (s *openSet) supersedes(old *openSet) bool {
	return cmp.Or(
		cmp.Compare(s.Number, old.Number),
		cmp.Compare(len(old.Keepers), len(s.Keepers)),
		cmp.Compare(len(s.RevokedInvitations), len(old.RevokedInvitations)),
		bytes.Compare(s.signed, old.signed),
	) > 0
}

// Adopt takes up the newest of some sets and the one held, and the revocations of all. It reports
// whether that changed anything. An older set is no error, and neither is an empty one.
func (t *Trust) Adopt(sets ...SignedSet) (changed bool, _ error) {
	for _, signed := range sets[:min(len(sets), 1+maxOverruled)] {
		news, err := t.adopt(signed)
		if changed = changed || news; err != nil {
			return changed, err
		}
	}
	return changed, nil
}

func (t *Trust) adopt(signed SignedSet) (changed bool, _ error) {
	if len(signed) == 0 || signed.Equal(t.SignedSet()) {
		return false, nil
	}
	set, err := signed.Open(t.network)
	if err != nil {
		return false, err
	}
	for fresh := (&openSet{set, slices.Clone(signed)}); ; {
		held := t.set.Load()
		if next := held.with(fresh); t.set.CompareAndSwap(held, next) {
			return next != held, nil
		}
	}
}

// Set returns the newest set seen, with every invitation that any has revoked. Its number is zero if there has been none.
func (t *Trust) Set() Set { return t.set.Load().Set }

// SignedSet returns [Trust.Set] in the form that other nodes accept.
func (t *Trust) SignedSet() SignedSet { return t.set.Load().newest.signed }

// Omits reports whether a set has been seen, and the newest does not name a keeper.
func (t *Trust) Omits(keeper ID) bool {
	set := t.set.Load()
	return set.Number > 0 && !slices.Contains(set.Keepers, keeper)
}

// removed reports whether a keeper has been left out of the set. One whose
// certificate shows that a later set added it is obeyed at once: that is the
// network key's word too, and it spares a new keeper from being refused by every
// host that it has yet to tell.
func (t *Trust) removed(h Holder) bool {
	return h.Role == Keeper && h.Grant.FirstSet <= t.Set().Number && t.Omits(h.ID)
}
