package sums

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func lanes(k, n int) erasure.Code { return must(erasure.NewCode(erasure.Lanes, k, n)) }

var usual = lanes(8, 24)

func keyFor(code erasure.Code) *Key { return must((&Secret{1}).Key(group.ID{2}, code)) }

func seedOf(round int) (seed slot.Seed) {
	binary.LittleEndian.PutUint64(seed[:], uint64(round))
	return seed
}

// noise returns bytes that differ for each size and name.
func noise(size int, name byte) []byte {
	b, seed := make([]byte, size), [32]byte{31: name}
	binary.LittleEndian.PutUint64(seed[:], uint64(size))
	rand.NewChaCha8(seed).Read(b)
	return b
}

// file is a file with the blocks of all its slots.
type file struct {
	group.Place
	head   slot.Head
	data   []byte
	blocks [][][]byte // by index, then by stripe
}

func encode(code erasure.Code, data []byte, offset int64) file {
	f := file{data: data, blocks: make([][][]byte, code.N)}
	f.head = must(slot.Encode(code, bytes.NewReader(data), int64(len(data)), func(blocks [][]byte) error {
		for index, block := range blocks {
			f.blocks[index] = append(f.blocks[index], slices.Clone(block))
		}
		return nil
	}))
	f.Place = group.Place{Offset: offset, Entry: f.head.Entry}
	return f
}

// symbol returns a stored symbol.
func (f file) symbol(index int, s slot.Symbol) []byte {
	block := f.blocks[index][s.Stripe]
	size := len(block) / f.Entry.Code.Symbols()
	return block[s.Lane*size:][:size]
}

// disk holds one slot.
type disk []byte

func (d disk) WriteAt(p []byte, at int64) (int, error) { return copy(d[at:], p), nil }

func (d disk) open() *slot.Stored { return must(slot.Open(bytes.NewReader(d), 0)) }

func (f file) shelve(index int) disk {
	d := make(disk, f.Entry.Layout().Span())
	if err := slot.Write(d, 0, f.head, index, bytes.NewReader(slices.Concat(f.blocks[index]...))); err != nil {
		panic(err)
	}
	return d
}

// tagged is a group whose files have all been tagged.
type tagged struct {
	*Key
	files []file
	rows  group.List
	tags  file
}

func tag(k *Key, contents ...[]byte) tagged {
	g, tagger, offset := tagged{Key: k}, k.NewTagger(), int64(0)
	for _, data := range contents {
		f := encode(k.code, data, offset)
		if err := tagger.Add(f.Place, bytes.NewReader(data)); err != nil {
			panic(err)
		}
		g.files, offset = append(g.files, f), f.End()
	}
	g.rows, g.tags = tagger.Rows(), encode(k.code, tagger.Content(), 0)
	return g
}

// host has the slots with one index.
type host struct {
	rows  group.List
	slots []disk
	tags  disk
}

func (g tagged) host(index int) host {
	h := host{rows: g.rows, tags: g.tags.shelve(index)}
	for _, f := range g.files {
		h.slots = append(h.slots, f.shelve(index))
	}
	return h
}

// answer is an honest one, for the files with some numbers, or for all.
func (h host) answer(t testing.TB, seed slot.Seed, only ...int) []byte {
	t.Helper()
	p := must(NewProver(h.tags.open(), h.rows, seed))
	for i, d := range h.slots {
		if len(only) == 0 || slices.Contains(only, i) {
			if err := p.Add(d.open(), h.rows[i].Offset); err != nil {
				t.Fatal(err)
			}
		}
	}
	return p.Answer()
}

// A liar gives what it likes for a symbol of one of the group's files and for its tag, of which it is shown the true ones.
type liar func(file int, s slot.Symbol, symbol, tag []byte) (givenSymbol, givenTag []byte)

func (g tagged) answerOf(lie liar, index int, seed slot.Seed) []byte {
	answer, c, first := make([]byte, AnswerSize(g.code)), challenge{index, seed}, int64(0)
	sum, tag := split(answer)
	for i, f := range g.files {
		for _, s := range c.appendSymbols(nil, f.Place) {
			stripe, at := tagFile{g.code}.locate(first + s.Stripe)
			symbol, itsTag := lie(i, s, f.symbol(index, s), g.tags.symbol(index, slot.Symbol{Stripe: stripe, Lane: s.Lane})[at:][:tagSize])
			erasure.AddScaled(sum, c.factor(f.Place, s), symbol)
			erasure.AddScaled(tag, c.factor(f.Place, s), itsTag)
		}
		first += f.Entry.Layout().Stripes()
	}
	return answer
}

func truthful(_ int, _ slot.Symbol, symbol, tag []byte) ([]byte, []byte) { return symbol, tag }

// passes returns in how many challenges a liar passes.
func (g tagged) passes(lie liar, index, rounds int) (passed int) {
	for round := range rounds {
		if g.Check(g.rows, index, seedOf(round), g.answerOf(lie, index, seedOf(round))) == nil {
			passed++
		}
	}
	return passed
}
