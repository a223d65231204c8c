package secrets_test

import (
	"archive/tar"
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/secrets"
)

type scannedMember struct{ name, data string }

// afterNoise returns some random bytes and then a tar, and where the last member's data begins.
func afterNoise(t testing.TB, noise int, format tar.Format, members ...scannedMember) (file []byte, last int) {
	file = make([]byte, noise)
	rand.NewChaCha8([32]byte{}).Read(file)
	b := bytes.NewBuffer(file)
	w := tar.NewWriter(b)
	for _, m := range members {
		if err := w.WriteHeader(&tar.Header{Name: m.name, Size: int64(len(m.data)), Format: format}); err != nil {
			t.Fatal(err)
		}
		last = b.Len()
		w.Write([]byte(m.data))
	}
	w.Close()
	return append(b.Bytes(), make([]byte, 8000)...), last
}

// withheld returns for each byte of a file whether a scan of its pieces keeps it back.
func withheld(t *testing.T, file []byte, pieceSize int) []bool {
	var scan secrets.Scan
	kept := make([]bool, len(file))
	for from := 0; from < len(file); from += pieceSize {
		first, to := from-scan.Undecided(), min(from+pieceSize, len(file))
		found, err := scan.Next("", bytes.NewReader(file[from:to]))
		if err != nil {
			t.Fatal(err)
		}
		for i := first; i < to && found; i++ {
			kept[i] = true
		}
	}
	return kept
}

func TestAScanWithholdsAllOfAKeyAtAnyOffset(t *testing.T) {
	note := scannedMember{"notes", strings.Repeat("a note\n", 600)}
	for _, key := range []scannedMember{
		{"key", `{"address":"` + strings.Repeat("A", 4000) + `","priv_key":{}}`},
		{strings.Repeat("long/", 40) + "wallet.dat", strings.Repeat("\x01", 400_000)},
	} {
		for _, format := range []tar.Format{tar.FormatGNU, tar.FormatPAX} {
			for _, noise := range []int{0, 1, 4001, 256<<10 - 5000} {
				for _, pieceSize := range []int{700, 4096, 300_000} {
					file, at := afterNoise(t, noise, format, note, key)
					for i, kept := range withheld(t, file, pieceSize)[at:][:len(key.data)] {
						if !kept {
							t.Fatalf("%v after %d bytes, in pieces of %d: byte %d of %.20s is let go", format, noise, pieceSize, i, key.name)
						}
					}
					file, _ = afterNoise(t, noise, format, note, note)
					for _, kept := range withheld(t, file, pieceSize) {
						if kept {
							t.Fatalf("%v after %d bytes, in pieces of %d: a harmless tar is kept back", format, noise, pieceSize)
						}
					}
				}
			}
		}
	}
}

func BenchmarkScan(b *testing.B) {
	file, _ := afterNoise(b, 8<<20, tar.FormatGNU)
	b.SetBytes(int64(len(file)))
	for b.Loop() {
		new(secrets.Scan).Next("", bytes.NewReader(file))
	}
}
