package secrets

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"regexp"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

func hasBOM(b []byte) bool {
	return hasPrefix(b, "\xef\xbb\xbf", "\xff\xfe", "\xfe\xff")
}

func hasPrefix(b []byte, prefixes ...string) bool {
	return slices.ContainsFunc(prefixes, func(prefix string) bool { return len(b) >= len(prefix) && string(b[:len(prefix)]) == prefix })
}

// isText allows any byte over 127, as a comment may be in any encoding.
func isText(b []byte) bool {
	for _, c := range b {
		if c < ' ' && (c < '\t' || c > '\r') {
			return false
		}
	}
	return true
}

// textKind goes by the file's first statement, which is its first line that is neither blank nor a comment.
func textKind(name fileName, text []byte) string {
	if hasBOM(text) {
		text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), text) // What it cannot decode, it replaces.
	}
	text = bytes.TrimSuffix(bytes.TrimSuffix(text, []byte{0}), []byte{0x1a}) // as C and DOS end one
	text = bytes.TrimSpace(text)
	body := skipComments(text)
	comments := text[:len(text)-len(body)]
	if !isText(comments) || !isText(body[:min(len(body), blockSize)]) {
		return ""
	}
	statement, _ := cutLine(body[:min(len(body), blockSize)])
	switch statement = bytes.TrimSpace(statement); {
	case hasPrefix(text, "# This invitation is private"):
		return invitation
	case hasPrefix(statement, "{"):
		return objectKind(body)
	case hasPrefix(statement, keyOpenings...):
		return privateKey
	case hasPrefix(statement, keyringOpening) && !name.has(".address"): // Such a file has only a key's name.
		return keystore
	case bytes.Contains(comments, []byte("#!/")), hasPrefix(statement, ownOpenings...), name.saysOwnText(), beginsSettings(statement), beginsLetter(statement):
		return cmp.Or(wordKind(name, body), kindWithin(text))
	}
	return wordKind(name, body)
}

func cutLine(text []byte) (line, rest []byte) {
	if end := bytes.IndexAny(text, "\r\n"); end >= 0 {
		return text[:end], text[end:]
	}
	return text, nil
}

func skipComments(text []byte) []byte {
	for {
		switch text = bytes.TrimSpace(text); {
		case hasPrefix(text, "#", "//", ";", "-- ", "```", "~~~"): // The last two are Markdown's fences, as a paste may have.
			_, text = cutLine(text)
		case hasPrefix(text, "/*"):
			_, text, _ = bytes.Cut(text, []byte("*/"))
		default:
			return text
		}
	}
}

var (
	// keyOpenings begin the keys of PuTTY, ssh.com, age, Tor as Bitcoin keeps it, a private IPFS network, and Lotus as it exports them.
	keyOpenings = []string{
		"PuTTY-User-Key-File-", "---- BEGIN SSH2 ENCRYPTED PRIVATE KEY", "AGE-SECRET-KEY-1", "ED25519-V3:", "/key/swarm/psk/",
		"Private-Key:", "RSA Private-Key:", "ED25519 Private-Key:", "X25519 Private-Key:", "ED448 Private-Key:", "X448 Private-Key:", // as OpenSSL prints them
		hex.EncodeToString([]byte(`{"Type":"bls","PrivateKey"`)), hex.EncodeToString([]byte(`{"Type":"secp256k1","PrivateKey"`)),
		hex.EncodeToString([]byte(`{"Type":"delegated","PrivateKey"`)),
	}
	// keyringOpening begins each file of a Cosmos keyring, which a tar may have without its folder.
	keyringOpening = base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"PBES2-HS256+A128KW","created":"`))
	// ownOpenings begin files that have nothing of a stranger's, and so are searched within.
	ownOpenings = []string{
		"-----BEGIN ", "Bag Attributes", "Key Attributes", "subject=", "Certificate:", "EC-Parameters:", "ASN1 OID:", // PEM, as OpenSSL writes it
		"Key: (", // gpg-agent
		"holdfast1:", "holdfast ", "key = '''", `key = """`, "export ",
	}

	settingsOpening = regexp.MustCompile(`^(\[[A-Za-z][\w .-]*\]$|[A-Z][A-Z0-9]*_[A-Z0-9_]+ ?=|Created: \d{8}T\d{6}$)`)
)

// beginsSettings knows a section's heading, a variable of the environment, and the date with which gpg-agent begins a key.
func beginsSettings(statement []byte) bool {
	return len(statement) > 0 && statement[0] >= 'A' && statement[0] <= '[' && settingsOpening.Match(statement)
}

