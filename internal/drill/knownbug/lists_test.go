package knownbug

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "write the lists of bugs, instead of checking them")

// bug is the head of an entry in journal/bugs.
type bug struct {
	number                      int
	file, title, status, effect string
	isUnreproduced              bool // Nobody can make it happen again, so it has no test.
}

func (b bug) isOpen() bool { return b.status == "open" || b.status == "partly fixed" }

var entryHead = regexp.MustCompile(`\A# B0*(\d+)[:,] (.*)\n+Status: (fixed|partly fixed|open|limit|no bug)\.(?: Effect: ([a-z ]+)\.)?( Not reproduced\.)?`)

type effect struct{ name, heading string }

// effects are the parts of the known issues, worst first.
var effects = []effect{
	{"loss", "Files can be lost"},
	{"wrong answer", "An answer can be wrong"},
	{"misleading", "A file can look safer than it is"},
	{"repair", "Repair can be late, or stop"},
	{"requests", "Reads, stores and commands can fail, or cost more"},
	{"tests", "Gaps in the tests"},
}

func TestTheListsOfBugsAreUpToDate(t *testing.T) {
	bugs := readBugs(t)
	readme, _, _ := strings.Cut(read(t, "README.md"), knownIssuesHeading)
	pages := map[string]string{"journal/bugs/README.md": index(bugs), "README.md": readme + knownIssues(bugs)}
	for name, text := range pages {
		if *update {
			if err := os.WriteFile(path.Join(root, name), []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if read(t, name) != text {
			t.Errorf("%s is out of date: run make bug-lists", name)
		}
	}
}

func readBugs(t *testing.T) (bugs []bug) {
	names, _ := fs.Glob(repository, "journal/bugs/b*.md")
	for _, name := range names {
		head := entryHead.FindStringSubmatch(read(t, name))
		if head == nil {
			t.Errorf("%s does not begin with a bug's number, its title and its status", name)
			continue
		}
		number, _ := strconv.Atoi(head[1])
		bugs = append(bugs, bug{number, path.Base(name), head[2], head[3], head[4], head[5] != ""})
	}
	slices.SortStableFunc(bugs, func(a, b bug) int { return a.number - b.number })
	return bugs
}

func index(bugs []bug) string {
	var page strings.Builder
	page.WriteString(`# Bugs
<!-- Written by "make bug-lists" from the entries in this folder. -->

One entry for each bug: how it showed, what caused it, how it was fixed, what that cost, and which test shows it. Some numbers were never used.
A *limit* lies outside the promises, or has an argument that no fix is possible. *No bug* means that every promise was kept. The [known issues](../../README.md#known-issues) list the open bugs by their effect.

| | what happened | status |
|---|---|---|
`)
	for _, b := range bugs {
		if b.isOpen() || b.status == "limit" {
			b.status = "**" + b.status + "**"
		}
		fmt.Fprintf(&page, "| [B%d](%s) | %s | %s |\n", b.number, b.file, b.title, b.status)
	}
	return page.String()
}

// knownIssuesHeading begins the last section of the README.
const knownIssuesHeading = "## Known issues\n"

// knownIssues is the README's list of every open bug.
func knownIssues(bugs []bug) string {
	var page strings.Builder
	page.WriteString(knownIssuesHeading + `<!-- Written by "make bug-lists" from the entries in journal/bugs. -->

These are all the open bugs, worst first. Each links to an entry that says when it happens and what to do about it.
A *shelf* holds one host's slots of files that share their hosts, and the *catalog* is the keepers' record of them. The [glossary](docs/design.md#glossary) has the other words.
`)
	for _, e := range effects {
		writeList(&page, e.heading, openWith(bugs, e.name))
	}
	return page.String()
}

func openWith(bugs []bug, effect string) []bug {
	return slices.DeleteFunc(slices.Clone(bugs), func(b bug) bool { return !b.isOpen() || b.effect != effect })
}

// writeList writes nothing for no bugs.
func writeList(page *strings.Builder, heading string, bugs []bug) {
	if len(bugs) > 0 {
		fmt.Fprintf(page, "\n### %s\n", heading)
	}
	for _, b := range bugs {
		if b.status == "partly fixed" {
			b.title += " (partly fixed)"
		}
		fmt.Fprintf(page, "- [B%d](journal/bugs/%s): %s\n", b.number, b.file, b.title)
	}
}

func TestTheReadmeListsEveryOpenBugWorstFirst(t *testing.T) {
	page := knownIssues([]bug{
		{number: 1, file: "b1.md", title: "a judge errs", status: "open", effect: "tests"},
		{number: 2, file: "b2.md", title: "a store fails", status: "fixed", effect: "requests"},
		{number: 3, file: "b3.md", title: "a repair stops", status: "open", effect: "repair"},
		{number: 4, file: "b4.md", title: "a file is lost", status: "partly fixed", effect: "loss"},
		{number: 5, file: "b5.md", title: "a thief wins", status: "limit", effect: "loss"},
	})
	const want = `

### Files can be lost
- [B4](journal/bugs/b4.md): a file is lost (partly fixed)

### Repair can be late, or stop
- [B3](journal/bugs/b3.md): a repair stops

### Gaps in the tests
- [B1](journal/bugs/b1.md): a judge errs
`
	if !strings.HasSuffix(page, want) || strings.Count(page, "###") != 3 {
		t.Errorf("want these lists and no others:%s\nin:\n%s", want, page)
	}
}
