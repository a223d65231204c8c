package secrets

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type file struct{ name, data string }

func search(f file) error {
	s := NewSearch(f.name)
	if err := s.WriteFrom(strings.NewReader(f.data), int64(len(f.data))); err != nil {
		return err
	}
	return s.End()
}

func isFound(err error) bool { _, ok := errors.AsType[*Found](err); return ok }

func armoured(kind string) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: bytes.Repeat([]byte("made up "), 20)}))
}

var hex64 = strings.Repeat("0123abcd", 8)

// ownFiles returns what Holdfast writes, by what each is.
func ownFiles(t testing.TB) (private, public map[string]string) {
	saved := func(save func(path string) error) string {
		path := filepath.Join(t.TempDir(), "file")
		if err := save(path); err != nil {
			t.Fatal(err)
		}
		return string(must(os.ReadFile(path)))
	}
	network := rpctest.NewNetwork()
	guest := config.Invitation{Network: network.Admin.Network(), Set: network.Set(1, must(erasure.NewCode(erasure.ReedSolomon, 2, 4)), settings.DefaultDeadline)}
	invited := saved(func(path string) error {
		return guest.SavePrivate(path, must(identity.NewInvitation(network.Admin, "friends")))
	})
	word, keeper := strings.Split(invited, "\n")[1], network.Keeper()
	_, recovery := identity.NewNetworkKeys()
	return map[string]string{
			"invitation": invited, "its word": word, "wrapped": word[:70] + "\n" + word[70:] + "\n",
			"command": "holdfast host --join " + word + " --dir host", "script": "#!/bin/sh\ncd /srv\nexec holdfast host --join " + word + "\n",
			"unit":     "[Service]\nExecStart=holdfast host --join " + word + "\n",
			"operator": saved(config.Client{Self: network.Operator(), Invitation: guest}.Save),
			"network":  string(network.Admin.EncodePEM()), "recovery": string(recovery), "etcd": string(keeper.KeyPEM()) + string(keeper.CertPEM()),
		}, map[string]string{
			"guest": guest.Encode(), "reader": saved(config.Client{Invitation: guest}.Save), "certificate": string(keeper.CertPEM()),
			"guest's command": "holdfast host --join " + guest.Encode(),
		}
}

// textKeys are made up, and known with no name.
func textKeys(t testing.TB) map[string]string {
	keys, _ := ownFiles(t)
	for what, text := range map[string]string{
		"PKCS 8": armoured("PRIVATE KEY"), "RSA": armoured("RSA PRIVATE KEY"), "encrypted": armoured("ENCRYPTED PRIVATE KEY"),
		"OpenSSH": armoured("OPENSSH PRIVATE KEY"), "PGP": armoured("PGP PRIVATE KEY BLOCK"),
		"after parameters": armoured("EC PARAMETERS") + armoured("EC PRIVATE KEY"),
		"after a chain":    strings.Repeat(armoured("CERTIFICATE"), 30) + armoured("PRIVATE KEY"),
		"from PKCS 12":     "Bag Attributes\n    localKeyID: 01\n" + armoured("PRIVATE KEY"),
		"printed":          "ED25519 Private-Key:\npriv:\n    01:23:ab:cd\n",
		"PuTTY":            "PuTTY-User-Key-File-3: ssh-ed25519\nEncryption: none\n",
		"age":              "# created: 2027\nAGE-SECRET-KEY-1MADEUP\n",
		"gpg-agent":        "Created: 20270101T000000\nKey: (private-key (ecc (curve Ed25519)\n",
		"validator":        `{"address":"AB","pub_key":{"type":"tendermint/PubKeyEd25519","value":"x"},` + "\n" + `"priv_key":{"type":"tendermint/PrivKeyEd25519","value":"y"}}`,
		"nodekey":          hex64, "JWT secret": "0x" + hex64 + "\n", "Substrate": `"0x` + hex64 + `"`,
		"geth keystore": `{"address":"ab","crypto":{"cipher":"aes-128-ctr","ciphertext":"ab"},"version":3}`,
		"EIP-2335":      `{"crypto": {"checksum":{"message":"ab"}, "cipher": {"message":"` + strings.Repeat("ab", Window) + `"}}, "version": 4}`,
		"Solana":        "[" + strings.Repeat("201,", 63) + "7]",
		"Cardano":       `{"type": "KesSigningKey_ed25519_kes_2^6", "description": "", "cborHex": "5820"}`,
		"NEAR":          `{"account_id":"a\"\\","public_key":"ed25519:a","secret_key":"ed25519:b"}`,
		"Kubo":          `{"API":{"a":[{"b":1}]},"Identity":{"PeerID":"a","PrivKey":"b"}}`,
		"JWK":           `{"kty":"OKP","x":"a","d":"b"}`,
		"Polkadot":      `{"encoded":"a","encoding":{"content":["pkcs8"]}}`,
		"Stellar":       "HTTP_PORT=11626\nNODE_SEED=\"S" + strings.Repeat("A", 55) + " self\"\n",
		"S3":            "AWS_ACCESS_KEY_ID=HF01\nAWS_SECRET_ACCESS_KEY=" + hex64[:40] + "\n",
		"BIP 32":        "xprv" + strings.Repeat("9", 107),
	} {
		keys[what] = text
	}
	return keys
}

