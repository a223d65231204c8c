package client

import (
	"os"
	"path/filepath"
	"testing"
)

func TestTrueRootsOutlastTheClientAndATornLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "operator.toml.roots")
	if err := os.WriteFile(path, []byte("0123\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	stored := digestOf(ContentID{}, Root{1}, 5)
	(&trueRoots{path: path}).add(stored)
	if roots := (&trueRoots{path: path}); !roots.has(stored) || roots.has(digestOf(ContentID{}, Root{2}, 5)) || roots.has(digestOf(ContentID{}, Root{1}, 6)) {
		t.Errorf("the next client knows %v", roots.known)
	}
}

func TestTrueRootsAreKeptInMemoryIfTheirFileCannotBeWritten(t *testing.T) {
	roots, stored := &trueRoots{path: filepath.Join(t.TempDir(), "missing", "roots")}, digestOf(ContentID{}, Root{1}, 5)
	if roots.add(stored); !roots.has(stored) {
		t.Error("the root was forgotten")
	}
}
