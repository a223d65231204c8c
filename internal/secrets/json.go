package secrets

import (
	"bytes"
	"iter"
)

// maxObject is how many of a JSON file's first bytes are judged. The fields that mark a key file come early, and many chains keep blocks in JSON.
const maxObject = 8 << 10

// objectKind goes by the fields at the top of a JSON object, which its format chose. A stranger's data lies deeper, or in strings.
func objectKind(text []byte) string {
	var isJWK, hasExponent, isSigningKey, hasCBOR, hasEncoded, hasEncoding bool
	for f := range fieldsOf(text[:min(len(text), maxObject)]) {
		if !hasPrefix(f.value, `"`, "{", "[") || hasPrefix(f.value, `""`) {
			continue
		}
		if f.parent != nil {
			switch parent, key := string(f.parent), string(f.key); {
			case (parent == "crypto" || parent == "Crypto") && (key == "cipher" || key == "ciphertext" || key == "kdf"): // geth, EIP-2335, EIP-2386
				return keystore
			case parent == "Identity" && key == "PrivKey", parent == "Key" && key == "priv_key": // Kubo; CometBFT with its state
				return nodeKey
			}
			continue
		}
		switch string(f.key) {
		case "priv_key": // Tendermint and CometBFT
			return nodeKey
		case "private_key", "privateKey", "PrivateKey", "privKey", "secret_key", "secretKey", "SecretAccessKey": // NEAR, Tezos, Filecoin, holdfast-s3, aws-cli
			return privateKey
		case "mnemonic":
			return keystore
		case "kty":
			isJWK = true
		case "d":
			hasExponent = true
		case "type": // Cardano
			kind, _ := cutString(f.value[1:])
			isSigningKey = bytes.Contains(kind, []byte("SigningKey"))
		case "cborHex":
			hasCBOR = true
		case "encoded": // Polkadot
			hasEncoded = true
		case "encoding":
			hasEncoding = hasPrefix(f.value, "{")
		}
	}
	switch {
	case isJWK && hasExponent, isSigningKey && hasCBOR:
		return privateKey
	case hasEncoded && hasEncoding:
		return keystore
	}
	return ""
}

// field is one of an object, or of an object that is the value of its field parent.
type field struct {
	parent, key []byte
	value       []byte // and all that follows it
}

// fieldsOf yields the fields of the top two levels. Unlike encoding/json, it takes a text that is cut short, and allocates nothing.
func fieldsOf(text []byte) iter.Seq[field] {
	return func(yield func(field) bool) {
		var parent, latest []byte
		for depth := 0; len(text) > 0; {
			c := text[0]
			switch text = text[1:]; c {
			case '"':
				latest, text = cutString(text)
			case '{', '[':
				depth++
			case '}', ']':
				if depth--; depth == 0 {
					return
				}
			case ':':
				if depth > 2 {
					continue
				}
				f := field{parent, latest, bytes.TrimLeft(text, " \t\r\n")}
				if depth == 1 {
					parent, f.parent = latest, nil
				}
				if !yield(f) {
					return
				}
			}
		}
	}
}

// cutString splits a text at the quote that ends the string in which it begins.
func cutString(text []byte) (content, rest []byte) {
	for at := 0; ; at++ {
		next := bytes.IndexByte(text[at:], '"')
		if next < 0 {
			return text, nil
		}
		at += next
		backslashes := 0
		for backslashes < at && text[at-1-backslashes] == '\\' {
			backslashes++
		}
		if backslashes%2 == 0 {
			return text[:at], text[at+1:]
		}
	}
}
