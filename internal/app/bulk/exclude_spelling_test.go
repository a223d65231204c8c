package bulk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

func TestAPatternFromAboveIsKnownHoweverTheSourceIsSpelled(t *testing.T) {
	top, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	node, link := filepath.Join(top, "disk", "node"), filepath.Join(top, "link")
	if err := os.MkdirAll(node, 0o777); err != nil {
		t.Fatal(err)
	} else if err := os.Symlink(node, link); err != nil {
		t.Fatal(err)
	}
	t.Chdir(node)
	check(t, errors.Join(os.Mkdir("blocks", 0o777), os.Mkdir("config", 0o777), os.Symlink("blocks", "latest")))
	if globs, _ := ParseGlobs([]string{"*/*.log"}); checkNotMeant(globs.writtenFromAbove("."), "a.log", false) != nil {
		t.Error("a wildcard was taken for the working folder")
	}
	if globs, _ := ParseGlobs([]string{"latest", filepath.Join(link, "latest")}); checkNotMeant(globs.writtenFromAbove("."), "blocks", true) != nil {
		t.Error("a pattern for a link in the source refused what that leads to")
	}
	for _, c := range []struct{ pattern, source string }{
		{filepath.Join(node, "config"), link}, {"node/config", "."}, {"disk/node/config", "../node"},
		{filepath.Join(link, "config"), node}, {filepath.Join(link, "conf*"), "."},
	} {
		globs, err := ParseGlobs([]string{c.pattern})
		if err != nil {
			t.Fatal(err)
		}
		if globs.checkSource(filepath.Join(c.source, "config"), true, false) == nil {
			t.Errorf("--exclude %s %s/* stores config", c.pattern, c.source)
		}
		check(t, globs.checkSource(filepath.Join(c.source, "blocks"), true, false))
		reaching := globs.writtenFromAbove(c.source)
		if checkNotMeant(reaching, "config", true) == nil {
			t.Errorf("--exclude %s %s stores config", c.pattern, c.source)
		} else if err := checkNotMeant(reaching, "blocks", true); err != nil {
			t.Errorf("--exclude %s %s: %v", c.pattern, c.source, err)
		}
	}
	var published error
	if globs, _ := ParseGlobs([]string{filepath.Join(top, "li*", "config")}); checkNotMeant(globs.writtenFromAbove(node), "config", true) == nil {
		published = errors.New("a pattern with a wildcard for the link stores config")
	}
	knownbug.Shows(t, "B5563", published)
}
