package secrets

import (
	"bytes"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"slices"
)

const derSequence = 0x30

// pgpSecretTags begin a secret key's packet: in the old form with a length of one byte or two, and in the new.
var pgpSecretTags = []byte{0x94, 0x95, 0xc5}

// binaryKind must let compressed and encrypted files pass, so none of its tests is met by random bytes once in 2^40 files.
func binaryKind(name fileName, b []byte) string {
	begins := func(magic string) bool { return bytes.HasPrefix(b, []byte(magic)) }
	switch {
	case isDERKey(b), isPGPKey(b), begins("(11:private-key"), begins("(21:protected-private-key"), begins("== ed25519v1-secret"): // gpg-agent, Tor
		return privateKey
	case begins("SQLite format 3\x00") && len(b) >= 72 && string(b[68:72]) == "\xf9\xbe\xb4\xd9": // Bitcoin's application ID
		return keystore
	case slices.Contains([]int{32, 36, 64, 68}, len(b)) && name.saysKey() && !isText(b): // bare, or in libp2p's envelope
		return nodeKey
	}
	return ""
}

// isDERKey knows PKCS #1, #8 and #12 and SEC 1 by their outline, as crypto/x509 refuses the curves that chains use.
func isDERKey(b []byte) bool {
	if len(b) == 0 || b[0] != derSequence {
		return false
	}
	var encrypted struct {
		Scheme pkix.AlgorithmIdentifier
		Key    []byte
	}
	if rest, err := asn1.Unmarshal(b, &encrypted); err == nil && len(rest) == 0 {
		return encrypted.Scheme.Algorithm.String() == "1.2.840.113549.1.5.13" // PBES2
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
		return key.Version == 1 && len(first.Bytes) >= 28
	case asn1.TagInteger: // a modulus
		return key.Version == 0 && len(first.Bytes) >= 128
	}
	return false
}

// isPGPKey knows a secret key of version 4 that is followed by its user's ID or a signature (RFC 9580).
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
	if key[0] != 4 || bytes.IndexByte([]byte{0xb4, 0xcd, 0x88, 0x89, 0xc2}, next) < 0 {
		return false
	}
	switch algorithm, public := key[5], key[6:]; algorithm {
	case 1, 17: // RSA and DSA begin with a count of bits.
		return slices.Contains([]uint16{1024, 2048, 3072, 4096, 8192}, binary.BigEndian.Uint16(public))
	case 19, 22: // ECDSA and EdDSA begin with a curve's OID.
		return public[0] >= 3 && public[0] <= 10 && (public[1] == 0x2a || public[1] == 0x2b)
	}
	return false
}
