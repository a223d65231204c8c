package knownbug

import (
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const root = "../../.."

var (
	repository = os.DirFS(root)

	shown = regexp.MustCompile(`knownbug\.Shows\([^,]+, "B0*(\d+)"`)
	saved = regexp.MustCompile(`"Bug": "B?(.*)"`)
)

// An open bug has a test that is expected to fail, and a fixed one has none. A limit may have one.
func TestTheTestsAndTheJournalAgreeOnWhatIsOpen(t *testing.T) {
	tests := expectedFailures(t)
	tests["4"] = true // What is left of B4 is tests that time out on a starved machine, which no test can show every time.
	unexplained := maps.Clone(tests)
	for _, b := range readBugs(t) {
		if b.isOpen() || b.status == "limit" {
			delete(unexplained, strconv.Itoa(b.number))
		}
		if b.isOpen() && !b.isUnreproduced && !tests[strconv.Itoa(b.number)] {
			t.Errorf("B%d is open in journal/bugs, but no test or saved plan shows it", b.number)
		}
		if b.isOpen() && !slices.ContainsFunc(effects, func(e effect) bool { return e.name == b.effect }) {
			t.Errorf("%s needs \"Effect: NAME.\" after its status, with a name from %v", b.file, effects)
		}
	}
	for _, number := range slices.Sorted(maps.Keys(unexplained)) {
		t.Errorf("B%s has an expected failure, but is not open in journal/bugs", number)
	}
}

func expectedFailures(t *testing.T) map[string]bool {
	bugs := map[string]bool{}
	for _, top := range []string{"client", "cmd", "e2e", "internal", "s3"} {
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
	plans, _ := fs.Glob(repository, ".ci/known-failures/*.json")
	for _, name := range plans {
		addAll(bugs, saved, read(t, name))
	}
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
