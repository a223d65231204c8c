package promises

import (
	"fmt"
	"io"
	"strings"

	"github.com/ferrowood/holdfast/internal/drill/verdict"
)

// tally sums up a batch, so that a fault that never occurred, or a promise
// that never applied, does not go unseen.
type tally struct {
	seeds   int
	failed  []uint64
	faults  map[string]int // seeds in which each kind occurred
	checked map[string]int // cases, by promise
}

// add counts a seed. Its verdict is nil if it did not finish.
func (t *tally) add(seed uint64, v *verdict.Verdict) {
	if t.seeds++; t.seeds == 1 {
		t.faults, t.checked = map[string]int{}, map[string]int{}
	}
	if v == nil || len(v.Broken()) > 0 {
		t.failed = append(t.failed, seed)
	}
	if v == nil {
		return
	}
	occurred := map[string]bool{}
	for _, f := range v.Faults {
		if !occurred[f.Kind] {
			occurred[f.Kind] = true
			t.faults[f.Kind]++
		}
	}
	for _, f := range v.Findings {
		t.checked[f.Name] += f.Checked
	}
}

func (t *tally) print(w io.Writer) {
	var occurred, absent, checked []string
	for _, kind := range Kinds {
		if seeds := t.faults[kind.Name]; seeds > 0 {
			occurred = append(occurred, fmt.Sprint(kind.Name, " ", seeds))
		} else {
			absent = append(absent, kind.Name)
		}
	}
	for _, p := range verdict.Promises {
		checked = append(checked, fmt.Sprint(p.Name, " ", t.checked[p.Name]))
	}
	fmt.Fprintf(w, "\nseeds with each fault: %s\n", strings.Join(occurred, ", "))
	if len(absent) > 0 {
		fmt.Fprintf(w, "faults that did not occur: %s\n", strings.Join(absent, ", "))
	}
	fmt.Fprintf(w, "cases checked: %s\n%d of %d seeds kept every promise\n", strings.Join(checked, ", "), t.seeds-len(t.failed), t.seeds)
}
