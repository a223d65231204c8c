package upload

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestABatchWaitsOnlyBesideOtherStoresAndEndsWhenFull(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		code, _ := erasure.NewCode(erasure.ReedSolomon, testK, testN)
		file, err := encodeFile(t.Context(), slot.EncodeWide, slot.Entry{Code: code, Size: small}, zeros{}, new(spareStripes))
		if err != nil {
			t.Fatal(err)
		}
		var bs batcher
		bs.enter()
		if lone, _ := bs.join(file, 0); len(bs.finish(lone, time.Hour)) != 1 {
			t.Fatalf("a lone store's batch has %d files", len(lone.files))
		}
		bs.enter()
		b, _ := bs.join(file, 0)
		fit, began := int(batchBytes/file.slotSize()), time.Now()
		for range fit - 1 {
			bs.join(file, 0)
		}
		if files := bs.finish(b, time.Hour); len(files) != fit || time.Since(began) >= time.Hour {
			t.Fatalf("%d files after %v, where %d fit", len(files), time.Since(began), fit)
		}
	})
}

type zeros struct{}

func (zeros) ReadAt(p []byte, _ int64) (int, error) { clear(p); return len(p), nil }
