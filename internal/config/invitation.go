package config

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"regexp"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Invitation is all that it takes to read from a network or to host for it as a guest.
// It holds no secret.
type Invitation struct {
	Network identity.Network `toml:"network" cbor:"1,keyasint"`
	Keepers []rpc.Peer       `toml:"keepers" cbor:"2,keyasint"` // any one can name the rest
	// Set is the newest when the invitation was made. Nodes save the later ones.
	Set identity.SignedSet `toml:"set" cbor:"3,keyasint"`
	// Hosts are where a reader begins its search if no keeper answers. Any one of them can name the rest.
	Hosts []rpc.Peer `toml:"hosts,omitempty" cbor:"5,keyasint,omitempty"`
}

const invitationPrefix = "holdfast1:"

// privateNotice is the first line of a private invitation's file.
const privateNotice = "# This invitation is private: whoever has it can add hosts that are trusted with most of each file. Publish guest-invitation.txt instead.\n"

// encodedInvitation is what an invitation's word holds.
type encodedInvitation struct {
	Network identity.Network          `cbor:"1,keyasint"`
	Keepers []rpc.Peer                `cbor:"2,keyasint"`
	Set     identity.SignedSet        `cbor:"3,keyasint"`
	Secret  identity.InvitationSecret `cbor:"4,keyasint,omitempty"` // of a private invitation
	Hosts   []rpc.Peer                `cbor:"5,keyasint,omitempty"`
}

// maxEncodedHosts keeps an invitation short enough to paste: each host adds about 75 characters.
const maxEncodedHosts = 24

// Encode returns a guest's invitation as one word, with a checksum, fit to be pasted.
func (v Invitation) Encode() string { return v.encodeWith(nil) }

func (v Invitation) encodeWith(secret identity.InvitationSecret) string {
	e := encodedInvitation{Network: v.Network, Keepers: v.Keepers, Set: v.Set, Secret: secret}
	if secret == nil { // A private invitation is for hosts, which need no others.
		e.Hosts = v.Hosts[:min(len(v.Hosts), maxEncodedHosts)]
	}
	body := base64.RawURLEncoding.EncodeToString(codec.MustMarshal(e))
	return invitationPrefix + body + checksum(body)
}

func checksum(body string) string { return fmt.Sprintf(".%08x", crc32.ChecksumIEEE([]byte(body))) }

// Save writes a guest's invitation, which may be published.
func (v Invitation) Save(path string) error { return WriteFile(path, []byte(v.Encode()+"\n")) }

// SavePrivate writes a private invitation, under a line that says that it is one.
func (v Invitation) SavePrivate(path string, secret identity.InvitationSecret) error {
	return WriteFile(path, []byte(privateNotice+v.encodeWith(secret)+"\n"))
}

// LoadInvitation reads an encoded invitation, or the file that holds one. The secret is nil unless the
// invitation is private. It is returned apart, since an [Invitation] is saved in hosts' and clients' settings.
func LoadInvitation(textOrPath string) (Invitation, identity.InvitationSecret, error) {
	if strings.Contains(textOrPath, invitationPrefix) {
		return decodeInvitation(textOrPath)
	}
	text, err := readFile(textOrPath)
	if failure, ok := errors.AsType[*fs.PathError](err); ok && encodedRun.MatchString(textOrPath) {
		err = failure.Err // The "path" is an invitation that has lost its start, and must not reach a log.
	}
	if err != nil {
		return Invitation{}, nil, fmt.Errorf("an invitation begins with %q, or is a file: %w", invitationPrefix, err)
	}
	return decodeInvitation(string(text))
}

var (
	encodedRun   = regexp.MustCompile(`[\w-]{100}`)
	commentLines = regexp.MustCompile(`(?m)^#.*`)
	// invitationStart passes over the notice, even if a mail program has wrapped it.
	invitationStart = regexp.MustCompile(`(?m)^\s*` + invitationPrefix)
)

// cutInvitationPrefix returns what follows the prefix, without the spaces and line breaks that wrapping adds.
func cutInvitationPrefix(text string) (rest string, found bool) {
	at := invitationStart.FindStringIndex(text)
	if at == nil {
		return "", false
	}
	return strings.Join(strings.Fields(commentLines.ReplaceAllString(text[at[1]:], "")), ""), true
}

func decodeInvitation(text string) (Invitation, identity.InvitationSecret, error) {
	text, ok := cutInvitationPrefix(text)
	body, _, _ := strings.Cut(text, ".")
	encoded, err := base64.RawURLEncoding.DecodeString(body)
	var e encodedInvitation
	if !ok {
		return Invitation{}, nil, fmt.Errorf("that is no invitation, which begins with %q: ask for the network's invitation.txt or guest-invitation.txt", invitationPrefix)
	} else if err != nil || text != body+checksum(body) {
		return Invitation{}, nil, errors.New("the invitation is damaged or cut short: copy it again")
	} else if codec.Unmarshal(encoded, &e) != nil { // The checksum shows that it is as it was written.
		return Invitation{}, nil, errors.New("the invitation is whole, but was made by a version of holdfast that this one cannot work with: ask the network's admin which version to run")
	}
	v := Invitation{Network: e.Network, Keepers: e.Keepers, Set: e.Set, Hosts: e.Hosts}
	if err = v.validate(); err == nil && e.Secret != nil {
		_, err = e.Secret.Open(v.Network)
	}
	return v, e.Secret, err
}

func (v Invitation) validate() error {
	if v.Network == (identity.Network{}) || len(v.Keepers) == 0 {
		return errors.New("a network and at least one keeper must be named")
	}
	if err := cmp.Or(checkPeers("keepers", v.Keepers), checkPeers("hosts", v.Hosts)); err != nil {
		return err
	}
	_, err := v.Set.Open(v.Network)
	return err
}

func checkPeers(table string, peers []rpc.Peer) error {
	for i, peer := range peers {
		if _, _, err := SplitAddr(peer.Addr); err != nil {
			return fmt.Errorf("addr in [[%s]] number %d: %w", table, i+1, err)
		}
	}
	return nil
}
