package verify

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/slot"
)

func TestTrueRootsOutlastTheClientAndATornLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "operator.toml.roots")
	if err := os.WriteFile(path, []byte("0123\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	(&Roots{Path: path}).Add(slot.ContentID{}, slot.Hash{1}, 5)
	if roots := (&Roots{Path: path}); !roots.has(slot.ContentID{}, slot.Hash{1}, 5) || roots.has(slot.ContentID{}, slot.Hash{2}, 5) || roots.has(slot.ContentID{}, slot.Hash{1}, 6) {
		t.Errorf("the next client knows %v", roots.known)
	}
}

func TestTrueRootsAreKeptInMemoryIfTheirFileCannotBeWritten(t *testing.T) {
	roots := &Roots{Path: filepath.Join(t.TempDir(), "missing", "roots")}
	if roots.Add(slot.ContentID{}, slot.Hash{1}, 5); !roots.has(slot.ContentID{}, slot.Hash{1}, 5) {
		t.Error("the root was forgotten")
	}
}
