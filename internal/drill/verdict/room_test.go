package verdict

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/record"
)

const (
	mib = 1 << 20
	// afterADay is a time at which trash from the story's start has had its day.
	afterADay = day*30 + 60
)

// fullSwarm has every host offer 8 MiB and hold 6, which leaves no room for a's shelf of 1 MiB. That host dies, and is never replaced.
func fullSwarm(dies float64) *story {
	s := newStory()
	for i, node := range s.Nodes {
		if node.Role == record.Host {
			s.Nodes[i].Space = 8 * mib
			s.size(node.Name, "other", false, 6*mib, 5)
		}
	}
	s.size("a", "g", false, mib, 10)
	s.fault("a", dies, forGood, down)
	s.Runs[0].To = at(dies + 60)
	return s
}

func (s *story) size(host, group string, trash bool, bytes int64, t float64) *story {
	s.Sweeps = append(s.Sweeps, record.Sweep{Span: span(t, t), Host: host, Sizes: []record.Size{{Shelf: record.Shelf{Group: group}, Trash: trash, Bytes: bytes}}})
	return s
}

// trashes turns some of what d holds into trash of a group.
func (s *story) trashes(group string, t float64) *story {
	return s.size("d", "other", false, 4*mib, t).size("d", group, true, 2*mib, t)
}

func TestNoSeatStaysLostWhileSomeHostHasRoomForIt(t *testing.T) {
	fullSwarm(20).wantNoBlame(t, "repaired")
	fullSwarm(20).size("d", "other", false, 5*mib, 15).wantBlame(t, "repaired")
	fullSwarm(20).size("d", "other", false, 5*mib, 60).wantNoBlame(t, "repaired") // Its deadline has not passed since.
	fullSwarm(20).size("b", "other", false, 5*mib, 15).wantNoBlame(t, "repaired") // That host has another of its slots.
}

func TestTrashIsRoomOnceItHasHadItsDayAndNoGroupNeedsIt(t *testing.T) {
	fullSwarm(afterADay).trashes("h", 15).wantBlame(t, "repaired")
	fullSwarm(afterADay).trashes("h", 200).wantNoBlame(t, "repaired")

	stopped := fullSwarm(afterADay).trashes("h", 15)
	stopped.fault("d", 20, 200, down)
	stopped.wantNoBlame(t, "repaired")

	needed := fullSwarm(afterADay).trashes("h", 15)
	needed.fault("x", afterADay, forGood, down)
	needed.size("x", "h", false, 7*mib, 140).wantNoBlame(t, "repaired")
}

func TestAFilledSwarmMayOnlyPutStoresOff(t *testing.T) {
	refused := func(code string, effects ...record.Effect) *story {
		s := newStory()
		s.fault("", 100, forGood, effects...)
		s.store("new", "", 145, failed(code))
		s.store("newer", "", 146, failed(code))
		return s
	}
	refused(record.Busy, record.Filled).wantNoBlame(t, "progress")
	refused("failed", record.Filled).wantBlame(t, "progress")
	refused(record.Busy).wantBlame(t, "progress")
}
