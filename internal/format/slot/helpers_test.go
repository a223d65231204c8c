package slot

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

// shelfStart is where the tests put a slot. It is not zero, so that a position
// that was taken for an offset within the slot shows.
const shelfStart = 2 * Align

// file is a file with all its slots.
type file struct {
	Head
	data   []byte
	bodies [][]byte
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func rs(k, n int) erasure.Code { return must(erasure.NewCode(erasure.ReedSolomon, k, n)) }

func msr(k, n, d int) erasure.Code {
	return must(erasure.Code{Kind: erasure.Regenerating, K: k, N: n}.WithHelpers(d))
}

func randomBytes(size int) []byte {
	b := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size)}).Read(b)
	return b
}

func encode(code erasure.Code, data []byte) file {
	f := file{data: data, bodies: make([][]byte, code.N)}
	f.Head = must(Encode(code, bytes.NewReader(data), int64(len(data)), f.collect))
	return f
}

// collect adds a stripe's blocks to the bodies.
func (f file) collect(blocks [][]byte) error {
	for i, block := range blocks {
		f.bodies[i] = append(f.bodies[i], block...)
	}
	return nil
}

// shelve writes one of f's slots to a new disk.
func (f file) shelve(t testing.TB, index int) *disk {
	t.Helper()
	d := new(disk)
	if err := Write(d, shelfStart, f.Head, index, bytes.NewReader(f.bodies[index])); err != nil {
		t.Fatal(err)
	}
	return d
}

// disk is a shelf in memory that counts its reads.
type disk struct {
	bytes []byte
	reads int
}

func (d *disk) WriteAt(p []byte, at int64) (int, error) {
	if short := int(at) + len(p) - len(d.bytes); short > 0 {
		d.bytes = append(d.bytes, make([]byte, short)...)
	}
	return copy(d.bytes[at:], p), nil
}

func (d *disk) ReadAt(p []byte, at int64) (int, error) {
	d.reads++
	n := copy(p, d.bytes[min(at, int64(len(d.bytes))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}
