package marks

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

func besideAConfig(t *testing.T) (path string) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "config"), nil, 0o400); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, "marks")
}

func openLocking(path string) *Jar {
	j := open(1)
	j.Open(filepath.Join(filepath.Dir(path), "config"), path)
	return j
}

// B5741
func TestASlowSaveDoesNotOverwriteALaterMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := besideAConfig(t)
		slow, other := openLocking(path), openLocking(path)
		unlock := slow.lock()
		go give(other, mark(1, 9))
		time.Sleep(lockTimeout / 2)
		if err := slow.write(path, []api.ClientMark{mark(1, 5)}); err != nil {
			t.Error(err)
		}
		unlock()
		time.Sleep(lockTimeout)
		want(t, open(1, path), mark(1, 9))
	})
}

func TestAProcessThatIsPausedInASaveHoldsUpNoCallForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := besideAConfig(t)
		defer openLocking(path).lock()()
		start := time.Now()
		give(openLocking(path), mark(1, 9))
		if waited := time.Since(start); waited > time.Second/2 {
			t.Errorf("the call waited for %v", waited)
		}
		want(t, open(1, path), mark(1, 9))
	})
}

func TestAProcessThatWakesInASaveKeepsALaterMark(t *testing.T) {
	var broken error
	synctest.Test(t, func(t *testing.T) {
		path := besideAConfig(t)
		paused := openLocking(path)
		defer paused.lock()()
		give(openLocking(path), mark(1, 9))
		if err := paused.write(path, []api.ClientMark{mark(1, 5)}); err != nil {
			t.Fatal(err)
		}
		if got := open(1, path).marks; len(got) != 1 || got[0] != mark(1, 9) {
			broken = fmt.Errorf("revision 9 was saved, and the file has %v", got)
		}
	})
	knownbug.Shows(t, "B5741", broken)
}
