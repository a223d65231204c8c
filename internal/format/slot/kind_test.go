package slot

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
)

const stripeSize = erasure.StripeSize

func encodeAs(entry Entry, data []byte) file {
	entry.Code, entry.Size = rs(2, 4), int64(len(data))
	f := file{data: data, bodies: make([][]byte, entry.Code.N)}
	f.Head = must(EncodeAs(entry, bytes.NewReader(data), f.collect))
	return f
}

// inParts returns a file's parts and, last, their list.
func inParts(data []byte, partSize int) (all []file) {
	var ids []byte
	for part := range slices.Chunk(data, partSize) {
		all = append(all, encodeAs(PartAt(int64(len(all)*partSize)), part))
		ids = append(ids, all[len(all)-1].CID[:]...)
	}
	return append(all, encodeAs(ListOfParts(int64(partSize)), ids))
}

// checkAll checks all of f's bytes as those of an entry.
func (f file) checkAll(e Entry) error {
	v, err := NewVerifier(e, f.Tree)
	for i := int64(0); err == nil && i < stripes(e.Size); i++ {
		err = v.Check(i, part(f.data, int(i), stripeSize))
	}
	return err
}

func TestPartsAreNodesOfTheWholeFilesTree(t *testing.T) {
	const partSize, partHeight = 4 * stripeSize, 10
	for _, size := range []int{partSize + 1, partSize + 1024, partSize + stripeSize, 2 * partSize, 2*partSize + 2*stripeSize + 1, 5*partSize - 1} {
		data := randomBytes(size)
		all := inParts(data, partSize)
		list := all[len(all)-1]
		if !bytes.Equal(list.data, newPlainTree(data).height(partHeight)) || !bytes.Equal(list.CID[:], plainHash(data)) {
			t.Errorf("%d bytes: the IDs are not those of BLAKE3", size)
		}
		for i, f := range all {
			if err := errors.Join(f.checkAll(f.Entry), verify(f.shelve(t, 3))); err != nil {
				t.Errorf("%d bytes, entry %d: %v", size, i, err)
			}
		}
	}
}

// Cells stand in for parts here, as a list of two stripes names 2 TiB.
func TestALongListIsCheckedStripeByStripe(t *testing.T) {
	data := randomBytes(stripeSize/32*1024 + 1)
	list := encodeAs(ListOfParts(DefaultPartSize), newPlainTree(data).height(0))
	if err := list.checkAll(list.Entry); err != nil || list.Layout().Stripes() != 2 || !bytes.Equal(list.CID[:], plainHash(data)) {
		t.Fatalf("the list does not lead to the file's ID: %v", err)
	}
	for _, at := range []int{0, len(list.data) - 1} {
		list.data[at]++
		if err := list.checkAll(list.Entry); !errors.Is(err, ErrNotContent) {
			t.Errorf("with byte %d changed: %v", at, err)
		}
		list.data[at]--
	}
}

func TestBytesPassOnlyAsTheirOwnKindAndAtTheirOwnStart(t *testing.T) {
	for _, partSize := range []int64{stripeSize, 2 * stripeSize} {
		for _, f := range append(inParts(randomBytes(2*int(partSize)), int(partSize)), encodeAs(Entry{}, randomBytes(int(partSize)))) {
			for _, as := range []Entry{{}, PartAt(0), PartAt(partSize), PartAt(1 << 42), ListOfParts(partSize)} {
				claimed := f.Entry
				claimed.Kind, claimed.Param = as.Kind, as.Param
				if err := f.checkAll(claimed); (err == nil) != (claimed == f.Entry) {
					t.Errorf("kind %d with %d, checked as kind %d with %d: %v", f.Kind, f.Param, as.Kind, as.Param, err)
				}
				if _, err := ReadHead(bytes.NewReader(Head{claimed, f.Roots, f.Tree}.Encode()), claimed); (err == nil) != (claimed == f.Entry) {
					t.Errorf("the root of kind %d with %d, claimed for kind %d with %d: %v", f.Kind, f.Param, as.Kind, as.Param, err)
				}
			}
		}
	}
}

// From 4 TiB on, the numbers of a part's cells have over 32 bits.
func TestAPartFarIntoItsFile(t *testing.T) {
	data := randomBytes(2*stripeSize - 5)
	for _, start := range []int{1 << 32, 1<<42 - 2*stripeSize, 1 << 42, 1<<50 - 2*stripeSize} {
		heights := newPlainTreeFrom(data, start/1024).heights
		want := plainParent(heights[len(heights)-1])
		if got := encodeAs(PartAt(int64(start)), data).CID; !bytes.Equal(got[:], want) {
			t.Errorf("the part at %d has the wrong ID", start)
		}
	}
}

func TestImpossibleEntriesAreRefused(t *testing.T) {
	for name, e := range map[string]Entry{
		"an unknown kind":             {Kind: 'X', Size: 1},
		"an empty part":               {Kind: Part},
		"a part that is no subtree":   {Kind: Part, Param: 2, Size: 2*stripeSize + 1},
		"a part over 2 GiB":           {Kind: Part, Size: maxShortSize + 1},
		"a list of one part":          {Kind: PartList, Param: 1, Size: 32},
		"a list with half an ID":      {Kind: PartList, Param: 1, Size: 80},
		"a list of empty parts":       {Kind: PartList, Size: 64},
		"parts of three stripes each": {Kind: PartList, Param: 3, Size: 64},
		"version zero":                {Kind: Version, Size: 1},
		"an empty version":            {Kind: Version, Param: 1},
	} {
		e.Code = rs(2, 4)
		if _, err := DecodeEntry(e.Append(nil)); err == nil || e.Validate() == nil {
			t.Errorf("%s passed", name)
		}
	}
}

func TestFrozenPartsAreStillWrittenTheSame(t *testing.T) {
	data, frozen := sampleFile().data, samples(t, "slots")
	for name, f := range map[string]file{
		"good-part.bin":          encodeAs(PartAt(3*DefaultPartSize), data),
		"good-list-of-parts.bin": encodeAs(ListOfParts(DefaultPartSize), data[:96]),
	} {
		if !bytes.Equal(f.shelve(t, sampleIndex).bytes[shelfStart:], frozen[name]) {
			t.Errorf("%s differs", name)
		}
	}
}
