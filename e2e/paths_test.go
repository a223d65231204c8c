package e2e

import (
	"io/fs"
	"maps"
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

var (
	declaredCall   = regexp.MustCompile(`Path: "/v\d+/([\w/-]+)"`)
	documentedCall = regexp.MustCompile("`([\\w/-]+)`")
)

func TestTheDesignListsEveryCallBetweenNodes(t *testing.T) {
	tree := os.DirFS("..")
	design, err := fs.ReadFile(tree, "docs/design.md")
	check(t, err)
	_, table, _ := strings.Cut(string(design), "| in order to | calls |")
	table, _, _ = strings.Cut(table, "\n\n")
	documented := map[string]bool{}
	for _, call := range documentedCall.FindAllStringSubmatch(table, -1) {
		documented[call[1]] = true
	}
	undeclared := maps.Clone(documented)
	check(t, fs.WalkDir(tree, "internal", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(tree, name)
		for _, call := range declaredCall.FindAllStringSubmatch(string(source), -1) {
			if delete(undeclared, call[1]); !documented[call[1]] {
				t.Errorf("docs/design.md lacks the call %s of %s", call[1], name)
			}
		}
		return err
	}))
	for _, call := range slices.Sorted(maps.Keys(undeclared)) {
		t.Errorf("docs/design.md lists the call %s, which does not exist", call)
	}
}
