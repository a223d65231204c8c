package admin

import (
	"os"
	"path/filepath"
	"slices"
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

func TestAnInitThatWasCutOffCanBeRunAgain(t *testing.T) {
	dir, addrs := t.TempDir(), []string{"a.invalid"}
	blocked := filepath.Join(dir, "unfounded") // It is written after the keys.
	must(0, os.Mkdir(blocked, 0o700))
	if _, err := Init(dir, config.DefaultSettings, addrs, 0); err == nil {
		t.Fatal("the file was written")
	}
	must(0, os.Remove(blocked))
	n := must(Init(dir, config.DefaultSettings, addrs, 0))
	if key := must(config.LoadKey(filepath.Join(dir, "keeper-1"))); key.ID() != n.Invitation().Keepers[0].ID {
		t.Error("the first try's keeper is left")
	}

	n.record.Unwritten = true // As when it has got no further than the record.
	must(0, n.saveRecord())
	must(0, os.Remove(n.ReaderConfig()))
	if _, err := Init(dir, config.DefaultSettings, []string{"b.invalid"}, 0); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("with another keeper: %v", err)
	}
	if again := must(Init(dir, config.DefaultSettings, addrs, 0)); again.self.ID() != n.self.ID() || !exists(n.ReaderConfig()) {
		t.Error("it has not finished the same network")
	}
	if _, err := Init(dir, config.DefaultSettings, addrs, 0); rpc.CodeOf(err) != rpc.Usage {
		t.Errorf("once it is finished: %v", err)
	}
}

func TestAFolderWithManyOperatorsOpens(t *testing.T) {
	n := must(Init(t.TempDir(), config.DefaultSettings, []string{"a.invalid"}, 0))
	n.record.Operators = slices.Repeat(n.record.Operators, 12_000)
	must(0, n.saveRecord())
	if _, err := Open(n.dir); err != nil || must(os.Stat(recordFile(n.dir))).Size() < 1<<20 {
		t.Errorf("it is small, or gives %v", err)
	}
}
