package secrets

import (
	"bytes"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

const derSequence = 0x30

// pgpSecretTags begin a secret key's packet: in the old form with a length of one byte or two, and in the new.
var pgpSecretTags = []byte{0x94, 0x95, 0xc5}

// pgpNextTags begin what follows a secret key: a user's ID, a signature, or the trust packet of gpg's backups.
var pgpNextTags = []byte{0xb4, 0xcd, 0x88, 0x89, 0xc2, 0xb0, 0xcc}

// bitcoinNetworks are a wallet's application ID on the main network, testnet3, testnet4, signet and regtest.
var bitcoinNetworks = []string{"\xf9\xbe\xb4\xd9", "\x0b\x11\x09\x07", "\x1c\x16\x3f\x28", "\x0a\x03\xcf\x40", "\xfa\xbf\xb5\xda"}

// binaryKind must let compressed and encrypted files pass, so none of its tests is met by random bytes once in 2^40 files.
func binaryKind(name fileName, b []byte) string {
	begins := func(magic string) bool { return bytes.HasPrefix(b, []byte(magic)) }
	switch {
	case isDERKey(b), isPGPKey(b), begins("(11:private-key"), begins("(21:protected-private-key"), begins("== ed25519v1-secret"): // gpg-agent, Tor
		return privateKey
	case begins("SQLite format 3\x00") && len(b) >= 72 && slices.Contains(bitcoinNetworks, string(b[68:72])):
		return keystore
	case slices.Contains([]int{32, 36, 64, 68}, len(b)) && name.saysKey() && !isPrintable(b): // bare, or in libp2p's envelope
		return nodeKey
	}
	return ""
}

// isPrintable is true of 32 random bytes about once in 10^11 times. [isText] is true of one in 35.
func isPrintable(b []byte) bool {
	return utf8.Valid(b) && !bytes.ContainsFunc(b, func(r rune) bool { return !unicode.IsPrint(r) && r != '\n' && r != '\r' && r != '\t' })
}

// isDERKey knows PKCS #1, #8 and #12 and SEC 1 by their outline, as crypto/x509 refuses the curves that chains use.
func isDERKey(b []byte) bool {
	if len(b) > 2 && b[0] == asn1.TagOID && b[1] <= 10 { // `openssl ecparam -genkey` may put the curve first.
		b = b[min(2+int(b[1]), len(b)):]
	}
	if len(b) == 0 || b[0] != derSequence {
		return false
	} else if hasPrefix(b, "\x30\x80\x02\x01\x03\x30\x80\x06\x09\x2a\x86\x48") { // PKCS #12 with no lengths, as NSS writes it
		return true
	}
	var encrypted struct {
		Scheme pkix.AlgorithmIdentifier
		Key    []byte
	}
	if rest, err := asn1.Unmarshal(b, &encrypted); err == nil && len(rest) == 0 {
		scheme := encrypted.Scheme.Algorithm.String()
		return strings.HasPrefix(scheme, "1.2.840.113549.1.5.") || strings.HasPrefix(scheme, "1.2.840.113549.1.12.1.") // of PKCS #5 and #12
	}
	var key struct {
		Version int
		First   asn1.RawValue
	}
	if rest, err := asn1.Unmarshal(b, &key); err != nil || len(rest) > 0 || key.Version < 0 || key.Version > 3 || len(key.First.Bytes) == 0 {
		return false
	}
	switch first := key.First; first.Tag {
	case asn1.TagSequence: // an algorithm, or a type of content
		return first.Bytes[0] == asn1.TagOID
	case asn1.TagOctetString: // a scalar
		return key.Version == 1 && len(first.Bytes) >= 14
	case asn1.TagInteger: // a modulus
		return key.Version == 0 && len(first.Bytes) >= 64
	}
	return false
}

// isPGPKey knows a secret key of version 4, 5 or 6 by its outline and the packet after it (RFC 9580).
func isPGPKey(b []byte) bool {
	if len(b) < 3 || bytes.IndexByte(pgpSecretTags, b[0]) < 0 {
		return false
	}
	start, length := 2, int(b[1])
	if b[0] == 0x95 {
		start, length = 3, int(binary.BigEndian.Uint16(b[1:]))
	} else if b[0] == 0xc5 && length >= 192 {
		start, length = 3, (length-192)<<8+int(b[2])+192
	}
	if length < 32 || start+length >= len(b) {
		return false
	}
	key, next := b[start:], b[start+length]
	if key[0] < 4 || key[0] > 6 || bytes.IndexByte(pgpNextTags, next) < 0 {
		return false
	}
	algorithm, public := key[5], key[6:]
	if key[0] > 4 { // Those count the public key's bytes.
		if count := binary.BigEndian.Uint32(public); count < 32 || count > uint32(length) {
			return false
		}
		public = public[4:]
	}
	switch bits := int(binary.BigEndian.Uint16(public)); algorithm {
	case 1: // RSA has a count of bits, a modulus and an exponent.
		return hasPrefix(public[min(2+(bits+7)/8, len(public)):], "\x00\x11\x01\x00\x01") || bits%1024 == 0 && bits > 0 && bits <= 4096
	case 17: // DSA
		return bits%64 == 0 && bits >= 1024 && bits <= 3072 && public[2] >= 0x80
	case 19, 22: // ECDSA and EdDSA begin with a curve's OID.
		return public[0] >= 3 && public[0] <= 10 && (public[1] == 0x2a || public[1] == 0x2b)
	case 27, 28: // Ed25519 and Ed448 have no outline but that count.
		return key[0] > 4
	}
	return false
}
