package group

import (
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/merkle"
)

func TestReadListSkipsOnlyWhatItDoesNotKnow(t *testing.T) {
	l := sampleList(3)
	const version, kind = PlaceSize + 8, PlaceSize + 9 // of the second row's entry
	for name, c := range map[string]struct {
		change func(encoded []byte, c *Contents)
		known  List
	}{
		"today's":             {func([]byte, *Contents) {}, l},
		"a later entry":       {func(b []byte, _ *Contents) { b[version]++ }, List{l[0], l[2]}},
		"a later code":        {func(b []byte, _ *Contents) { b[kind] = 9 }, List{l[0], l[2]}},
		"a later form of row": {func(_ []byte, c *Contents) { c.Version++ }, nil},
	} {
		encoded, contents := l.Encode(), l.Contents()
		c.change(encoded, &contents)
		contents.List = merkle.Sum(encoded)
		if known, unknown, err := contents.ReadList(encoded); err != nil || !slices.Equal(known, c.known) || unknown != len(l)-len(c.known) {
			t.Errorf("%s: %d known, %d unknown, %v", name, len(known), unknown, err)
		}
	}
}

func TestReadListRefusesAListThatIsNotTheSeals(t *testing.T) {
	l := sampleList(3)
	for name, change := range map[string]func(*Contents){
		"hash":       func(c *Contents) { c.List[0]++ },
		"files":      func(c *Contents) { c.Files-- },
		"row length": func(c *Contents) { c.ExtraBytes++ },
		"end":        func(c *Contents) { c.End++ },
	} {
		contents := l.Contents()
		change(&contents)
		if _, _, err := contents.ReadList(l.Encode()); err == nil {
			t.Errorf("it passed with another %s", name)
		}
	}
}
