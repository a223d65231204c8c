//go:build unix

package bulk

import (
	"path/filepath"
	"testing"
)

func save(t *testing.T, source Source, content, dir string) {
	t.Helper()
	if _, err := Save(t.Context(), source, cidOf(content), filepath.Join(dir, "out"), new(Progress)); err != nil {
		t.Error(err)
	}
}

// B2281
func TestASaveTakesUpThePartOfOneThatWasKilled(t *testing.T) {
	dir, m, left := t.TempDir(), &memory{}, tree{}
	m.add("small")
	save(t, meddling{found{m, "small"}, func() { left = readTree(t, dir) }}, "small", dir)
	dir = left.write(t) // as it was in mid-fetch
	save(t, m, "small", dir)
	wantTree(t, dir, tree{"out": "small"})
}

func TestTwoSavesOfOneFileToOnePathBothSucceed(t *testing.T) {
	dir, m := t.TempDir(), &memory{}
	m.add("small")
	save(t, meddling{found{m, "small"}, func() { save(t, m, "small", dir) }}, "small", dir)
	wantTree(t, dir, tree{"out": "small"})
}
