package bulk

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestExcludedFilesAreNeitherStoredNorRemoved(t *testing.T) {
	const all = "a.key config/b.json data/config data/deep/c.key"
	for pattern, left := range map[string]string{
		"*.key": "a.key data/deep/c.key", "/*.key": "a.key", "./a.key": "a.key", "[!a].key": "data/deep/c.key", "key": "",
		"config": "config/b.json data/config", "config/": "config/b.json", "node/config/*": "config/b.json", "TOP/node/config": "config/b.json",
		"data/*.key": "", "data/**/*.key": "data/deep/c.key", "**/a.key": "a.key", "node": all,
	} {
		files, kept := tree{}, tree{}
		for name := range strings.FieldsSeq(all) {
			if files["node/"+name] = name; slices.Contains(strings.Fields(left), name) {
				kept["node/"+name] = name
			}
		}
		dir, m := files.write(t), &memory{}
		globs, err := ParseGlobs([]string{"other", strings.Replace(pattern, "TOP", dir, 1)})
		check(t, err)
		job := &Store{Sink: m, Exclude: globs, Remove: true, Report: func(r Result) error { check(t, r.Err); return nil }}
		job.Run(t.Context(), []string{filepath.Join(dir, "node")})
		for name, content := range files {
			if _, stored := m.files.Load(cidOf(content)); stored == (kept[name] != "") {
				t.Errorf("with %s, %s is stored: %v", pattern, name, stored)
			}
		}
		wantTree(t, dir, kept)
	}
}

func TestAPatternThatCanMatchNothingIsRefused(t *testing.T) {
	for _, pattern := range []string{"", "/", "a/[b"} {
		if _, err := ParseGlobs([]string{pattern}); err == nil {
			t.Errorf("%q is taken", pattern)
		}
	}
}
