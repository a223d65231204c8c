package overlay

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAGoThatIsNotKnownIsRefused(t *testing.T) {
	root := t.TempDir()
	if _, err := Write(t.TempDir(), root, release+"0.1"); err == nil || !strings.Contains(err.Error(), "are for "+release) {
		t.Errorf("another release gave %v", err)
	}
	path := filepath.Join(root, "src", edits[0].file)
	if os.MkdirAll(filepath.Dir(path), 0o700) != nil || os.WriteFile(path, []byte("package runtime"), 0o600) != nil {
		t.Fatal("cannot write", path)
	}
	if _, err := Write(t.TempDir(), root, release+".1"); err == nil || !strings.Contains(err.Error(), "0 times") {
		t.Errorf("a source that has changed gave %v", err)
	}
}
