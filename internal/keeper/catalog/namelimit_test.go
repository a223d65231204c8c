package catalog_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
)

// B2102.
func TestNamesThatAreMadeAtOnceStayWithinTheLimit(t *testing.T) {
	a, b := twoKeepers(t)
	var wg sync.WaitGroup
	for _, k := range []*keeper{a, b} {
		rec := k.open()
		for i, place := range files(api.MaxNames * 3 / 5) {
			swap := &catalog.HeadSwap{Name: slot.Name{Owner: operator.ID, Label: fmt.Sprint(rec.Owner, "-", i)}}
			wg.Go(func() { _ = k.CommitVersion(t.Context(), rec, place, operator, swap) })
		}
	}
	wg.Wait()
	if a.sync(); len(a.Labels(operator.ID)) != api.MaxNames {
		t.Errorf("the operator has %d names", len(a.Labels(operator.ID)))
	}
}
