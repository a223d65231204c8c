package bulk

import (
	"testing"

	"github.com/ferrowood/holdfast/client"
)

func TestAMirrorReadsTheShortNotesOfAnEarlierBuild(t *testing.T) {
	above := &walked{mountAbove: mount{fact: 1, depth: 1, tag: 77}, above: map[uint64]string{77: "/mnt"}, empty: map[string]bool{"wal": true}}
	bound := func(depth uint64) *walked {
		return &walked{resolved: "/", mounts: map[string]mount{".": {depth: depth}}}
	}
	two, one := []*walked{bound(2), bound(3)}, []*walked{bound(2)}
	noteSources(two)
	noteSources(one)
	for _, c := range []struct {
		note    string
		sources []*walked
		removes bool
	}{{"0:1", []*walked{above}, true}, {"0:2", []*walked{above}, false}, {"2:2", two, true}, {"2:2", one, false}} {
		object := client.Object{Key: "wal/1"}
		object.Meta = map[string]string{mountNote: c.note}
		if err := (&onDisk{folders: c.sources}).checkMounted(object.Key, object); (err == nil) != c.removes {
			t.Errorf("the note %s, with %d sources: %v", c.note, len(c.sources), err)
		}
	}
}
