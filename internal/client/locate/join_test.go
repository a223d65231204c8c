package locate

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/slot"
)

// Two fetches find no sweep at once, and the first one's has begun before the second joins.
func TestAFetchJoinsTheSweepThatHasJustBegunToAskAboutItsFile(t *testing.T) {
	cid, begun := slot.ContentID{1}, newSweep(nil, nil)
	l := &hostLocator{latest: map[slot.ContentID]*sweep{cid: begun}}
	if l.join(&pass{Search: &Search{cid: cid}}, nil) != begun || l.next != nil {
		t.Error("it waits for another sweep")
	}
}
