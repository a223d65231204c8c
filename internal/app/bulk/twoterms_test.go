package bulk

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
)

// B5566
func TestAFileThatIsListedUnderTwoTermsIsRestoredUnderTheOneThatLasts(t *testing.T) {
	var day, week client.Term
	check(t, day.Set("1d"))
	check(t, week.Set("7d"))
	longer := Item{Path: "a", CID: cidOf("a"), Term: week, ends: time.Unix(2, 0)}
	if files := new(Restore).plan([]Item{longer, {Path: "a", CID: cidOf("a"), Term: day, ends: time.Unix(1, 0)}}); files[0].Term != week {
		t.Error("a later line that ends sooner was taken")
	}
	for _, c := range [][3]client.Term{{day, week, week}, {day, 0, 0}, {0, day, 0}} {
		files := new(Restore).plan([]Item{{Path: "a", CID: cidOf("a"), Term: c[0]}, {Path: "a", CID: cidOf("a"), Term: c[1]}})
		if len(files) != 1 || files[0].Term != c[2] {
			t.Errorf("%v and then %v gave %d files, the first for %v", c[0], c[1], len(files), files[0].Term)
		}
	}
}
