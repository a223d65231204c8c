package admin

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/rpc"
)

func TestInitReplacesNoFile(t *testing.T) {
	for _, name := range []string{"key.pem", "recovery-key.pem", "operator.toml", "reader.toml", "invitation.txt", "guest-invitation.txt"} {
		dir := t.TempDir()
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte("somebody's"), 0o600); err != nil {
			t.Fatal(err)
		}
		_, err := Init(dir, config.DefaultSettings, []string{"a.invalid"}, 0)
		text, _ := os.ReadFile(path)
		if entries, _ := os.ReadDir(dir); rpc.CodeOf(err) != rpc.Usage || string(text) != "somebody's" || len(entries) != 1 {
			t.Errorf("%s: init gave %v, and left %d files, with %.20q in that one", name, err, len(entries), text)
		}
	}
}
