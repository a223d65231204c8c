package upload

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestAClientTellsWhoIsAtFaultWhenFingerprintsDisagree(t *testing.T) {
	code, _ := erasure.NewCode(erasure.ReedSolomon, testK, testN)
	d := &delivery{store: &store{}}
	for _, size := range []int{small, 0, large} {
		file, err := encodeFile(t.Context(), slot.EncodeWide, slot.Entry{Code: code, Size: int64(size)}, bytes.NewReader(randomFile(size)), new(spareStripes))
		if err != nil {
			t.Fatal(err)
		}
		d.files = append(d.files, file)
	}
	explain := func(liars ...int) ([]int, error) {
		fingerprints, err := fingerprintsOf(t.Context(), d.files, slot.Seed{1})
		if err != nil {
			t.Fatal(err)
		}
		for _, i := range liars {
			clear(fingerprints[i])
		}
		failed, err := d.explainMismatch(t.Context(), api.Mismatch{Seed: slot.Seed{1}, Fingerprints: fingerprints})
		return slices.Sorted(maps.Keys(failed)), err
	}
	if failed, err := explain(0, 1, 4); err != nil || !slices.Equal(failed, []int{0, 1, 4}) {
		t.Errorf("most hosts lie alike: %v failed, %v", failed, err)
	}
	if failed, err := explain(); errs.CodeOf(err) != rpc.Unavailable || failed != nil || len(d.doubted) != 1 {
		t.Errorf("the keeper lies: %v failed, %v", failed, err)
	}
	d.files[0].bodies[3][0] ^= 1
	if failed, err := explain(); !errors.Is(err, errMiscoded) || failed != nil {
		t.Errorf("our own slot is wrong: %v failed, %v", failed, err)
	}
}
