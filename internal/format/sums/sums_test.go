package sums

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

const stripe = erasure.StripeSize

func TestEveryHonestHostPasses(t *testing.T) {
	for _, code := range []erasure.Code{usual, lanes(2, 4), lanes(2, 6), lanes(4, 12)} {
		g := tag(keyFor(code), noise(6400, 0), noise(65536, 0), noise(stripe, 0), noise(stripe+1, 0), noise(1_000_000, 0))
		for index := range code.N {
			h := g.host(index)
			for round := range 20 {
				if err := g.Check(g.rows, index, seedOf(round), h.answer(t, seedOf(round))); err != nil {
					t.Fatalf("%v, host %d: %v", code, index, err)
				}
			}
		}
	}
}

func TestAHostPassesWithSeveralTilesAndSeveralStripesOfTags(t *testing.T) {
	g := tag(keyFor(usual), noise(300*stripe+777, 0), noise(2*stripe, 0))
	if stripes := g.tags.Entry.Layout().Stripes(); stripes != 2 {
		t.Fatalf("the tag file has %d stripes", stripes)
	}
	for _, index := range []int{0, 7, 23} {
		h := g.host(index)
		for round := range 300 {
			if err := g.Check(g.rows, index, seedOf(round), h.answer(t, seedOf(round))); err != nil {
				t.Fatalf("host %d, round %d: %v", index, round, err)
			}
		}
	}
}

func TestRebuiltTagsAreTheSame(t *testing.T) {
	g, coder, shares := tag(keyFor(usual), noise(3<<20, 0)), must(erasure.For(usual)), make([][]byte, usual.N)
	for helper := 1; helper <= usual.D; helper++ { // Seven of these are stand-ins.
		block := g.tags.blocks[helper][0]
		shares[helper] = make([]byte, coder.ShareSize(len(block)))
		must(0, coder.Share(shares[helper], block, helper, 0))
	}
	clear(g.tags.blocks[0][0])
	must(0, coder.Regenerate(g.tags.blocks[0][0], shares, 0))
	if passed := g.passes(truthful, 0, 100); passed != 100 {
		t.Errorf("%d of 100 sums passed", passed)
	}
}

func TestASumFailsWheneverAMerkleProofWouldFindDamage(t *testing.T) {
	const index = 12
	g := tag(keyFor(usual), noise(70_000, 0), noise(5*stripe+999, 0))
	for damaged, f := range g.files {
		l, d, found := f.Entry.Layout(), f.shelve(index), 0
		for round := range 500 {
			// One byte of the body is wrong. Whether a Merkle proof has its cell is read off the proof of the sound slot.
			seed, at := seedOf(round), int64(round)*7919%l.Body()
			cell := d[l.BodyAt():][at/merkle.CellSize*merkle.CellSize : min((at/merkle.CellSize+1)*merkle.CellSize, l.Body())]
			if !bytes.Contains(must(d.open().Prove(seed, f.Offset)), cell) {
				continue
			}
			found++
			lie := func(file int, s slot.Symbol, symbol, tag []byte) ([]byte, []byte) {
				if file != damaged {
					return symbol, tag
				}
				start := int64(s.Lane * len(symbol))
				if l.Stripes() > 1 {
					start = l.BlockRanges(s.Stripe)[s.Lane].From
				}
				if at >= start && at < start+int64(len(symbol)) {
					symbol = slices.Clone(symbol)
					symbol[at-start] ^= 1
				}
				return symbol, tag
			}
			if err := g.Check(g.rows, index, seed, g.answerOf(lie, index, seed)); !errors.Is(err, ErrBadSum) {
				t.Fatalf("file %d, byte %d: %v", damaged, at, err)
			}
		}
		if found == 0 {
			t.Errorf("no proof had a damaged cell of file %d", damaged)
		}
	}
}

