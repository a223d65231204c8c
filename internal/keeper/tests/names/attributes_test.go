package names_test

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2401
func TestACopyKeepsItsChecksumOnlyIfItsSourceIsUnchanged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		write := func(change client.Change) client.Object {
			_, err := s.Apply(s.OpenName("n"), change)
			s.Must(err)
			object, err := s.SnapshotOf("n").Stat(t.Context(), change.Key)
			s.Must(err)
			return object
		}
		first := s.Change("a", "old")
		first.Checksum = "CRC32:old"
		copying := client.Change{Object: write(first), From: "a"}
		if copying.Key = "b"; write(copying).Checksum != first.Checksum {
			t.Error("the same bytes have lost their checksum")
		}
		write(s.Change("a", "new"))
		if copying.Key = "c"; write(copying).Checksum != "" {
			t.Error("new bytes have the old checksum")
		}
	})
}

// B1522
func TestAJoinedObjectThatIsSentAgainKeepsItsAttributes(t *testing.T) {
	for data, want := range map[string]string{"onetwo": "text/plain", "oneTWO": ""} {
		dir := t.TempDir()
		simtest.RunNamed(t, data, func(t *testing.T) {
			s := rig.NewSwarm(t)
			joined := s.Change("a", "one")
			joined.Content = client.Join(joined.Content, s.Change("a", "two").Content)
			joined.ContentType, joined.Meta = "text/plain", map[string]string{"type": "text/plain"}
			writeAndLose(s, joined)
			writeFiles(s, dir, rig.Contents{"a": data})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := putName(s, ctx, s.Client, dir)
			s.Must(err)
			object, err := s.SnapshotOf("n").Stat(t.Context(), "a")
			if s.Must(err); object.Parts != 0 || object.ContentType != want || object.Meta["type"] != want {
				t.Errorf("it has %+v", object.Attributes)
			}
		})
	}
}
