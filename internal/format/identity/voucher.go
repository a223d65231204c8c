package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// InvitationID names a private invitation. It is the first eight bytes of the invitation's public key,
// which is enough since only the admin makes such keys. Zero stands for no invitation: a guest.
type InvitationID uint64

// String returns the ID in hexadecimal.
func (id InvitationID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText implements [encoding.TextMarshaler].
func (id InvitationID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (id *InvitationID) UnmarshalText(text []byte) error {
	n, err := strconv.ParseUint(string(text), 16, 64)
	*id = InvitationID(n)
	return err
}

// Invitation is the public half of a private invitation, as the network's key certifies it.
type Invitation struct {
	Key  ID     `cbor:"1,keyasint"`
	Name string `cbor:"2,keyasint"` // for people; nothing depends on it
}

// Purpose implements [Statement].
func (Invitation) Purpose() string { return "holdfast invitation v1" }

// ID returns what sets and placement know the invitation by. That of the zero Invitation is zero.
func (v Invitation) ID() InvitationID { return InvitationID(binary.BigEndian.Uint64(v.Key[:])) }

// vouched is what an invitation's key signs for a host.
type vouched struct {
	Host ID `cbor:"1,keyasint"`
}

func (vouched) Purpose() string { return "holdfast voucher v1" }

// maxInvitationName is in bytes. Every invited host's record in the catalog has the name.
const maxInvitationName = 32

// A name becomes part of a file's name, on file systems that may ignore case.
var invitationName = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]*$`)

// CheckInvitationName reports whether an invitation may have a name.
func CheckInvitationName(name string) error {
	if len(name) > maxInvitationName || !invitationName.MatchString(name) {
		return fmt.Errorf("%.80q cannot name an invitation: use up to %d lower-case letters, digits, dots, dashes and underscores, and begin with a letter or a digit", name, maxInvitationName)
	}
	return nil
}

// An invitation's certificate is its public key, the network key's signature of the [Invitation], and its name.
const certificateHead = ed25519.PublicKeySize + ed25519.SignatureSize

func readInvitation(cert []byte) (Invitation, error) {
	if len(cert) <= certificateHead || len(cert) > certificateHead+maxInvitationName {
		return Invitation{}, errors.New("the invitation's certificate has the wrong length")
	}
	return Invitation{Key: ID(cert), Name: string(cert[certificateHead:])}, nil
}

func openInvitation(cert []byte, network Network) (Invitation, error) {
	v, err := readInvitation(cert)
	if err == nil && !IsSignature(cert[ed25519.PublicKeySize:certificateHead], network, network.Key, v) {
		return Invitation{}, fmt.Errorf("the invitation was not certified by network %s", network.Short())
	}
	return v, err
}

// InvitationSecret is the seed of an invitation's private key, and then its certificate. Whoever has it can
// make any number of invited hosts, so it belongs only in a private invitation's file.
type InvitationSecret []byte

// NewInvitation derives and certifies an invitation's key. Only one that the [Admin] made is accepted.
// Each name stands for a series of keys, and this is the first that is not revoked. So every copy of the
// network's folder arrives at the same invitation, and can revoke one that another copy made.
func NewInvitation(admin *Self, name string, revoked ...InvitationID) (InvitationSecret, error) {
	if err := CheckInvitationName(name); err != nil {
		return nil, err
	}
	for serial := 0; ; serial++ {
		seed := admin.Secret(fmt.Sprintf("holdfast invitation key v1 %d %s", serial, name))
		v := Invitation{Key: idOf(ed25519.NewKeyFromSeed(seed[:])), Name: name}
		if v.ID() != 0 && !slices.Contains(revoked, v.ID()) {
			return slices.Concat(seed[:], v.Key[:], Signature(admin, v), []byte(name)), nil
		}
	}
}

// ID returns that of the invitation. The secret must come from [NewInvitation], or have been opened.
func (s InvitationSecret) ID() InvitationID { return Invitation{Key: idOf(s.key())}.ID() }

// Format keeps the secret out of logs and errors.
func (InvitationSecret) Format(f fmt.State, _ rune) { fmt.Fprint(f, "(secret)") }

// Open returns the invitation that the secret is for, if the network's key certified it.
func (s InvitationSecret) Open(network Network) (Invitation, error) {
	v, err := openInvitation(s[min(len(s), ed25519.SeedSize):], network)
	if err == nil && idOf(s.key()) != v.Key {
		return Invitation{}, errors.New("the invitation's certificate is for another key")
	}
	return v, err
}

func (s InvitationSecret) key() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(s[:ed25519.SeedSize])
}

// Vouch signs a voucher for a host.
func (s InvitationSecret) Vouch(network Network, host ID) (Voucher, error) {
	if _, err := s.Open(network); err != nil {
		return nil, err
	}
	return append(signature(s.key(), network, vouched{host}), s[ed25519.SeedSize:]...), nil
}

// Voucher shows that a host was invited. It is the invitation key's signature on the host's key, and then
// the invitation's certificate. It is no secret, it is of no use to another host, and no keeper's key can
// make one. A host without one is a guest. It is never changed in place.
type Voucher []byte

// Open returns the invitation that vouches for a host, revoked or not. It checks two signatures, so those
// who ask often use [Trust.Invited], or keep the ID and ask [Set.Honours].
func (v Voucher) Open(network Network, host ID) (Invitation, error) {
	if len(v) < ed25519.SignatureSize {
		return Invitation{}, fmt.Errorf("host %s has no voucher", host.Short())
	}
	invitation, err := openInvitation(v[ed25519.SignatureSize:], network)
	if err == nil && !IsSignature(v[:ed25519.SignatureSize], network, invitation.Key, vouched{host}) {
		return Invitation{}, fmt.Errorf("the voucher is not for host %s", host.Short())
	}
	return invitation, err
}

// Equal reports whether two vouchers are the same.
func (v Voucher) Equal(other Voucher) bool { return bytes.Equal(v, other) }

// MarshalText implements [encoding.TextMarshaler].
func (v Voucher) MarshalText() ([]byte, error) {
	return base64.RawURLEncoding.AppendEncode(nil, v), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (v *Voucher) UnmarshalText(text []byte) (err error) {
	*v, err = base64.RawURLEncoding.AppendDecode(nil, text)
	return err
}

// Honours reports whether an invitation's hosts are invited: it is neither zero nor revoked.
func (s Set) Honours(id InvitationID) bool {
	_, revoked := slices.BinarySearch(s.RevokedInvitations, id)
	return id != 0 && !revoked
}

// InvitedSeats returns how many of a group's seats, from index 0, are for invited hosts. That is none in an
// open network. Guests are left half of the slots that a file can spare, so that the other half can cover
// ordinary losses while all the guests' seats are rebuilt. They get fewer if the sides need more.
func (s Set) InvitedSeats(code erasure.Code) int {
	if !s.Closed {
		return 0
	}
	return max(code.N-(code.N-code.K)/2, SidedSeats(code, s.Sides.Count()))
}

// MaySit reports whether a host may have a seat of a group, by the newest set. Keepers, clients and hosts
// each check that for themselves.
func (t *Trust) MaySit(code erasure.Code, index int, host ID, v Voucher) bool {
	set := t.Set()
	if index >= set.InvitedSeats(code) {
		return true
	}
	id := t.openVoucher(host, v)
	return set.Honours(id) && set.SideOf(id).MaySit(code, index)
}

// Invited reports whether a voucher is a host's own, and of an invitation that the newest set does not revoke.
func (t *Trust) Invited(host ID, v Voucher) bool {
	return len(v) > 0 && t.Set().Honours(t.openVoucher(host, v))
}

// openVoucher returns the ID that [Voucher.Open] gives, or zero. It remembers true vouchers, since a client
// is shown 16 for each store.
func (t *Trust) openVoucher(host ID, v Voucher) InvitationID {
	key := merkle.Sum(append(host[:], v...))
	t.mu.RLock()
	id, known := t.vouched[key]
	t.mu.RUnlock()
	if known {
		return id
	}
	invitation, err := v.Open(t.network, host)
	if err != nil {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.vouched) == maxVouched {
		clear(t.vouched)
	}
	t.vouched[key] = invitation.ID()
	return invitation.ID()
}

// maxVouched is the most vouchers remembered: more than the target's 40,000 hosts, in about 5 MB.
const maxVouched = 1 << 16
