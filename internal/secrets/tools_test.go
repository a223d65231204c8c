package secrets

import (
	"crypto/rand"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/skip"
)

// These tests make new keys at every run, as their tools do. A key that is made up has only the bytes that its author thought of.

func randomBytes(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// wantVerdict searches a file by itself and in a tar.
func wantVerdict(t *testing.T, f file, secret bool) {
	t.Helper()
	member := file{"./" + f.name + strings.Repeat("a", 1-min(len(f.name), 1)), f.data}
	if alone, within := search(f), search(file{data: tarOf(0, member)}); isFound(alone) != secret || isFound(within) != secret {
		t.Errorf("%q, %.100q: alone %v, and in a tar %v", f.name, f.data, alone, within)
	}
}

// Each script writes private keys to secret/, and what may be published to public/.
var toolScripts = map[string]string{
	"openssl": `
		for kind in ed25519 ed448 x25519 "rsa -pkeyopt rsa_keygen_bits:512" "rsa -pkeyopt rsa_keygen_bits:2048" \
			"ec -pkeyopt ec_paramgen_curve:secp256k1" "ec -pkeyopt ec_paramgen_curve:P-384"; do
			k=secret/$((n += 1))
			openssl genpkey -algorithm $kind -out $k
			openssl pkey -in $k -outform DER -out $k-der
			openssl pkey -in $k -text -out $k-text
			openssl pkey -in $k -aes256 -passout pass:x -out $k-locked
			for scheme in -nocrypt "-v2 aes256" "-v1 PBE-SHA1-3DES"; do
				openssl pkcs8 -topk8 -in $k $scheme -passout pass:x -outform DER -out "$k$scheme"
			done
			openssl pkcs12 -export -nocerts -inkey $k -passout pass:x -out $k-p12
			openssl pkcs12 -in $k-p12 -passin pass:x -nodes -out $k-bag
			openssl pkey -in $k -pubout -out public/$n
			openssl pkey -in $k -pubout -outform DER -out public/$n-der
		done
		openssl req -x509 -key secret/1 -subj /CN=a -outform DER -out public/certificate
		for form in PEM DER; do openssl ecparam -name secp256k1 -genkey -outform $form -out secret/curve-$form; done
		openssl ecparam -name secp256k1 -genkey -text -out secret/curve-text
		openssl rand -hex 32 >secret/jwt`,
	"ssh-keygen": `
		for kind in ed25519 ecdsa "rsa -b 1024" "ecdsa -m PEM" "ecdsa -m PKCS8"; do for pass in "" made-up; do
			ssh-keygen -q -a 1 -t $kind -N "$pass" -f secret/$((n += 1))
			mv secret/$n.pub public/
		done; done`,
	"gpg": `
		export GNUPGHOME=$PWD
		trap 'gpgconf --kill gpg-agent' EXIT
		gpg() { command gpg -q --batch --pinentry-mode loopback --passphrase "" "$@"; }
		for kind in ed25519 rsa1024 rsa1536 rsa2048 dsa1024 secp256k1 brainpoolP256r1 nistp384; do
			gpg --quick-generate-key $kind@example.org $kind sign
			for options in -q --armor --export-options=backup --export-options=export-minimal; do
				gpg $options --export-secret-keys "<$kind@example.org>" >secret/$kind$options
				gpg $options --export "<$kind@example.org>" >public/$kind$options
			done
		done
		for key in private-keys-v1.d/*; do cp $key secret/agent-$((n += 1)); done`,
}

func TestKeysFromTheirToolsAreKnownWithNoName(t *testing.T) {
	for tool, script := range toolScripts {
		t.Run(tool, func(t *testing.T) {
			t.Parallel()
			if _, err := exec.LookPath(tool); err != nil {
				skip.Because(t, tool+" is not installed")
			}
			dir := must(os.MkdirTemp("", "")) // The path of gpg-agent's socket must be short.
			defer os.RemoveAll(dir)
			cmd := exec.Command("bash", "-ec", "mkdir secret public; n=0"+script)
			cmd.Dir = dir
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			for _, folder := range []string{"secret", "public"} {
				for _, path := range must(filepath.Glob(filepath.Join(dir, folder, "*"))) {
					t.Run(folder+"/"+filepath.Base(path), func(t *testing.T) {
						wantVerdict(t, file{data: string(must(os.ReadFile(path)))}, folder == "secret")
					})
				}
			}
		})
	}
}

func TestEveryRandomKeyIsKnownByItsName(t *testing.T) {
	for range 1000 {
		key := randomBytes(32)
		for _, name := range []string{"network/secret_ed25519", "beacon/network/key", "staking/signer.key", "publisher.key", "keystore/./a"} {
			wantVerdict(t, file{name, string(key)}, true)
		}
		wantVerdict(t, file{"identity.key", "\x08\x02\x12\x20" + string(key)}, true) // libp2p's
		wantVerdict(t, file{"secret", string(randomBytes(64))}, true)
	}
}

func TestHexDigitsPassOnlyIfTheirNameSaysThatTheyArePublic(t *testing.T) {
	for secret, names := range map[bool]string{
		true: "publisher_private_key publisher.key public-node.nodekey jwt-public-rpc.hex checkpoint-signer.hex republic.hex public-rpc.hex " +
			"hash.key pubkey-and-privkey",
		false: "nodekey.pub pubkey public_key.hex node-key-pub.txt a.tar.b3sum a.sha a.sha256sum private-testnet.checksum.txt keys.tar.sha256 " +
			"genesis_validators_root.txt checkpoint_mainnet.hex SHA256SUMS",
	} {
		for name := range strings.FieldsSeq(names) {
			wantVerdict(t, file{name, hex.EncodeToString(randomBytes(32)) + "\n"}, secret)
		}
	}
}

func TestCredentialsAreKnownInEachSyntax(t *testing.T) {
	for range 100 {
		s3, seed := base64.StdEncoding.EncodeToString(randomBytes(30)), "S"+base32.StdEncoding.EncodeToString(randomBytes(35))[:55]
		for _, f := range []struct{ name, format, value string }{
			{".s3cfg", "[default]\nsecret_key = %s\n", s3},
			{"rclone.conf", "[h]\ntype = s3\nsecret_access_key = %s\n", s3},
			{"compose.yml", "services:\n  a:\n    environment:\n      AWS_SECRET_ACCESS_KEY: %q\n", s3},
			{"", "#!/bin/sh\naws configure set aws_secret_access_key %s\n", s3},
			{"", "#!/bin/sh\ns3cmd --secret_key=%s ls\n", s3},
			{"a.sh", "rclone --s3-secret-access-key '%s' ls h:\n", s3},
			{"a.toml", "\"secretAccessKey\" = %q\n", s3},
			{"", `{"Version":1,"SecretAccessKey":%q}`, s3},
			{"stellar.env", "NODE_SEED=%s\n", seed},
			{"compose.yml", "environment:\n  NODE_SEED: '%s'\n", seed},
			{"", "~~~\n%s\n~~~\n", seed},
			{"", "~~~\n%s~~~\n", armoured("PRIVATE KEY")},
		} {
			wantVerdict(t, file{f.name, fmt.Sprintf(f.format, f.value)}, true)
		}
	}
}

func TestAKeyringIsKnownWithoutItsFolder(t *testing.T) {
	header := `{"alg":"PBES2-HS256+A128KW","created":"2027-01-10 12:00:00 +0000 UTC","enc":"A256GCM","p2c":8192,"p2s":"made-up"}`
	data := base64.RawURLEncoding.EncodeToString([]byte(header)) + "." + base64.RawURLEncoding.EncodeToString(randomBytes(300))
	wantVerdict(t, file{"validator.info", data}, true)
	wantVerdict(t, file{"", data}, true)
	wantVerdict(t, file{"keyring-test/./validator.info", "a"}, true)
	wantVerdict(t, file{"keyring-test/ab.address", data}, false)
}

func TestATarIsKnownWhateverFollowsItsMagic(t *testing.T) {
	for _, magic := range []string{"ustar\x00\x00\x00", "ustar 0\x00"} {
		b := []byte(tarOf(0, file{"nodekey", hex64}))
		copy(b[257:], magic)
		if err := search(file{data: withChecksum(string(b))}); !isFound(err) {
			t.Errorf("%q: %v", magic, err)
		}
	}
}
