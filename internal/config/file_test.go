package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

type named struct{ Name string }

func TestWhatCouldNotBeReadAgainIsNotSaved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings.toml")
	for name, saved := range map[string]bool{"müller": true, "m\xfcller": false, strings.Repeat("x", maxFileSize): false} {
		if err := Save(path, "", named{name}); (err == nil) != saved {
			t.Errorf("saving %.20q gave %v", name, err)
		}
	}
	var got named
	if err := Load(path, &got); err != nil || got.Name != "müller" {
		t.Errorf("got %.20q, %v", got.Name, err)
	}
}

func TestAFileThatWasSavedWithALatin1NameOpens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings.toml")
	if err := os.WriteFile(path, []byte("Name = \"m\xfcller\"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	var got named
	if err := Load(path, &got); err != nil || got.Name != "m?ller" {
		t.Errorf("got %q, %v", got.Name, err)
	}
}
