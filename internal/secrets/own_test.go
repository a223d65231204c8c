package secrets

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"encoding/pem"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"
)

// newOwn returns new secrets, and the forms in which a file may have them.
func newOwn() (*Own, map[string]string) {
	seed, s3 := randomBytes(32), hex.EncodeToString(randomBytes(20))
	armoured := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(ed25519.NewKeyFromSeed(seed)))})
	line := strings.Split(string(armoured), "\n")[1]
	return NewOwn([32]byte(seed), s3), map[string]string{
		"raw": string(seed), "hex": hex.EncodeToString(seed), "base64": base64.StdEncoding.EncodeToString(seed), "PEM": line, "S3": s3,
		"UTF-16 LE":        must(unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(line)),
		"UTF-16 BE":        must(unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM).NewEncoder().String(s3)),
		"config in base64": base64.StdEncoding.EncodeToString(armoured), "S3 in base64": base64.StdEncoding.EncodeToString([]byte("a=" + s3 + "\n")),
	}
}

func TestOwnSecretsAreFoundAnywhereAndAStreamStopsBeforeThem(t *testing.T) {
	for offset := range 2 * stride {
		own, forms := newOwn()
		for what, form := range forms {
			before := strings.Repeat("\x01", []int{0, 2 * blockSize, readSize - 2*stride}[offset%3]+offset)
			data := before + form + strings.Repeat("\x01", offset%2*100)
			if err := NewSearch("").With(own).WriteFrom(strings.NewReader(data), int64(len(data))); !isFound(err) || strings.Contains(err.Error(), form[:8]) {
				t.Errorf("%s at %d: %v", what, len(before), err)
			}
			for _, step := range []int{1 + len(before)/2000, len(before) + 1, len(before) + len(form) - 1, 1 << 20} {
				got, err := io.ReadAll(NewSearch("").With(own).Reader(inSteps{strings.NewReader(data), step}))
				// A form may begin with a wrapper, such as that of PKCS #8.
				if !isFound(err) || len(got) > len(before)+len(form)-shortestForm || own.kindIn([]byte(data[len(got):])) == "" {
					t.Errorf("%s at %d in steps of %d: %d bytes, and %v", what, len(before), step, len(got), err)
				}
			}
		}
	}
}

func TestOthersSecretsAndPartsOfOurOwnKeepNoBlockOut(t *testing.T) {
	own, forms := newOwn()
	_, others := newOwn()
	payload := string([]byte{forms["raw"][0] + 1}) + forms["raw"][1:] + " " + forms["S3"][:39] + " " + forms["S3"][1:]
	for _, form := range others {
		payload += form
	}
	for _, block := range blocksWith(payload) {
		data := tarOf(0, file{"a" + block.name, block.data}, file{"text", strings.Repeat("text\n", 500)})
		if err := iotest.TestReader(NewSearch("").With(own).Reader(strings.NewReader(data)), []byte(data)); err != nil {
			t.Errorf("%q: %v", block.name, err)
		}
	}
}

func BenchmarkOwn(b *testing.B) {
	own, _ := newOwn()
	data, buffer := randomBytes(64<<20), make([]byte, 512<<10)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		must(io.CopyBuffer(struct{ io.Writer }{io.Discard}, NewSearch("").With(own).Reader(bytes.NewReader(data)), buffer))
	}
}
