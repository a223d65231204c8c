package storm

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// ending decides when a storm is over, once all victims have left.
type ending struct {
	ledger *ledger
	// rollCall asks about every file, and so finds slots that had moved to a victim unseen.
	rollCall func() error

	counted bool // a roll call has found no slot lost, and none has been since
}

// pending returns what the storm still waits for, or nil if it is over.
//
// A roll call is long, and files are stored all through it. They must be reported
// too, but the next poll does that. Another roll call would only let in more.
func (e *ending) pending() error {
	if !e.counted && len(e.ledger.waiting()) == 0 {
		if err := e.rollCall(); err != nil {
			return fmt.Errorf("a roll call of all files: %w", err)
		}
		e.counted = true
	}
	lost, unreported := e.ledger.outstanding()
	switch {
	case len(lost) > 0:
		e.counted = false
		return fmt.Errorf("%d lost slots: %s", len(lost), firstFew(lost))
	case len(unreported) > 0:
		return fmt.Errorf("%d stored files of which stat has given no full report: %s", len(unreported), firstFew(unreported))
	case !e.counted:
		return errors.New("a roll call of all files")
	}
	return nil
}

// outstanding describes each slot that is lost, and names each file that was never reported.
func (l *ledger) outstanding() (lost, unreported []string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, cid := range slices.Sorted(maps.Keys(l.files)) {
		f := l.files[cid]
		if f == nil {
			unreported = append(unreported, cid)
			continue
		}
		for i, host := range f.hosts {
			if l.isGone(host) {
				lost = append(lost, fmt.Sprintf("%d of %s %s", i, cid, l.whyLost(f.said[i])))
			}
		}
	}
	return lost, unreported
}

func (l *ledger) whyLost(said swarm.SlotReport) string {
	if l.isGone(said.Host) {
		return fmt.Sprintf("is %s on %.8s, which has left", said.State, said.Host)
	}
	return fmt.Sprintf("is on %.8s, but %s", said.Host, said.State)
}

func firstFew(items []string) string {
	const few = 3
	if len(items) > few {
		items = append(items[:few:few], "...")
	}
	return strings.Join(items, "; ")
}
