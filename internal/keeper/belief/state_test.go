package belief

import (
	"encoding/hex"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

var (
	noon       = time.UnixMilli(1e12)
	host, away = identity.ID{1}, identity.ID{2}
)

func tallyOf(mark group.Mark, holder identity.ID) group.Tally {
	return group.Tally{Signed: mark, Complete: mark, MostSeats: 1, Holders: group.Holders{{Host: holder, Seats: 1}}}
}

// around returns the circumstances of a catalog in which one host has a seat.
func around(g Generation) Circumstances {
	return Circumstances{Now: noon, Deadline: settings.DefaultDeadline, Tally: func() group.Tally { return tallyOf(g.now(), host) }}
}

func founded() Generation {
	g := Generation{}.Begin(around(Generation{}))
	g.Found()
	g.Revision = 10
	return g
}

// followSet takes g as begun under a set of two keepers, and follows that with one that keeps some of them.
func followSet(t *testing.T, kept int) func(*Generation) {
	admin, _ := identity.NewNetworkKeys()
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	set := identity.Set{Number: 1, Keepers: []identity.ID{{8}, {9}}, Members: 1, Code: code, Deadline: settings.DefaultDeadline}
	first := identity.SignSet(admin, set)
	set.Number, set.Keepers = 2, set.Keepers[:kept]
	if _, err := admin.Trust().Adopt(identity.SignSet(admin, set)); err != nil {
		t.Fatal(err)
	}
	return func(g *Generation) {
		c := around(*g)
		c.Trust, g.r.Set = admin.Trust(), first
		*g = g.FollowSet(c)
	}
}

// The table is that of the package's comment. Every run of up to four events is held to it.
func TestEachEventLeadsToTheStateInTheTable(t *testing.T) {
	const settles = Lost + 1
	events := []struct {
		name  string
		do    func(*Generation)
		loses bool
		to    [4]State // from New, CatchingUp, Sound and Lost
	}{
		{"restart", func(g *Generation) { *g = g.Restart(around(*g)) }, false, [4]State{New, CatchingUp, CatchingUp, CatchingUp}},
		{"fall behind", func(g *Generation) { *g = g.FallBehind(around(*g), Memory{}) }, true, [4]State{CatchingUp, CatchingUp, CatchingUp, CatchingUp}},
		{"remove a keeper", followSet(t, 1), false, [4]State{New, CatchingUp, CatchingUp, CatchingUp}},
		{"remove none", followSet(t, 2), false, [4]State{New, CatchingUp, Sound, Lost}},
		{"end the wait", func(g *Generation) { g.EndWait(nil) }, false, [4]State{New, CatchingUp, Sound, Lost}},
		{"found", (*Generation).Found, false, [4]State{Sound, settles, Sound, Lost}},
		{"give the word", func(g *Generation) { g.GiveWord() }, false, [4]State{New, settles, Sound, Lost}},
		{"count a loss", func(g *Generation) { g.CountLoss(WaitEnded) }, true, [4]State{CatchingUp, CatchingUp, Lost, Lost}},
	}
	var walk func(g Generation, lost bool, path []string)
	walk = func(g Generation, lost bool, path []string) {
		for _, e := range events {
			if g.State() == New && e.name == "give the word" {
				continue // No keeper does: it founds the catalog, or counts a loss first.
			}
			next, lost, path, want := g, lost || e.loses, append(slices.Clone(path), e.name), e.to[g.State()]
			if e.do(&next); want == settles && lost {
				want = Lost
			} else if want == settles {
				want = Sound
			}
			if next.State() != want || next.WasLost() != lost {
				t.Fatalf("after %q the state is %d, not %d, and lost is %v", path, next.State(), want, next.WasLost())
			} else if len(path) < 4 {
				walk(next, lost, path)
			}
		}
	}
	walk(Generation{}.Begin(around(Generation{})), false, nil)
}

func TestOnlyALossEndsBeliefInNamesHeads(t *testing.T) {
	g := founded()
	g.CountLoss(FilesStruck)
	first, how := g.LastLoss(), g.HowLost()
	if g = g.Restart(around(g)); g.LastLoss() != first || g.UnbrokenSinceLoss() {
		t.Errorf("after a restart, the loss is %v, and unbroken is %v", g.LastLoss(), g.UnbrokenSinceLoss())
	}
	if g = g.FallBehind(around(g), Memory{}); g.LastLoss() == first || g.HowLost() != how {
		t.Errorf("after another loss, the last is %v, and the cause %q", g.LastLoss(), g.HowLost())
	}
}

func TestAHostOfLostHistoryIsMissedUntilItHasShownItsShelves(t *testing.T) {
	g := founded()
	later := group.Mark{Generation: g.Number, Revision: g.Revision + 1}
	m := Memory{Mark: later, Tally: tallyOf(later, away)}
	m.Tally.MostSeats++
	if g.AccountsFor(m) {
		t.Fatal("a later mark is no news")
	}
	if g = g.FallBehind(around(g), m); !g.AccountsFor(m) || !g.Forgot(later) || !g.FearsRival() || !g.Awaited().Holders.Has(away) {
		t.Fatalf("it caught up as %+v", g)
	}
	g.GiveWord()
	if g = g.Restart(around(g)); !slices.Equal(g.Forgotten(), []identity.ID{away}) {
		t.Errorf("after the word and a restart, it misses %v", g.Forgotten())
	}
	if g.NoteShown([]identity.ID{host}) || !g.NoteShown([]identity.ID{away}) || len(g.Forgotten()) > 0 {
		t.Errorf("it still misses %v", g.Forgotten())
	}
}

func TestAnAwaitedHostWithAnEmptyDiskIsNotHeard(t *testing.T) {
	old := founded()
	g := old.Restart(around(old))
	if g.KeptItsDisk(host, false, g.Number) {
		t.Error("a host with only new shelves has kept its disk")
	}
	if !g.KeptItsDisk(host, true, g.Number) || !g.KeptItsDisk(host, false, old.Number) || !g.KeptItsDisk(away, false, g.Number) {
		t.Error("a host with a tally, an old shelf or no seat has not")
	}
}

func TestWitnessesAreNotReplacedByAStaleChoice(t *testing.T) {
	g, first, second := founded(), group.Holders{{Host: host, Seats: 1}}, group.Holders{{Host: away, Seats: 1}}
	if !g.SetWitnesses(nil, first, nil, noon) || g.SetWitnesses(nil, second, nil, noon) || !slices.Equal(g.Witnesses(), first) {
		t.Errorf("the witnesses are %v", g.Witnesses())
	}
}

// The bytes are those that the catalog wrote while the record's fields were the generation's own.
func TestAGenerationIsStoredAsItAlwaysWas(t *testing.T) {
	const want = "b201070241010306040505f50681a20103020407a20103020408a401f502a501a20100020002a201000200030004f605f6030804f509a30101020903" +
		"f60a0a0b0b0c0c0d818258200100000000000000000000000000000000000000000000000000000000000000010e8158200200000000000000000000" +
		"0000000000000000000000000000000000000000000f03181ea201a201030204020d1820818258200100000000000000000000000000000000000000" +
		"0000000000000000000000000118210e"
	mark, list := group.Mark{Generation: 3, Revision: 4}, group.Holders{{Host: host, Seats: 1}}
	g := Of(7, Record{
		Set: identity.SignedSet{1}, Continues: 6, Resumed: 5, WentBack: true, Past: []group.Mark{mark}, Restarted: mark,
		Wait: Wait{Over: true, Began: 8, MayHaveRival: true}, Word: Word{State: Suspended, Lapsed: 9},
		LossMS: 10, FirstLossMS: 11, BehindMS: 12, Witnesses: list, Forgotten: []identity.ID{away},
		History: Rebuilt, LastLoss: Loss{At: mark, Draw: 13}, Former: list, ListedMS: 14,
	})
	data := codec.MustMarshal(g)
	if got := hex.EncodeToString(data); got != want {
		t.Errorf("it is stored as %s", got)
	}
	var back Generation
	if err := codec.Unmarshal(data, &back); err != nil || !reflect.DeepEqual(back, g) {
		t.Errorf("it reads back as %+v: %v", back, err)
	}
}
