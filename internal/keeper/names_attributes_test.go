package keeper_test

import (
	"context"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B2401
func TestACopyKeepsItsChecksumOnlyIfItsSourceIsUnchanged(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := newSwarm(t)
		write := func(change client.Change) client.Object {
			_, err := s.apply(s.name("n"), change)
			s.must(err)
			object, err := s.snapshotOf("n").Stat(t.Context(), change.Key)
			s.must(err)
			return object
		}
		first := s.change("a", "old")
		first.Checksum = "CRC32:old"
		copying := client.Change{Object: write(first), From: "a"}
		if copying.Key = "b"; write(copying).Checksum != first.Checksum {
			t.Error("the same bytes have lost their checksum")
		}
		write(s.change("a", "new"))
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
			s := newSwarm(t)
			joined := s.change("a", "one")
			joined.Content = client.Join(joined.Content, s.change("a", "two").Content)
			joined.ContentType, joined.Meta = "text/plain", map[string]string{"type": "text/plain"}
			s.writeAndLose(joined)
			s.writeFiles(dir, contents{"a": data})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := s.putName(ctx, s.client, dir)
			s.must(err)
			object, err := s.snapshotOf("n").Stat(t.Context(), "a")
			if s.must(err); object.Parts != 0 || object.ContentType != want || object.Meta["type"] != want {
				t.Errorf("it has %+v", object.Attributes)
			}
		})
	}
}
