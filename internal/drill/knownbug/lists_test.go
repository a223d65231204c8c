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

type effect struct {
	name, heading string
	isInReadme    bool
}

// effects are the parts of the known issues, worst first.
var effects = []effect{
	{"loss", "Files can be lost", true},
	{"wrong answer", "An answer can be wrong", true},
	{"misleading", "A file can look safer than it is", true},
	{"repair", "Repair can be late, or stop", false},
	{"requests", "Reads, stores and commands can fail, or cost more", false},
	{"tests", "Gaps in the tests", false},
}

func TestTheListsOfBugsAreUpToDate(t *testing.T) {
	bugs := readBugs(t)
	readme, _, _ := strings.Cut(read(t, "README.md"), knownIssuesHeading)
	pages := map[string]string{"journal/bugs/README.md": index(bugs), "journal/bugs/open.md": knownIssues(bugs), "README.md": readme + worstIssues(bugs)}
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
A *limit* lies outside the promises, or has an argument that no fix is possible. *No bug* means that every promise was kept. The [known issues](open.md) list the open bugs by their effect.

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

// worstIssues is the README's list, of the open bugs that lose data or mislead.
func worstIssues(bugs []bug) string {
	var page strings.Builder
	page.WriteString(knownIssuesHeading + `<!-- Written by "make bug-lists" from the entries in journal/bugs. -->

`)
	if len(openWith(bugs, "loss")) == 0 {
		page.WriteString("No open bug is known to destroy a file. ")
	}
	page.WriteString("Those that lose data or mislead are listed here. [The full list](journal/bugs/open.md) also has those that make a command fail, or that delay or stop a repair, which puts files at risk if it lasts.\n")
	for _, e := range effects {
		if e.isInReadme {
			writeList(&page, "### "+e.heading, "journal/bugs/", openWith(bugs, e.name))
		}
	}
	return page.String()
}

func knownIssues(bugs []bug) string {
	var page strings.Builder
	page.WriteString(`# Known issues
<!-- Written by "make bug-lists" from the entries in this folder. -->

These are all the open bugs, with the worst effects first. Each line links to an entry, which says when it happens and what to do about it, and the [glossary](../../docs/design.md#glossary) explains the words.
`)
	for _, e := range effects {
		writeList(&page, "## "+e.heading, "", openWith(bugs, e.name))
	}
	return page.String()
}

func openWith(bugs []bug, effect string) []bug {
	return slices.DeleteFunc(slices.Clone(bugs), func(b bug) bool { return !b.isOpen() || b.effect != effect })
}

// writeList writes nothing for no bugs. The folder is that of the entries, as seen from the page.
func writeList(page *strings.Builder, heading, folder string, bugs []bug) {
	if len(bugs) > 0 {
		fmt.Fprintf(page, "\n%s\n", heading)
	}
	for _, b := range bugs {
		if b.status == "partly fixed" {
			b.title += " (partly fixed)"
		}
		fmt.Fprintf(page, "- [B%d](%s%s): %s\n", b.number, folder, b.file, b.title)
	}
}

func TestTheReadmeListsTheBugsThatLoseDataOrMisleadAndNoOthers(t *testing.T) {
	const noLoss = "No open bug is known to destroy a file"
	for _, c := range []struct {
		status, effect string
		shows, hides   string
	}{
		{"open", "loss", "### Files can be lost\n- [B7](journal/bugs/b7.md): a title\n", noLoss},
		{"partly fixed", "wrong answer", "### An answer can be wrong\n- [B7](journal/bugs/b7.md): a title (partly fixed)\n", "can be lost"},
		{"open", "misleading", "[B7]", "can be wrong"},
		{"open", "repair", noLoss, "[B7]"},
		{"fixed", "loss", noLoss, "[B7]"},
	} {
		page := worstIssues([]bug{{number: 7, file: "b7.md", title: "a title", status: c.status, effect: c.effect}})
		if !strings.Contains(page, c.shows) || strings.Contains(page, c.hides) {
			t.Errorf("%s, %s: want %q and not %q in:\n%s", c.status, c.effect, c.shows, c.hides, page)
		}
	}
}
