package core

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// B1812.
func TestAClientWarnsOfANewSetThatItCannotSave(t *testing.T) {
	folder, first := filepath.Join(t.TempDir(), "file"), identity.SignedSet("1")
	if err := os.WriteFile(folder, nil, 0o600); err != nil { // so that not even root can write there
		t.Fatal(err)
	}
	d, _ := openDirectory(filepath.Join(folder, "client.toml"), config.Invitation{Set: first})
	if d.note(first, []rpc.Peer{{Addr: "new:1"}}); d.warnings() != nil {
		t.Errorf("with its config's set it warns %q", d.warnings())
	}
	if d.note(identity.SignedSet("2"), nil); len(d.warnings()) != 1 {
		t.Errorf("with a newer set it warns %q", d.warnings())
	}
}
