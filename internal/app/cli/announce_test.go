package cli

import (
	"slices"
	"strings"
	"testing"
)

// B2300.
func TestOverrulingKeepsTheMembersThatMayHaveTheCatalog(t *testing.T) {
	for _, last := range []string{"keeper announce", "keeper members 1"} { // The keepers may not have finished the second.
		n := newTestNetwork(t)
		older := n.copy()
		for _, line := range []string{"keeper add 127.0.0.1:1", "keeper add 127.0.0.1:4", "keeper add 127.0.0.1:7", "keeper members 3", last} {
			n.run(n.dir, line)
		}
		theirs := n.trust.Set()
		out, err := runIn(t, older, "keeper announce --overrule")
		n.check(err)
		set := n.trust.Set()
		if former := set.Former[len(set.Former)-1]; set.Members != 1 || !slices.Equal(set.Keepers, theirs.Keepers[:3]) || len(former.Left) != 3 {
			t.Fatalf("after %s, the set is %+v", last, set)
		} else if !strings.Contains(out, "keeper remove") {
			t.Errorf("it does not say that some keepers stay: %s", out)
		}
		n.run(older, "keeper remove 127.0.0.1:4")
	}
}
