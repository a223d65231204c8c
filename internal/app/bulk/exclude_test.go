package bulk

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/client"
)

func TestExcludedFilesAreNeitherStoredNorRemoved(t *testing.T) {
	const all = "a.key config/b.json data/config data/deep/c.key"
	for pattern, left := range map[string]string{
		"*.key": "a.key data/deep/c.key", "/*.key": "a.key", "./a.key": "a.key", "[!a].key": "data/deep/c.key", "key": "",
		"config": "config/b.json data/config", "config/": "config/b.json", "config/*": "config/b.json", "/config": "config/b.json",
		"data/*.key": "", "data/**/*.key": "data/deep/c.key", "**/a.key": "a.key", "TOP/**": "", "TOP/*": "", "[{]a": "", `\{a`: "",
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

func TestAPatternThatIsNotUnderstoodIsRefused(t *testing.T) {
	for _, pattern := range []string{"", "/", "a/[b", "*.{pass,token}", "[[:digit:]]*.log", "../node/notes", "~/keys", "data/**.key", "!keep", "- *.key", "*.key,*.pem",
		"*.key *.pem", "@(a|b)", `.*\.key$`, `config\keys`, "*.key ", "'*.key'"} {
		if _, err := ParseGlobs([]string{pattern}); err == nil {
			t.Errorf("%q is taken", pattern)
		}
	}
}

func TestAPatternMatchesOnlyBelowTheSourceOrFailsWhatItMayMean(t *testing.T) {
	dir := tree{"cache/node/block": "1", "cache/node/config/key": "2", "cache/node/cache/x": "3"}.write(t)
	t.Chdir(dir)
	check(t, os.Mkdir("empty", 0o700))
	for _, c := range []struct{ pattern, sources, stored, refused string }{
		{"cache/**", "cache/node", "block config/key", ""},
		{"cache/*", "cache/node/", "block config/key", ""},
		{"node", "cache/node/.", "block cache/x config/key", ""},
		{"n*", "cache/node", "block cache/x config/key", ""},
		{"c*g", "cache/node/cache cache/node/config", "x", "cache/node/config"},
		{"*", "empty", "", ""},
		{"node", "cache/node", "", "cache/node"},
		{"*", "cache/node/.", "", "cache/node/."},
		{"config/", "cache/node/block cache/node/config", "cache/node/block", "cache/node/config"},
		{"config/*", "cache/node/config", "", "cache/node/config"},
		{"config/*", "cache/node/config/key", "", "cache/node/config/key"},
		{"/block", "cache/node/config cache/node/block", "cache/node/block key", ""},
		{"node/config", "cache/node", "block cache/x", "config"},
		{dir + "/cache/node/config/*", "cache/node", "block cache/x", "config/key"},
	} {
		globs, err := ParseGlobs([]string{c.pattern})
		check(t, err)
		paths := map[client.Code][]string{}
		job := &Store{Sink: &memory{}, Exclude: globs, Report: func(r Result) error {
			paths[client.CodeOf(r.Err)] = append(paths[client.CodeOf(r.Err)], r.Path)
			return nil
		}}
		job.Run(t.Context(), strings.Fields(c.sources))
		stored := slices.Sorted(slices.Values(paths[client.CodeOf(nil)]))
		if strings.Join(stored, " ") != c.stored || strings.Join(paths[client.Usage], " ") != c.refused {
			t.Errorf("--exclude %s %s gave %v", c.pattern, c.sources, paths)
		}
	}
}
