package e2e

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	goFileName = regexp.MustCompile("`([\\w/.-]+\\.go)`")
	localLink  = regexp.MustCompile(`\]\(([\w./-]+)(?:#[\w-]+)?\)`)
)

// The documents lead readers to the code, and nothing else notices when a file moves.
// The journal may name files as they were then, so only its links are checked.
func TestDocumentsNameFilesThatExist(t *testing.T) {
	tree := os.DirFS("..")
	var sources []string
	for _, top := range []string{"client", "cmd", "e2e", "internal"} {
		check(t, fs.WalkDir(tree, top, func(name string, _ fs.DirEntry, err error) error {
			sources = append(sources, "/"+name)
			return err
		}))
	}
	for _, pattern := range []string{"README.md", "check/*.md", "docs/*.md", "journal/*.md"} {
		pages, _ := fs.Glob(tree, pattern)
		if len(pages) == 0 {
			t.Errorf("no page matches %s", pattern)
		}
		for _, page := range pages {
			text, err := fs.ReadFile(tree, page)
			check(t, err)
			for _, link := range localLink.FindAllStringSubmatch(string(text), -1) {
				if _, err := fs.Stat(tree, path.Join(path.Dir(page), link[1])); err != nil {
					t.Errorf("%s links to %s, which does not exist", page, link[1])
				}
			}
			for _, name := range goFileName.FindAllStringSubmatch(string(text), -1) {
				exists := slices.ContainsFunc(sources, func(source string) bool { return strings.HasSuffix(source, "/"+name[1]) })
				if !exists && path.Dir(page) != "journal" {
					t.Errorf("%s names %s, which does not exist", page, name[1])
				}
			}
		}
	}
}
