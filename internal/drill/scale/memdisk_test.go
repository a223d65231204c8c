package scale

import (
	"bytes"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/load"
)

func TestAFileInMemoryReadsBackWhatWasWritten(t *testing.T) {
	rng, want := load.NewRand(1, 0), make([]byte, 3*pageSize)
	f, _ := newMemDisk().Create("file")
	if err := f.Truncate(int64(len(want))); err != nil {
		t.Fatal(err)
	}
	for round := range 300 {
		from := rng.IntN(len(want))
		part, sparseness := want[from:from+1+rng.IntN(len(want)-from)], 1+rng.IntN(40)
		for i := range part {
			if part[i] = 0; rng.IntN(sparseness) == 0 {
				part[i] = byte(rng.Uint32())
			}
		}
		got := make([]byte, len(want))
		if _, err := f.WriteAt(part, int64(from)); err != nil {
			t.Fatal(err)
		} else if _, err := f.ReadAt(got, 0); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("after write %d the file differs (%v)", round, err)
		}
	}
}