func TestKeysAreKnownHoweverTheyWereSaved(t *testing.T) {
	utf16 := func(order unicode.Endianness) func(string) string {
		return func(s string) string { return must(unicode.UTF16(order, unicode.UseBOM).NewEncoder().String(s)) }
	}
	for what, key := range textKeys(t) {
		for how, save := range map[string]func(string) string{
			"as it is":  func(s string) string { return s },
			"BOM":       func(s string) string { return "\xef\xbb\xbf" + s },
			"CRLF":      func(s string) string { return strings.ReplaceAll(s+"\n", "\n", "\r\n") },
			"CR":        func(s string) string { return strings.ReplaceAll(s+"\n", "\n", "\r") },
			"fenced":    func(s string) string { return "```text\n" + s + "\n```\n" },
			"UTF-16 LE": utf16(unicode.LittleEndian), "UTF-16 BE": utf16(unicode.BigEndian),
			"comments": func(s string) string { return "\n" + strings.Repeat("# caf\xe9\n", 200) + "// old\n/* a\nb */\n  " + s },
		} {
			f := file{data: save(key)}
			if !isFound(search(f)) || !isFound(search(file{data: tarOf(0, file{"a", "a"}, file{"b", f.data})})) {
				t.Errorf("%s, %s: not found", what, how)
			}
		}
	}
}

func binaryKeys() []file {
	ec, raw := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), "\x01"+hex64[:31]
	return []file{
		{"", string(must(x509.MarshalPKCS8PrivateKey(ec)))}, {"", string(must(x509.MarshalECPrivateKey(ec)))},
		{"", string(x509.MarshalPKCS1PrivateKey(must(rsa.GenerateKey(rand.Reader, 2048))))},
		{"", "\x30\x11\x30\x0b\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x05\x0d\x04\x02ab"}, // encrypted PKCS #8
		{"", "\x94\x58\x04time\x16\x09\x2b" + hex64 + hex64[:16] + "\xb4\x01a"},
		{"", "SQLite format 3\x00" + hex64[:52] + "\xf9\xbe\xb4\xd9" + strings.Repeat("\x00", 9000)},
		{"beacon/network/key", raw}, {"network/secret_ed25519", raw}, {"staking/signer.key", raw},
		{"wallets/Wallet.dat", "\x00" + strings.Repeat("a", 2*Window)}, {"keyring-test/a.info", "a"}, {"admin.macaroon", "\x02"},
		{"keystore/6261", `"` + strings.Repeat("abandon ", 11) + `about"`}, {"notes.md", "Join with this:\n" + armoured("PRIVATE KEY")},
	}
}

func TestBinaryKeysAndThoseThatOnlyANameShowsAreKnown(t *testing.T) {
	for i, f := range binaryKeys() {
		if !isFound(search(f)) || !isFound(search(file{data: tarOf(0, file{"./" + f.name + strings.Repeat("a", 1-min(len(f.name), 1)), f.data})})) {
			t.Errorf("%d, %q: not found", i, f.name)
		}
	}
}

