// Package overlay patches Go's own sources at build time, so that a program in
// a synctest bubble does exactly the same each time that it is given a seed.
//
// A bubble fakes the clock. What it leaves to chance is the order of goroutines,
// of ready select cases, of timers that tie and of maps, and math/rand. The
// patches draw all of these from the seed. Nothing in Go's installation is
// changed: "go build -overlay" reads the patched copies in place of the originals.
// Other patches save work that a run in one process, on one core, does not need.
package overlay

import (
	"embed"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Env is what a patched program needs in its environment.
var Env = []string{"GOMAXPROCS=1", "GODEBUG=asyncpreemptoff=1,adaptivestackstart=0,gcshrinkstackoff=1"}

// release is the Go that the patches were written for. To move to a new one, check each edit in
// edits.go, change this, and run drill sim with --replays on some hundreds of seeds.
const release = "go1.26"

// added holds whole files for Go's packages, each with ".txt" after its name.
//
//go:embed added
var added embed.FS

// edit replaces text that must occur exactly so many times in a file under GOROOT/src.
type edit struct {
	file, old, new string
	times          int
}

func replace(file, old, new string) edit { return edit{file, old, new, 1} }
func after(file, old, more string) edit  { return replace(file, old, old+more) }

var edits = slices.Concat(forReplay, forSpeed)

// Write puts the patched sources of the Go at root in dir, and returns the file
// to name after -overlay. It fails on a Go that it does not know.
func Write(dir, root, version string) (string, error) {
	if version != release && !strings.HasPrefix(version, release+".") {
		return "", fmt.Errorf("the simulator's patches are for %s, and this is %s: check each against the new runtime, in internal/sim/seeded/overlay", release, version)
	}
	sources, err := addedSources()
	if err != nil {
		return "", err
	}
	for _, e := range edits {
		if sources[e.file] == "" {
			text, err := os.ReadFile(filepath.Join(root, "src", e.file))
			if err != nil {
				return "", err
			}
			sources[e.file] = string(text)
		}
		if n := strings.Count(sources[e.file], e.old); n != e.times {
			return "", fmt.Errorf("%s of %s has %q %d times, where the simulator's patch expects %d", e.file, version, e.old, n, e.times)
		}
		sources[e.file] = strings.ReplaceAll(sources[e.file], e.old, e.new)
	}
	paths := map[string]string{}
	for file, text := range sources {
		patched := filepath.Join(dir, strings.ReplaceAll(file, "/", "-"))
		if err := os.WriteFile(patched, []byte(text), 0o644); err != nil {
			return "", err
		}
		paths[filepath.Join(root, "src", file)] = patched
	}
	index, err := json.Marshal(map[string]any{"Replace": paths})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, index, 0o644)
}

func addedSources() (map[string]string, error) {
	sources := map[string]string{}
	return sources, fs.WalkDir(added, "added", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		text, err := added.ReadFile(path)
		sources[strings.TrimSuffix(strings.TrimPrefix(path, "added/"), ".txt")] = string(text)
		return err
	})
}
