package field

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/wire"
)

func TestPartsCoverTheArchiveOnce(t *testing.T) {
	a := Archive{Seed: 1, Files: 10, Mix: load.Mix{Min: 10, Max: 1000}}
	cids := map[string]int{}
	for _, i := range slices.Concat(a.part(0, 3), a.part(1, 3), a.part(2, 3)) {
		if cids[a.File(i).CID]++; a.size(i) != a.File(i).Size {
			t.Errorf("file %d has %d bytes, not %d", i, a.File(i).Size, a.size(i))
		}
	}
	for i := range a.Files {
		if n := cids[a.File(i).CID]; n != 1 {
			t.Errorf("file %d is in %d parts", i, n)
		}
	}
}

func TestAGroupIsAskedAboutWhenItMayHaveChanged(t *testing.T) {
	a, b, c := wire.Peer{ID: identity.ID{1}}, wire.Peer{ID: identity.ID{2}}, wire.Peer{ID: identity.ID{3}}
	g := &watched{}
	g.update(client.FileReport{Slots: []client.SlotReport{{Host: a.ID, State: "held"}, {Host: b.ID, State: "lost"}}})
	for name, test := range map[string]struct {
		sources []wire.Source
		want    bool
	}{
		"still silent":        {[]wire.Source{{Peer: a}, {Index: 1, Peer: b, Silent: true}}, false},
		"and a former holder": {[]wire.Source{{Peer: a}, {Peer: c}, {Index: 1, Peer: b, Silent: true}}, false},
		"back":                {[]wire.Source{{Peer: a}, {Index: 1, Peer: b}}, true},
		"moved":               {[]wire.Source{{Peer: c}, {Index: 1, Peer: b, Silent: true}}, true},
	} {
		if got := g.differs(wire.Location{Sources: test.sources}); got != test.want {
			t.Errorf("%s: differs is %v", name, got)
		}
	}
}

func TestAKeeperThatForgetsShortensNoWait(t *testing.T) {
	var known lastProofs
	p, host := &Proofs{Ended: map[string][]time.Duration{}, Open: map[string]time.Duration{}}, identity.ID{1}
	for _, step := range [][2]int64{{110, 100}, {170, 160}, {230, 50}, {240, 235}} { // now, and the last proof
		known.advance([]client.SlotReport{{Host: host, LastProof: time.Unix(step[1], 0)}}, time.Unix(step[0], 0), time.Minute, p)
	}
	if !slices.Equal(p.Ended[Name(host)], []time.Duration{60 * time.Second, 75 * time.Second}) || p.Open[Name(host)] != 70*time.Second {
		t.Errorf("%+v", p)
	}
}

func TestUsageIsForOneProcess(t *testing.T) {
	var record bytes.Buffer
	before := map[int]process{1: {"host", 5, 0}, 2: {"host", 9, 0}}
	now := map[int]process{1: {"host", 6, 10 << 20}, 3: {"host", 2, 30 << 20}}
	NewRecorder(&record).add(Event{Usage: &Usage{"m", 10 * time.Second, costs(before, now)}})
	record.WriteString(`{"at":"torn`)
	events, err := decode(nil, &record)
	var table strings.Builder
	PrintUsage(&table, events, time.Time{}, time.Now().Add(time.Hour))
	if got := strings.Join(strings.Fields(table.String()), " "); err != nil || !strings.HasSuffix(got, "host 2 15.00 15.0 20.0 30.0") {
		t.Errorf("%v\n%s", err, &table)
	}
}