func TestAnHonestHostAdmitsDamageAndSumsTheRest(t *testing.T) {
	g := tag(keyFor(usual), noise(70_000, 0), noise(70_000, 1))
	h := g.host(3)
	h.slots[0][g.rows[0].Entry.Layout().BodyAt()] ^= 1
	p := must(NewProver(h.tags.open(), g.rows, seedOf(1)))
	if err := p.Add(h.slots[0].open(), g.rows[0].Offset); !errors.Is(err, slot.ErrDamaged) {
		t.Errorf("a damaged slot: %v", err)
	}
	must(0, p.Add(h.slots[1].open(), g.rows[1].Offset))
	if err := p.Add(h.slots[1].open(), g.rows[1].Offset); err == nil {
		t.Error("a slot was added twice")
	}
	if err := g.Check(g.rows[1:], 3, seedOf(1), p.Answer()); err != nil {
		t.Error(err)
	}
}

func TestDamagedTagsAreNoDamageToASlot(t *testing.T) {
	g := tag(keyFor(usual), noise(70_000, 0))
	h := g.host(3)
	h.tags[g.tags.Entry.Layout().BodyAt()] ^= 1
	err := must(NewProver(h.tags.open(), g.rows, seedOf(1))).Add(h.slots[0].open(), 0)
	if !errors.Is(err, ErrNoTags) || errors.Is(err, slot.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestAHostPassesAfterAnEarlierRowIsStruck(t *testing.T) {
	g := tag(keyFor(usual), noise(3<<20, 0), noise(1<<20, 0), noise(2<<20, 0))
	h := g.host(12)
	for round := range 100 {
		if err := g.Check(g.rows[1:], 12, seedOf(round), h.answer(t, seedOf(round), 1, 2)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAFileIsTaggedOnlyIfItEncodesToItsRoot(t *testing.T) {
	good, data := encode(usual, noise(70_000, 0), 0), noise(1<<20, 0)
	next := encode(usual, data, good.End()).Place
	otherRoot, sparse := next, slices.Concat(data, make([]byte, stripe))
	otherRoot.Entry.Root[0] ^= 1
	for name, c := range map[string]struct {
		place group.Place
		read  []byte
		want  error
	}{
		"zeros from liars":      {next, make([]byte, len(data)), slot.ErrNotContent},
		"wrongly encoded":       {otherRoot, data, slot.ErrMiscoded},
		"a stripe of zeros":     {encode(usual, sparse, next.Offset).Place, sparse, ErrNotCovered},
		"under another code":    {encode(lanes(2, 4), data, next.Offset).Place, data, ErrNotCovered},
		"a file of a few bytes": {encode(usual, data[:64], next.Offset).Place, data[:64], ErrNotCovered},
	} {
		tagger := keyFor(usual).NewTagger()
		must(0, tagger.Add(good.Place, bytes.NewReader(good.data)))
		before := tagger.Content()
		if err := tagger.Add(c.place, bytes.NewReader(c.read)); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
		if len(tagger.Rows()) != 1 || !bytes.Equal(tagger.Content(), before) {
			t.Errorf("%s: the refused file changed the tags", name)
		}
		if tagger.Add(good.Place, bytes.NewReader(good.data)) == nil {
			t.Errorf("%s: a file was tagged twice", name)
		}
	}
}

func TestWhatStaysOnMerkleProofs(t *testing.T) {
	for _, c := range []struct {
		entry slot.Entry
		want  bool
	}{
		{slot.Entry{Code: usual, Size: 65536}, true},
		{slot.Entry{Code: usual, Size: stripe + 1}, true},
		{slot.Entry{Code: usual, Size: slot.MaxFileSize}, true},
		{slot.Entry{Code: usual, Size: 1 << 20, Kind: slot.Part}, true},
		{slot.Entry{Code: usual}, false},
		{slot.Entry{Code: usual, Size: 1}, false},
		{slot.Entry{Code: usual, Size: 6401}, false},
		{slot.Entry{Code: usual, Size: 1 << 20, Kind: slot.Version, Param: 1}, false},
		{slot.Entry{Code: must(erasure.NewCode(erasure.ReedSolomon, 8, 24)), Size: 1 << 20}, false},
		{slot.Entry{Code: lanes(13, 32), Size: 1 << 20}, false}, // Its last data symbols are all padding.
		{slot.Entry{Size: 1 << 20}, false},
	} {
		if got := Covers(c.entry); got != c.want {
			t.Errorf("%d bytes of kind %d under %v: covered is %v", c.entry.Size, c.entry.Kind, c.entry.Code, got)
		}
	}
}
