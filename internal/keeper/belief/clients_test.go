package belief

import (
	"testing"

	"github.com/ferrowood/holdfast/internal/format/group"
)

func TestOnlyALossThatIsNewToAClientReplacesItsMark(t *testing.T) {
	at := func(generation uint64) group.Mark { return group.Mark{Generation: generation} }
	g := Of(9, Record{History: Rebuilt, LastLoss: Loss{At: at(5)}, BehindMS: 100})
	for _, c := range []struct {
		name     string
		loss     group.Mark
		behindMS int64
		want     bool
	}{
		{"the client knows of no loss", group.Mark{}, 0, true},
		{"it knows of this one", at(5), 50, false},
		{"it knows of an earlier one, whose clock was fast", at(4), 200, true},
		{"it knows of a later one", at(6), 200, false},
		{"it knows of an earlier one, with a higher number", at(6), 50, true},
	} {
		if got := g.LostSince(c.loss, c.behindMS); got != c.want {
			t.Errorf("%s: %v", c.name, got)
		}
	}
}

func TestAMarkIsBeforeThePastOnlyOnceThatIsFull(t *testing.T) {
	g, c := Of(1<<randomBits, Record{}), Circumstances{}
	first := g.now()
	for range maxPast + 10 {
		if g = g.FollowSet(c); g.Knows(first) == g.IsBeforePast(first) {
			t.Fatalf("with %d generations, both are %v", len(g.r.Past), g.Knows(first))
		}
	}
	if g.Knows(first) || g.IsBeforePast(group.Mark{Generation: g.Number + 1}) {
		t.Error("the first mark must have been dropped, and a later one must count")
	}
}
