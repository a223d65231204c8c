package skip

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestEachSkippedTestIsListed(t *testing.T) {
	list := filepath.Join(t.TempDir(), "skipped")
	t.Setenv("HOLDFAST_SKIPPED", list)
	for _, name := range []string{"a", "b"} {
		t.Run(name, func(t *testing.T) {
			Because(t, "it needs "+name)
			t.Error("the test went on")
		})
	}
	want := t.Name() + "/a: it needs a\n" + t.Name() + "/b: it needs b\n"
	if got, err := os.ReadFile(list); string(got) != want {
		t.Errorf("the list is %q: %v", got, err)
	}
}

func TestNoTestIsSkippedInAnotherWay(t *testing.T) {
	repository, plainSkip := os.DirFS("../../.."), regexp.MustCompile(`\b(t|tb|f|s|T)\.Skip(f|Now)?\(`)
	for _, top := range []string{"client", "cmd", "e2e", "internal", "s3"} {
		err := fs.WalkDir(repository, top, func(name string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(name, "_test.go") {
				return err
			}
			text, err := fs.ReadFile(repository, name)
			if plainSkip.Match(text) {
				t.Errorf("%s skips a test silently: use skip.Because", name)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}
