// Package load makes the files and the traffic of a drill, and checks what
// comes back. A file's bytes follow from its seed, so none are ever kept.
package load

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"lukechampine.com/blake3"
)

// ErrWrongBytes means that a swarm returned something other than the file.
var ErrWrongBytes = errors.New("wrong bytes")

// chunk is large enough for BLAKE3 and AES to run at full speed.
const chunk = 128 << 10

// File is incompressible data: the AES-CTR key stream of its seed.
type File struct {
	Seed uint64 `json:"seed"`
	Size int64  `json:"size"`
	CID  string `json:"cid"`
}

// NewFile returns the file with this seed and size. It works out the content
// ID by itself, so as to check the product's.
func NewFile(seed uint64, size int64) File {
	f := File{Seed: seed, Size: size}
	h := blake3.New(32, nil)
	io.CopyBuffer(h, f.Reader(), make([]byte, chunk))
	prefix := []byte{0x01, 0x55, 0x1e, 32} // CIDv1, raw, BLAKE3, length
	text := base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(h.Sum(prefix))
	f.CID = "b" + strings.ToLower(text)
	return f
}

// Named returns the file with its content ID, if it lacked that.
func (f File) Named() File {
	if f.CID == "" {
		return NewFile(f.Seed, f.Size)
	}
	return f
}

// Reader returns the file's bytes.
func (f File) Reader() *io.SectionReader {
	var key [16]byte
	binary.BigEndian.PutUint64(key[:], f.Seed)
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // The key's length is right.
	}
	return io.NewSectionReader(keyStream{block}, 0, f.Size)
}

// WriteFile saves the file at path.
func (f File) WriteFile(path string) error {
	w, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{w}, f.Reader(), make([]byte, chunk))
	return errors.Join(err, w.Close())
}

// Check reads r to its end and compares it with the file. A byte that differs,
// or a clean end in the wrong place, is [ErrWrongBytes]. If r breaks after
// right bytes only, the error is r's.
func (f File) Check(r io.Reader) error { return f.CheckRange(r, 0, f.Size) }

// CheckRange is like [File.Check], for the bytes from one offset up to another.
func (f File) CheckRange(r io.Reader, from, to int64) error {
	file := f.Reader()
	size := min(chunk, to-from+1)
	got, want := make([]byte, size), make([]byte, size)
	for at := from; ; {
		n, err := r.Read(got)
		if at+int64(n) > to {
			return fmt.Errorf("%w: %s goes on past offset %d", ErrWrongBytes, f.CID, to)
		}
		file.ReadAt(want[:n], at)
		if !bytes.Equal(got[:n], want[:n]) {
			return fmt.Errorf("%w: %s differs within %d bytes of offset %d", ErrWrongBytes, f.CID, n, at)
		}
		at += int64(n)
		switch {
		case err == io.EOF && at < to:
			return fmt.Errorf("%w: %s ends at offset %d, not %d, with no error", ErrWrongBytes, f.CID, at, to)
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		}
	}
}

// Ack is the acknowledgement of a store.
type Ack struct {
	CID string
	client.Copy
}

// CheckAck takes how a store of the file ended. An acknowledgement of some other
// content is [ErrWrongBytes].
func (f File) CheckAck(ack Ack, err error) error {
	if err != nil {
		return fmt.Errorf("store %s: %w", f.CID, err)
	} else if ack.CID != f.CID {
		return fmt.Errorf("%w: %s was acknowledged as %s", ErrWrongBytes, f.CID, ack.CID)
	}
	return nil
}

// CheckFile compares what is at path with the file.
func (f File) CheckFile(path string) error {
	r, err := os.Open(path)
	if err != nil {
		return err
	}
	defer r.Close()
	return f.Check(r)
}

// TotalSize adds up the sizes of files.
func TotalSize(files []File) (total int64) {
	for _, f := range files {
		total += f.Size
	}
	return total
}

type keyStream struct{ block cipher.Block }

func (k keyStream) ReadAt(p []byte, offset int64) (int, error) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(k.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	clear(p)
	stream.XORKeyStream(p, p)
	return len(p), nil
}
