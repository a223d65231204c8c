package recovery

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B1560: with too few other sources no keeper resumes the move, so the shelf would wait for its seat in vain.
func TestAShelfThatIsBeingBuiltIsASourceOnlyIfItsGroupIsBelowK(t *testing.T) {
	for name, belowK := range map[string]bool{"whole": false, "below k": true} {
		simtest.RunNamed(t, name, func(t *testing.T) {
			c := newStray(t)
			if belowK {
				c.Edit(func(rec *group.Record) { clear(rec.Seats) })
			}
			c.EditView(func(v *view.View) { v.Host(c.Stray.Num).Status.Building = []group.ShelfID{c.Shelf.ID} })
			if spare, err := c.isSpare(t.Context(), c.Stray, api.Holding{Shelf: c.Shelf.ID}); spare != belowK || err != nil {
				t.Errorf("that it is a source is %v (%v)", spare, err)
			}
		})
	}
}