var (
	// mailOpening wants an address after From and To, which also begin a transaction.
	mailOpening = regexp.MustCompile(`^((From|To|Delivered-To|Return-Path):? ([\pL "'.,-]*<)?[\w.+-]+@|Subject: |MIME-Version: |Received: (from|by) |-+ ?(Forwarded|Original) [Mm]essage)`)
	// noteOpening wants nothing but words before the one that shows a person, since a stranger's memo may share a line with a height.
	noteOpening = regexp.MustCompile(`^([\pL'’]+,? )*(?i:hi|hello|hey|dear|thanks|please|here|you|your|my|our|we|invite|invitation|holdfast)([ ,.:!'’]|$)`)
)

// beginsLetter knows an email, and a note from one person to another.
func beginsLetter(statement []byte) bool {
	return mailOpening.Match(statement) || noteOpening.Match(statement)
}

// isSetTo is what lies between a setting and its value in INI, TOML, YAML, JSON or a command.
const isSetTo = `["']?[ \t]*[=: \t][ \t]*["']?`

var (
	armouredKey = regexp.MustCompile(`-----BEGIN [A-Z0-9 ]*(PRIVATE KEY|SECRET KEY)( BLOCK)?-----`)
	agentKey    = regexp.MustCompile(`Key: \((protected-)?private-key`)
	// A setting counts only with a value of the right form, so that a guide or a template passes.
	stellarSetting = regexp.MustCompile(`NODE_SEED` + isSetTo + `S[A-Z2-7]{55}`)
	// secretSettings are for lower case. Each has a fixed start, which makes a regexp a hundred times as fast.
	secretSettings = []*regexp.Regexp{
		regexp.MustCompile(`secret[_.-]?(access[_.-]?)?key` + isSetTo + `[\w/+]{40}`),
		regexp.MustCompile(`private[_-]?key` + isSetTo + `(0x)?[0-9a-f]{64}`),
		regexp.MustCompile(`jwt[_-]?secret` + isSetTo + `(0x)?[0-9a-f]{64}`),
	}
	// invitationWord matches an invitation within other text, such as a command, even if it has been wrapped.
	invitationWord = regexp.MustCompile(`holdfast1:([\w\s-]+)\.`)
)

// kindWithin searches all of a text that its owner wrote.
func kindWithin(text []byte) string {
	switch isKey := armouredKey.Match(text); {
	case isKey && bytes.Contains(text, []byte("-----BEGIN HOLDFAST NETWORK-----")):
		return holdfastKey
	case isKey, agentKey.Match(text):
		return privateKey
	case slices.ContainsFunc(invitationWord.FindAllSubmatch(text, -1), func(match [][]byte) bool { return isPrivateInvitation(match[1]) }):
		return invitation
	case stellarSetting.Match(text):
		return nodeKey
	}
	if lower := bytes.ToLower(text); slices.ContainsFunc(secretSettings, func(setting *regexp.Regexp) bool { return setting.Match(lower) }) {
		return credentials
	}
	return ""
}

// isPrivateInvitation asks only for the secret's field of docs/format.md, so an invitation of any version or network is known.
func isPrivateInvitation(word []byte) bool {
	var fields struct {
		Secret []byte `cbor:"4,keyasint"`
	}
	encoded, err := base64.RawURLEncoding.AppendDecode(nil, bytes.Join(bytes.Fields(word), nil))
	return err == nil && cbor.Unmarshal(encoded, &fields) == nil && len(fields.Secret) > 0
}

var (
	hex32      = regexp.MustCompile(`^(0x)?[0-9a-fA-F]{64}$`)
	longerHex  = regexp.MustCompile(`^(0x)?[0-9a-fA-F]{64,200}$`)
	encodedKey = regexp.MustCompile(`^([xyztuv]prv[1-9A-Za-z]{107}|S[A-Z2-7]{55})$`) // BIP 32, Stellar
	phrase     = regexp.MustCompile(`^([a-z]{3,8}\s+){11,24}[a-z]{3,8}$`)            // BIP 39
	byteArray  = regexp.MustCompile(`^\[(\s*\d{1,3}\s*,){63}\s*\d{1,3}\s*\]$`)       // Solana
)

// wordKind knows the files that are one value and no more.
func wordKind(name fileName, body []byte) string {
	const longest = 1024 // an array with a line for each byte
	if len(body) > longest {
		return ""
	}
	switch word := bytes.Trim(body, "\"`~\r\n"); {
	case hex32.Match(word) && (name.saysKey() || !name.saysPublic()):
		return hexSecret
	case byteArray.Match(word), name.saysKey() && longerHex.Match(word):
		return nodeKey
	case encodedKey.Match(word), name.saysKey() && phrase.Match(word):
		return keystore
	}
	return ""
}