func TestWhatIsPublicPasses(t *testing.T) {
	files := []file{
		{"empty", ""}, {"wallet.dat", ""}, {"", armoured("PUBLIC KEY")}, {"", armoured("PGP PUBLIC KEY BLOCK")}, {"", armoured("PGP MESSAGE")},
		{"snapshot.tar.sha256", hex64}, {"keys.tar.sha256", hex64}, {"last-block-hash", hex64}, {"SUMS", hex64 + "  a.tar\n"}, {"", hex64 + hex64}, {"root", "\x01" + hex64[:31]},
		{"priv_validator_state.json", `{"height":"7","round":0,"step":3}`},
		{"genesis.json", `{"validators":[{"pub_key":{"type":"tendermint/PubKeyEd25519"}}]}`},
		{"keys/" + hex64, `{"created":"2027","kdf":"scrypt","salt":"a","data":"b"}`}, // of restic
		{"a.vkey", `{"type":"PaymentVerificationKeyShelley_ed25519","cborHex":"5820"}`},
		{"a.env", "PRIVATE_KEY=\nAWS_SECRET_ACCESS_KEY=change-me\n"}, {"", `{"private_key":"","mnemonic":null}`},
	}
	_, public := ownFiles(t)
	for _, text := range public {
		files = append(files, file{"", text})
	}
	for _, f := range files {
		if err := search(f); err != nil {
			t.Errorf("%q, %.60q: %v", f.name, f.data, err)
		}
	}
}

// blocksWith returns a block in each of some formats, in which a stranger has chosen some bytes.
func blocksWith(payload string) []file {
	quoted, hash := string(must(json.Marshal(payload))), "\x8c\x12\xf0\x9e\x03\xb7\xc4\xe1"
	blocks := []file{
		{"blk00001.dat", "\xf9\xbe\xb4\xd9\x1d\x01\x00\x00" + payload},
		{"", "\x00\x00\x00\x20" + hash + payload},
		{"1.rlp", "\xf9\x02\x1a\xa0" + hash + payload},
		{"1.era1", "e2\x00\x00\x00\x00\x00\x00\x03\x00" + payload},
		{"1.json", `{"height":7,"memo":` + quoted + `}`},
		{"1.jsonl", `{"height":7}` + "\n" + quoted},
		{"1.csv", "height,memo\n7,\"\n" + payload + "\n\"\n"},
		{"1.yaml", "height: 7\nmemo: |\n" + payload},
		{"1.txt", "height=7\n" + payload},
		{"1.txt", "Created: yesterday\n" + payload},
		{"", fmt.Sprintf("f9021a%x%x", hash+hash+hash+hash, payload)},
	}
	if json.Valid([]byte(payload)) { // as a contract's message is
		blocks = append(blocks, file{"1.json", `{"height":7,"msg":` + payload + `}`}, file{"1.json", `{"txs":[` + payload + `]}`}, file{"1.json", `[{"msg":` + payload + `}]`})
	}
	return blocks
}

func wantBlocksPass(t *testing.T, payload string) {
	for _, block := range blocksWith(payload) {
		if err := errors.Join(search(block), search(file{data: tarOf(0, file{"blocks/" + block.name + strings.Repeat("1", 1-min(len(block.name), 1)), block.data})})); err != nil {
			t.Errorf("%q, %.90q: %v", block.name, block.data, err)
		}
	}
}

func FuzzNothingInABlockHasItRefused(f *testing.F) {
	for _, key := range textKeys(f) {
		f.Add(key)
	}
	for _, key := range binaryKeys() {
		f.Add(key.data)
	}
	f.Add(tarOf(0, file{"nodekey", hex64}))
	f.Fuzz(wantBlocksPass)
}

func TestABlockThatMimicsATarPasses(t *testing.T) {
	archive := tarOf(0, file{strings.Repeat("n", 90), hex64})
	for _, block := range blocksWith("") {
		// The stranger fills in the rest of a header, with a checksum that is right for the chain's own first bytes.
		mimic := withChecksum(block.data + archive[len(block.data):])
		// Within a tar it can also line a whole header up with the tar's blocks.
		aligned := block.data + strings.Repeat("\x00", blockSize-len(block.data)) + archive
		files := []file{{"", aligned}, {"", tarOf(0, file{"1", aligned})}, {"", tarOf(0, file{"1", mimic})}}
		if !isText([]byte(block.data)) { // A format that is text has no way to write the zeros of a header.
			files = append(files, file{"", mimic})
		}
		for _, f := range files {
			if err := search(f); err != nil {
				t.Errorf("%q: %v", block.data, err)
			}
		}
	}
}

func TestRandomBytesPass(t *testing.T) {
	random, data := mathrand.NewChaCha8([32]byte{}), make([]byte, 2000)
	for i := range 100_000 {
		random.Read(data)
		data[0] = []byte{derSequence, 0x94, 0x95, 0xc5, '{', '#', data[0]}[i%7]
		if err := search(file{data: string(data[:1+i%len(data)])}); err != nil {
			t.Fatalf("%x: %v", data, err)
		}
	}
}
