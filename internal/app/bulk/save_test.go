package bulk

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// zeroFile is a source of one large file of zeros, which cannot be read from some offset on.
type zeroFile struct {
	size, failsAt, served int64
}

func (z *zeroFile) Find(context.Context, client.Stored) (File, error) { return z, nil }
func (z *zeroFile) Size() int64                                       { return z.size }

func (z *zeroFile) CopyRange(_ context.Context, w io.Writer, from, to int64) error {
	for zeros := make([]byte, 1<<20); from < min(to, z.failsAt); {
		n, err := w.Write(zeros[:min(int64(len(zeros)), to-from)])
		if from, z.served = from+int64(n), z.served+int64(n); err != nil {
			return err
		}
	}
	if from < to {
		return rpc.Errorf(rpc.Unavailable, "the hosts are away")
	}
	return nil
}

func TestSavingALargeFileGoesOnFromWhereItStopped(t *testing.T) {
	const size = slot.DefaultPartSize + 1
	hasher, dir := merkle.NewHasher(size, nil), t.TempDir()
	check(t, (&zeroFile{size: size, failsAt: size}).CopyRange(t.Context(), hasher, 0, size))
	cid, err := hasher.Sum()
	check(t, err)

	source, path := &zeroFile{size: size, failsAt: 2 * worthResuming}, filepath.Join(dir, "large")
	if _, err := Save(t.Context(), source, cid, path, new(Progress)); client.CodeOf(err) != client.Unavailable {
		t.Fatalf("the first try: %v", err)
	} else if _, err := os.Stat(path); err == nil {
		t.Fatal("a short file has the name")
	}
	source.failsAt = size
	_, err = Save(t.Context(), source, cid, path, new(Progress))
	if left, _ := os.ReadDir(dir); err != nil || source.served != size || len(left) != 1 || left[0].Name() != "large" {
		t.Errorf("%d bytes were fetched for %d, leaving %v: %v", source.served, size, left, err)
	}
}
