package identity

import (
	"errors"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

func setOf(signer *Self, number uint64, keepers ...*Self) SignedSet {
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	set := Set{Number: number, Code: code, Deadline: settings.DefaultDeadline}
	for _, k := range keepers {
		set.Keepers = append(set.Keepers, k.ID())
	}
	return SignSet(signer, set)
}

func TestOnlyTheNetworksKeySignsASet(t *testing.T) {
	admin := NewNetwork()
	keeper := admin.Issue(Keeper, Grant{})
	good := setOf(admin, 1, keeper)
	bad := []SignedSet{setOf(keeper, 2, keeper), setOf(NewNetwork(), 2, keeper), setOf(admin, 2), setOf(admin, 0, keeper)}
	for i := range good {
		flipped := slices.Clone(good)
		flipped[i] ^= 1
		bad = append(bad, flipped, good[:max(i, 1)])
	}
	trust := NewTrust(admin.Network())
	for i, set := range bad {
		if changed, err := trust.Adopt(set); changed || err == nil {
			t.Errorf("bad set %d: changed %v, %v", i, changed, err)
		}
	}
	if changed, err := trust.Adopt(good); !changed || err != nil {
		t.Errorf("the good set: changed %v, %v", changed, err)
	}
}

func TestNodesAgreeOnASetInWhateverOrderTheySeeThem(t *testing.T) {
	admin := NewNetwork()
	a, b, c := admin.Issue(Keeper, Grant{}), admin.Issue(Keeper, Grant{}), admin.Issue(Keeper, Grant{})
	// Three copies of the network's folder each sign a set 2.
	sets := []SignedSet{setOf(admin, 1, a, b), setOf(admin, 2, a, b, c), setOf(admin, 2, a), setOf(admin, 2, b)}
	var agreed SignedSet
	for range 2 {
		for first := range sets {
			trust := NewTrust(admin.Network())
			for _, set := range slices.Concat(sets[first:], sets[:first]) {
				if _, err := trust.Adopt(set); err != nil {
					t.Fatal(err)
				}
			}
			if agreed == nil {
				agreed = trust.SignedSet()
			}
			if set := trust.Set(); !trust.SignedSet().Equal(agreed) || set.Number != 2 || len(set.Keepers) != 1 {
				t.Errorf("it ended with %+v", set)
			}
		}
		slices.Reverse(sets)
	}
}

func TestAKeeperIsObeyedFromTheSetThatAddsItUntilOneOmitsIt(t *testing.T) {
	admin := NewNetwork()
	first, added := admin.Issue(Keeper, Grant{FirstSet: 1}), admin.Issue(Keeper, Grant{FirstSet: 2})
	trust, signed := NewTrust(admin.Network()), Sign(added, order{})
	for i, step := range []struct {
		keepers []*Self
		removed bool
	}{{[]*Self{first}, false}, {[]*Self{first, added}, false}, {[]*Self{first}, true}} {
		if _, err := trust.Adopt(setOf(admin, uint64(i+1), step.keepers...)); err != nil {
			t.Fatal(err)
		}
		if _, err := signed.Open(trust); errors.Is(err, ErrRemoved) != step.removed || (err != nil) != step.removed || signed.Void(trust) != step.removed {
			t.Errorf("under set %d, its order gave %v", i+1, err)
		}
		if _, removed, err := signed.OpenPast(trust); removed != step.removed || err != nil {
			t.Errorf("under set %d, its record gave %v, %v", i+1, removed, err)
		}
	}
}

func TestOnlyFormerMembersThatAreNotWaitedForCanKeepAQuorum(t *testing.T) {
	first := Set{Number: 2, Keepers: []ID{{1}, {2}, {3}}, Members: 3}
	others := []ID{{1}, {2}, {4}}
	for name, c := range map[string]struct {
		since   Set
		keepers []ID
		former  []FormerMembers
		want    bool
	}{
		"a plain keeper is added":         {first, []ID{{1}, {2}, {3}, {4}}, nil, false},
		"one member is replaced":          {first, others, []FormerMembers{{3, 3, []uint{0, 1}}}, false},
		"two are":                         {first, others, []FormerMembers{{3, 3, []uint{0}}, {4, 3, []uint{0, 1}}}, true},
		"release 0.1.0 replaces some":     {first, others, nil, true},
		"all were replaced earlier":       {first, first.Keepers, []FormerMembers{{2, 1, nil}}, false},
		"and the catalog is empty":        {Set{}, first.Keepers, []FormerMembers{{2, 1, nil}}, true},
		"an empty one stands in for one":  {Set{}, first.Keepers, []FormerMembers{{2, 1, []uint{0}}}, true},
		"release 0.1.0 may have replaced": {Set{}, first.Keepers, nil, true},
	} {
		if got := (Set{Number: 5, Keepers: c.keepers, Members: 3, Former: c.former}).LeavesQuorum(c.since); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
	for _, set := range []Set{{Number: 1}, {Number: 5, SameMembers: true}} {
		if set.LeavesQuorum(Set{}) {
			t.Errorf("a new network fears a rival under set %d", set.Number)
		}
	}
}
