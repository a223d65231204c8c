package group

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// The files under testdata are frozen: if a test here fails, shelves and
// catalogs have become unreadable. Add to them, but never change them.

func samples(t testing.TB, folder string) map[string][]byte {
	byName := map[string][]byte{}
	for _, path := range must(filepath.Glob(filepath.Join("testdata", folder, "*"))) {
		byName[filepath.Base(path)] = must(os.ReadFile(path))
	}
	if len(byName) == 0 {
		t.Fatalf("no samples in testdata/%s", folder)
	}
	return byName
}

func TestFrozenLists(t *testing.T) {
	lists := samples(t, "lists")
	for name, b := range lists {
		if _, err := DecodeList(b); (err == nil) != strings.HasPrefix(name, "good-") {
			t.Errorf("%s: %v", name, err)
		}
	}
	encoded := lists["good-forty-files.bin"]
	if !slices.Equal(must(DecodeList(encoded)), sampleList(40)) {
		t.Error("the list means something else now")
	}
	if !bytes.Equal(ProveList(encoded, sampleSeed), must(os.ReadFile("testdata/list-proof.bin"))) {
		t.Error("the list has another proof now")
	}
}

var (
	sampleSeed     = slot.Seed{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
	sampleID       = ID{0xAB, 15: 0xCD}
	sampleContents = Contents{List: slot.Hash{0x11, 31: 0x22}, Files: 40, Bytes: 780_000, Span: 1 << 19, End: 1 << 20}
	sampleMark     = Mark{Generation: 1<<32 | 7, Revision: 1234}
	sampleLabel    = Label{Mark: sampleMark, Shelf: ShelfID{Group: sampleID, Index: 3}, Code: sampleCode, Host: identity.ID{0x33, 31: 0x44}, Order: 5}
	sampleSeal     = Seal{Mark: sampleMark, Group: sampleID, Contents: sampleContents}
	sampleRecord   = Record{
		ID: sampleID, Code: sampleCode, Version: 9, Stage: Sealed, Owner: 77, Contents: sampleContents,
		Seats: []Seat{{Host: 1, Since: 1}, {Host: 300, Since: 1}, {Host: Vacant}, {Host: 70_000, Since: 5}},
		Faults: []Fault{
			{Index: 1, Kind: Late, UnixMS: 1_800_000_000_000, Seed: sampleSeed},
			{Index: 3, Kind: Holed, UnixMS: 1_800_000_000_001, Holes: []int64{8192}, ExtraSources: []HostNum{4}},
		},
		WriteOffs: WriteOffs{{Offset: 4096, Cause: Miscoded, Slots: Indexes{0b1000}}, {Offset: 16384, Cause: 2, Slots: AllIndexes(4)}},

		Uncommitted: 12_288, ChosenBy: &identity.ID{0x55, 31: 0x66}, Partial: []int64{8192},
	}
)

func TestFrozenRecords(t *testing.T) {
	frozen := samples(t, "records")
	for name, want := range map[string]any{"mark": sampleMark, "label": sampleLabel, "seal": sampleSeal, "record": sampleRecord} {
		got := reflect.New(reflect.TypeOf(want))
		if err := codec.Unmarshal(frozen[name+".cbor"], got.Interface()); err != nil || !reflect.DeepEqual(got.Elem().Interface(), want) {
			t.Errorf("%s reads as %+v: %v", name, got.Elem(), err)
		}
		if !bytes.Equal(codec.MustMarshal(want), frozen[name+".cbor"]) {
			t.Errorf("%s is written in another way now", name)
		}
	}
}

func TestFrozenSignatures(t *testing.T) {
	keys := must(os.ReadFile("testdata/network.bin"))
	network := identity.Network{Key: identity.ID(keys), Recovery: identity.ID(keys[32:])}
	trust := identity.NewAnyone(network).Trust()
	for name, b := range samples(t, "labels") {
		var signed identity.Signed[Label]
		if err := codec.Unmarshal(b, &signed); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if label, err := signed.Open(trust); (err == nil) != strings.HasPrefix(name, "good-") || err == nil && label != sampleLabel {
			t.Errorf("%s opens as %+v: %v", name, label, err)
		}
	}
}

func TestCloneSharesNothing(t *testing.T) {
	before := codec.MustMarshal(sampleRecord)
	c := sampleRecord.Clone()
	if !reflect.DeepEqual(*c, sampleRecord) {
		t.Errorf("the clone is %+v", c)
	}
	c.Seats[0].Host++
	c.Faults[1].Holes[0]++
	c.Faults[1].ExtraSources[0]++
	c.WriteOffs[0].Slots[0]++
	if !bytes.Equal(codec.MustMarshal(sampleRecord), before) {
		t.Error("a change to the clone reached the record")
	}
}
