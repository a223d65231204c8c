package names_test

import (
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5028. A reader may have had another object from a version that was forgotten.
func TestARowThatAResumeBringsBackCountsAsChanged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n := s.OpenName("n")
		latest := func() client.Object {
			snapshot, err := n.Snapshot(t.Context())
			s.Must(err)
			object, err := snapshot.Stat(t.Context(), "a")
			s.Must(err)
			return object
		}
		s.Write(s.OpenName("n"), rig.Contents{"a": "1"})
		latest()
		time.Sleep(time.Minute)
		downloaded := time.Now()
		if time.Sleep(time.Minute); !latest().UnchangedSince(downloaded) {
			t.Error("it may have changed since it was seen")
		}
		s.LoseCatalogWithout()
		s.AwaitNeedsResume("highest version found is 1")
		s.Resume(1)
		if object := latest(); object.UnchangedSince(downloaded) || !object.UnchangedSince(object.Modified) {
			t.Error("after a resume, only its own date is certain")
		}
	})
}
