package names_test

import (
	"fmt"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5048
func TestAWriteIsNotDeniedForAnotherThatSharesItsVersion(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		n := s.OpenName("n")
		s.Must(s.SetQuota(500_000))
		var tooMuch []client.Change
		for i := range 40 {
			tooMuch = append(tooMuch, s.Change(fmt.Sprint("large/", i), string(rig.Random(50_000))))
		}
		inOneBatch(s, n, func() {
			if _, err := s.Apply(n, tooMuch...); client.CodeOf(err) != client.Denied {
				t.Errorf("the write beyond the quota gave %v", err)
			}
		}, func() {
			if _, err := s.Apply(n, s.Change("small", "1")); err != nil {
				t.Errorf("the write within the quota gave %v", err)
			}
		})
		wantContents(s, "n", rig.Contents{"first": "", "small": "1"})
	})
}

// B5048
func TestATransactionTakesABaseThatItsNameHasNotSeen(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := rig.NewSwarm(t)
		behind := s.OpenName("n")
		s.Write(behind, rig.Contents{"a": "1"})
		s.Write(s.OpenName("n"), rig.Contents{"a": "2"})
		tx, err := behind.Begin(s.SnapshotOf("n"), func(string) bool { return true })
		s.Must(err)
		s.Must(tx.Add(t.Context(), s.Change("b", "3")))
		_, err = tx.Commit(t.Context())
		s.Must(err)
		wantContents(s, "n", rig.Contents{"a": "2", "b": "3"})
	})
}
