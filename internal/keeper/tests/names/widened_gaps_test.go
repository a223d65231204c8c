package names_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/keeper/tests/rig"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

// B5027. A leaf whose keys are all deleted leaves its range to a neighbor, which is not written again.
func TestAMendBringsBackNoKeyThatWasDeletedBesideTheLostLeaf(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s, files, removed := rig.NewSwarm(t), numbered("a"), rig.Contents{}
		s.AddWitnesses()
		var deletions []client.Change
		for i := range 600 { // Long keys fill several leaves.
			key := fmt.Sprintf("b%03d%s", i, strings.Repeat("-", 1000))
			removed[key], deletions = "", append(deletions, deletion(key))
		}
		s.Write(s.OpenName("n"), removed)
		s.Write(s.OpenName("n"), files)
		written := nodesAbove(s, "n", "a1999")
		_, err := s.Apply(s.OpenName("n"), deletions...)
		s.Must(err)
		leaf := written[len(written)-1]
		if nodes := nodesAbove(s, "n", "a1999"); nodes[len(nodes)-1].CID != leaf.CID {
			t.Fatal("the deletion has written the leaf again")
		}
		loseNode(s, leaf)

		mend(s, 1)
		if keys, gaps := known(s, "n"); len(gaps) > 0 || keys[len(keys)-1] > "b" {
			t.Errorf("its last key is %.10s: %v", keys[len(keys)-1], gaps.Err())
		}
	})
}
