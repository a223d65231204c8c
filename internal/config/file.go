// Package config reads and writes the files that people hand to nodes and
// clients: keys, settings and invitations.
//
// A node's folder holds its key, its settings and a lock. All else that the
// node saves lies under [DataDir], which it must be able to lose.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/BurntSushi/toml"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// maxFileSize is in bytes: room for some thousands of keepers.
const maxFileSize = 1 << 20

// Large is a value whose file may be larger than usual.
type Large interface{ MaxFileSize() int }

func limitFor(v any) int {
	if large, ok := v.(Large); ok {
		return large.MaxFileSize()
	}
	return maxFileSize
}

// Load reads a TOML file into v. A key that v has no place for is an error,
// since it is most likely a misspelt limit.
func Load(path string, v any) error {
	text, err := readUpTo(path, limitFor(v))
	if err != nil {
		return err
	}
	// Release 0.1.0 saved names that are not UTF-8.
	if err := decode(bytes.ToValidUTF8(text, []byte("?")), v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func decode(text []byte, v any) error {
	meta, err := toml.Decode(string(text), v)
	if unknown := meta.Undecoded(); err == nil && len(unknown) > 0 {
		return fmt.Errorf("unknown setting %q", unknown[0])
	}
	return err
}

// Save writes v as a TOML file, under a line of comment. It writes nothing that [Load] would not read as it is.
func Save(path, comment string, v any) error {
	text := bytes.NewBufferString("# " + comment + "\n")
	encoder := toml.NewEncoder(text)
	encoder.Indent = ""
	if err := encoder.Encode(v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	} else if text.Len() > limitFor(v) {
		return fmt.Errorf("%s would be too large to read again", path)
	} else if err := toml.Unmarshal(text.Bytes(), new(map[string]any)); err != nil {
		return fmt.Errorf("%s could not be read again: %w", path, err)
	}
	return WriteFile(path, text.Bytes())
}

func readFile(path string) ([]byte, error) { return readUpTo(path, maxFileSize) }

// readUpTo returns UTF-8, if a byte-order mark says that the file has another encoding.
func readUpTo(path string, limit int) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(f, unicode.BOMOverride(transform.Nop)), int64(limit)+1))
	if len(text) > limit {
		return nil, fmt.Errorf("%s is too large to be a key or a settings file", path)
	}
	return text, err
}

// WriteFile replaces a file, readable by its owner alone, so that a crash
// leaves the old or the new. It leaves alone a file that is right already, so a
// node can start on a full disk.
func WriteFile(path string, data []byte) error {
	if old, err := readFile(path); err == nil && bytes.Equal(old, data) {
		return nil
	}
	return writeFile(path, data, (*os.Root).Rename)
}

func writeFile(path string, data []byte, rename func(root *os.Root, from, to string) error) error {
	dir := filepath.Dir(path)
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	f, err := os.CreateTemp(dir, "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(data)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := rename(root, filepath.Base(f.Name()), filepath.Base(path)); err != nil {
		return err
	}
	return disk.SyncDir(dir)
}

// MakeDir makes a folder and those above it, durably.
func MakeDir(dir string) error { return disk.MakeDir(filepath.Clean(dir)) }
