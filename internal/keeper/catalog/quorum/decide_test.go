package quorum

import (
	"slices"
	"testing"
	"time"
)

func TestDecide(t *testing.T) {
	var (
		gone  = status{}
		empty = status{Phase: idle, Nonce: 1}
		old   = status{Phase: idle, Nonce: 2, Log: logEnd{Term: 3, Index: 900}}
		short = status{Phase: idle, Nonce: 3, Log: logEnd{Term: 4, Index: 500}}
		fresh = status{Phase: idle, Nonce: 4, Log: logEnd{Term: 4, Index: 501}}

		working  = status{Phase: led, Cluster: 7}
		electing = status{Phase: leaderless, Cluster: 7}
		arriving = status{Phase: copying, Cluster: 7}
		starting = status{Phase: copying, Cluster: 7, Invited: []uint64{1, 2}}
		founder  = status{Phase: leaderless, Cluster: 7, Invited: []uint64{1, 2}}
		rival    = status{Phase: leaderless, Cluster: 8, Invited: []uint64{1, 2}}
		winner   = status{Phase: led, Cluster: 8}
	)
	// The member that decides is the first.
	for name, c := range map[string]struct {
		view view
		want verdict
	}{
		"a lone member founds at once":                 {view{old}, verdict{step: found}},
		"even the best disk yields to a quorum":        {view{fresh, gone, working}, verdict{step: join, from: 2}},
		"a quorum outranks an invitation":              {view{empty, founder, working}, verdict{step: join, from: 2}},
		"an invitation is followed":                    {view{old, founder, empty}, verdict{step: follow, from: 1}},
		"but only once its founder runs":               {view{old, starting, empty}, verdict{}},
		"and only by those it names":                   {view{short, founder, gone}, verdict{}},
		"the best log founds":                          {view{fresh, short, old}, verdict{step: found}},
		"one entry less does not":                      {view{short, fresh, old}, verdict{}},
		"nor does a longer log of an older term":       {view{old, short, empty}, verdict{}},
		"a first start":                                {view{empty, empty, empty}, verdict{step: found}},
		"a majority waits for the silent":              {view{old, empty, gone}, verdict{step: found, haste: patiently}},
		"and for one that has yet to stop":             {view{old, empty, electing}, verdict{step: found, haste: patiently}},
		"a minority never founds":                      {view{fresh, short, gone, gone, gone}, verdict{}},
		"an election is left to finish":                {view{fresh, electing, electing}, verdict{}},
		"a working member stays":                       {view{working, empty, winner}, verdict{}},
		"a cut-off member waits for the others":        {view{electing, gone, gone}, verdict{}},
		"a survivor makes way for those who restart":   {view{electing, old, gone}, verdict{step: stop, haste: soon}},
		"rival founders both make way":                 {view{electing, rival, gone}, verdict{step: stop, haste: soon}},
		"a rival's guests are not ours":                {view{electing, rival, empty}, verdict{step: stop, haste: soon}},
		"a founder waits for its guests":               {view{founder, empty, old, fresh, short}, verdict{}},
		"and so do its followers":                      {view{electing, founder, old, fresh, short}, verdict{}},
		"however long they take to copy":               {view{electing, arriving, fresh}, verdict{}},
		"a superseded cluster is left at once":         {view{electing, winner, gone}, verdict{step: stop}},
		"a member that its quorum ignores starts over": {view{electing, working, working}, verdict{step: stop, haste: patiently}},
		"and so does an election that never ends":      {view{electing, electing, empty}, verdict{step: stop, haste: patiently}},
	} {
		if got := c.view.decide(0); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestOfEqualLogsOnlyOneFounds(t *testing.T) {
	v := view{{}, {Phase: idle, Nonce: 1}, {Phase: idle, Nonce: 2}}
	if v.decide(1).step != found || v.decide(2).step != wait {
		t.Errorf("verdicts are %+v and %+v", v.decide(1), v.decide(2))
	}
}

func TestAFoundingInvitesTheIdleAndOutranksTheirTerms(t *testing.T) {
	nonces, term := view{
		{Phase: idle, Nonce: 1, Term: 4, Log: logEnd{Term: 4}},
		{Phase: idle, Nonce: 2, Term: 9, Log: logEnd{Term: 3}},
		{Phase: leaderless},
	}.founding()
	if !slices.Equal(nonces, []uint64{1, 2}) || term != 10 {
		t.Errorf("invited %v in term %d", nonces, term)
	}
}

// B1986. A keeper whose whole folder is from before the change has founded a cluster alone, in a later term.
func TestADiskFromBeforeAChangeOfMembersIsNeverTheBest(t *testing.T) {
	alone, changed := leastTerm(3, time.Now().AddDate(100, 0, 0)), leastTerm(4, time.Now())
	v := view{{Phase: idle, Log: logEnd{Term: alone, Index: 5}}, {Phase: idle, Log: logEnd{Term: changed, Index: 70}}}
	if v.best() != 1 {
		t.Error("the catalog would be replaced by the old one")
	}
}
