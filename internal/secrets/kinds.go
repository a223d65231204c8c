package secrets

import (
	"bytes"
	"cmp"
	"path"
	"regexp"
	"slices"
	"strings"
)

// The kinds of secret, as an error names them.
const (
	holdfastKey = "a Holdfast key"
	invitation  = "a private invitation"
	privateKey  = "a private key"
	nodeKey     = "a node's or validator's key"
	keystore    = "a keystore or wallet"
	credentials = "a file of credentials"
	hexSecret   = "a node's key or a JWT secret (if it is a digest, give it a name such as FILE.sha256)"
)

// kindOf returns the kind of secret that a file is, or "". start is all of the file, or as much as [needsWindow] asks for.
func kindOf(filePath string, start []byte) string {
	name := nameOf(filePath)
	return cmp.Or(name.kind(), binaryKind(name, start), textKind(name, start))
}

// needsWindow reports whether a file's first block leaves its kind open.
func needsWindow(block []byte) bool {
	return hasBOM(block) || isText(block) || block[0] == derSequence || bytes.IndexByte(pgpSecretTags, block[0]) >= 0
}

// fileName is the end of a path, in lower case.
type fileName struct{ folder, base string }

func nameOf(filePath string) fileName {
	folder, base := path.Split(path.Clean(filePath))
	return fileName{strings.ToLower(path.Base(folder)), strings.ToLower(base)}
}

// kind knows the files that a program keeps a secret in, and whose bytes do not show that.
func (n fileName) kind() string {
	switch extension := path.Ext(n.base); {
	case n.base == "wallet.dat", n.base == "secret_keys", n.base == "sui.keystore", n.base == "hsm_secret", // Bitcoin, Tezos, Sui, Lightning
		strings.HasPrefix(n.folder, "keyring-") && extension == ".info": // Cosmos
		return keystore
	case extension == ".macaroon":
		return credentials
	}
	return ""
}

func (n fileName) has(words ...string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(n.base, word) })
}

var (
	// publicKey matches the words by which a name says that a key is public. A "pub" elsewhere may be a publisher's, or a public node's.
	publicKey = regexp.MustCompile(`(^|[^a-z])pub(lic)?[-_. ]?key|pubkey|publickey|key[-_.]pub(lic)?($|\.)`)
	// digestEnding matches a digest's extension, before any that says that it is text.
	digestEnding = regexp.MustCompile(`\.((sha\d*|sha3-256|b3|blake3|check)(sum)?|sum|digest|hash)(\.txt|\.hex)?$`)
)

// saysKey is for bytes that could be a key or anything else.
func (n fileName) saysKey() bool {
	rest := fileName{base: publicKey.ReplaceAllString(n.base, " ")}
	return rest.has("key", "secret", "priv", "jwt", "seed", "mnemonic", "signer") && path.Ext(n.base) != ".pub" && !digestEnding.MatchString(n.base) || n.folder == "keystore"
}

// saysPublic is for 64 hex digits. It counts only if the name does not say key.
func (n fileName) saysPublic() bool {
	return digestEnding.MatchString(n.base) || n.has("sha256", "checksum", "checkpoint", "digest", "hash", "_root", "-root") || path.Ext(n.base) == ".pub" || publicKey.MatchString(n.base)
}

// MoreTelling returns the one by which to judge a file that has two paths, as through a link. It prefers the first.
func MoreTelling(first, second string) string {
	rank := func(filePath string) int {
		n := nameOf(filePath)
		return slices.Index([]bool{n.kind() != "", n.saysKey(), n.saysOwnText(), true}, true)
	}
	if rank(second) < rank(first) {
		return second
	}
	return first
}

// saysOwnText reports whether the file is of a kind that people write, and that no chain keeps its history in.
func (n fileName) saysOwnText() bool {
	return slices.Contains([]string{".sh", ".ps1", ".bat", ".service", ".env", ".toml", ".conf", ".cfg", ".s3cfg", ".ini", ".pem", ".key", ".md", ".eml"}, path.Ext(n.base)) ||
		n.has("invit", "readme", "note.txt", "notes.txt", "mail.txt", "docker", "compose.y", "sh_history", "identity.yaml", "private-keys.yaml") // The last two are Aptos's.
}
