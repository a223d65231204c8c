package knownbug

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	repository = os.DirFS("../../..")

	shown       = regexp.MustCompile(`knownbug\.Shows\([^,]+, "B0*(\d+)"`)
	journalHead = regexp.MustCompile(`\A# B0*(\d+)[:,] .*\n+Status: (fixed|partly fixed|open)\.`)
	knownIssue  = regexp.MustCompile(`(?m)^- \*\*B0*(\d+)`)
)

// Each bug that is open has an expected failure, a journal file that says so, and a known issue. No other bug has any.
func TestTheTestsTheJournalAndTheREADMEAgreeOnWhatIsOpen(t *testing.T) {
	tests, journal, readme := expectedFailures(t), openInJournal(t), knownIssues(t)
	tests["4"] = true // What is left of B4 is tests that time out on a starved machine, which no test can show every time.
	all := map[string]bool{}
	for _, bugs := range []map[string]bool{tests, journal, readme} {
		maps.Copy(all, bugs)
	}
	for _, bug := range slices.Sorted(maps.Keys(all)) {
		if !tests[bug] || !journal[bug] || !readme[bug] {
			t.Errorf("B%s has an expected failure: %v; is open in journal/bugs: %v; is in the README's known issues: %v", bug, tests[bug], journal[bug], readme[bug])
		}
	}
}

func expectedFailures(t *testing.T) map[string]bool {
	bugs := map[string]bool{}
	for _, top := range []string{"client", "cmd", "e2e", "internal"} {
		err := fs.WalkDir(repository, top, func(name string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(name, "_test.go") {
				addAll(bugs, shown, read(t, name))
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return bugs
}

func openInJournal(t *testing.T) map[string]bool {
	bugs := map[string]bool{}
	names, _ := fs.Glob(repository, "journal/bugs/b*.md")
	for _, name := range names {
		if head := journalHead.FindStringSubmatch(read(t, name)); head == nil {
			t.Errorf("%s does not begin with a bug's number and its status", name)
		} else if head[2] != "fixed" {
			bugs[head[1]] = true
		}
	}
	return bugs
}

func knownIssues(t *testing.T) map[string]bool {
	_, section, found := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	if !found {
		t.Error("the README has no known issues")
	}
	section, _, _ = strings.Cut(section, "\n## ")
	bugs := map[string]bool{}
	addAll(bugs, knownIssue, section)
	return bugs
}

func addAll(bugs map[string]bool, pattern *regexp.Regexp, text string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		bugs[match[1]] = true
	}
}

func read(t *testing.T, name string) string {
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}
