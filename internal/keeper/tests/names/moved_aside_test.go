package names_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5565
func TestAFileThatARestoreMovedAsideCanBeLeftOver(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, dir := rig.NewSwarm(t), t.TempDir()
		n := s.OpenName("n")
		want := func(want string) {
			t.Helper()
			if leftOver, err := restoreOver(s, dir, "n", 0); strings.Join(leftOver, " ") != want || (err == nil) != (want == "") {
				t.Errorf("%q are left over, want %q: %v", leftOver, want, err)
			}
		}
		s.Write(n, rig.Contents{"db/1.log": "1"})
		time.Sleep(2 * time.Second)
		s.Write(n, rig.Contents{"db": "2"})
		want("")
		want("")
		s.Write(n, rig.Contents{"other": "3"})
		want("")
		_, err := s.Apply(n, removalOf("db/1.log"))
		s.Must(err)
		want("db.~1~/1.log")
	})
}
