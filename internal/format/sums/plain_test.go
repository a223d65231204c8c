package sums

import (
	"bytes"
	"crypto/aes"
	"encoding/binary"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/zeebo/blake3"

	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// This is a second writer, which follows the package's comment a byte at a time.

func plainMul(a, b byte) (product byte) {
	for x := int(a); b > 0; b >>= 1 {
		if b&1 == 1 {
			product ^= byte(x)
		}
		if x <<= 1; x > 0xff {
			x ^= 0x11d
		}
	}
	return product
}

func plainInverse(a byte) (b byte) {
	for plainMul(a, b) != 1 {
		b++
	}
	return b
}

func extended(key []byte, length int, text ...[]byte) []byte {
	h, out := must(blake3.NewKeyed(key)), make([]byte, length)
	h.Write(slices.Concat(text...))
	h.Digest().Read(out)
	return out
}

func u64(n int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(n)) }

// plainTags returns the tags of each stripe of a file.
func plainTags(secret Secret, id group.ID, f file) (tags [][]byte) {
	code, key := f.Entry.Code, extended(secret[:], 32, []byte("holdfast sums v1"), id[:])
	chunks, count := code.Symbol/64, code.DataSymbols()
	factors, block := extended(key, 8*chunks+8*64, []byte("hash")), must(aes.NewCipher(extended(key, 32, []byte("mask"))))
	for data := range slices.Chunk(f.data, stripe) {
		masks, nonce := make([]byte, count*8+16), extended(key, 12, f.Entry.Root[:], u64(int64(len(tags))))
		for i := 0; i < count*8; i += 16 {
			block.Encrypt(masks[i:], binary.BigEndian.AppendUint32(nonce[:12:12], uint32(i/16)))
		}
		size := (len(data) + 64*count - 1) / (64 * count) * 64
		for at, b := range data {
			for r := range 8 {
				masks[at/size*8+r] ^= plainMul(plainMul(factors[r*chunks+at%size/64], factors[8*chunks+r*64+at%64]), b)
			}
		}
		tags = append(tags, masks[:count*8])
	}
	return tags
}

func plainTagFile(code erasure.Code, tags [][]byte) (content []byte) {
	count := code.DataSymbols()
	perStripe := (stripe - (count-1)*code.Symbol) / 8
	for some := range slices.Chunk(tags, perStripe) {
		size := code.Symbol
		if len(some) < perStripe {
			size = (len(some) + 7) / 8 * 64
		}
		data := make([]byte, min(count*size, stripe))
		for i, ofStripe := range some {
			for s := range count {
				copy(data[s*size+8*i:], ofStripe[8*s:][:8])
			}
		}
		content = append(content, data...)
	}
	return content
}

func plainAnswer(g tagged, index int, seed slot.Seed) []byte {
	answer, first := make([]byte, g.code.Symbol+8), int64(0)
	perStripe := int64(stripe-(g.code.DataSymbols()-1)*g.code.Symbol) / 8
	for _, f := range g.files {
		for _, s := range slot.AppendChallengedSymbols(nil, f.Entry, index, seed, f.Offset) {
			drawn := extended(f.Entry.Root[:], 8, []byte("sum"), seed[:], u64(f.Offset), []byte{byte(index)}, u64(s.Stripe), []byte{byte(s.Lane)})
			factor, number := byte(1+binary.LittleEndian.Uint64(drawn)%255), first+s.Stripe
			for at, b := range f.symbol(index, s) {
				answer[at] ^= plainMul(factor, b)
			}
			for at, b := range g.tags.symbol(index, slot.Symbol{Stripe: number / perStripe, Lane: s.Lane})[number%perStripe*8:][:8] {
				answer[g.code.Symbol+at] ^= plainMul(factor, b)
			}
		}
		first += f.Entry.Layout().Stripes()
	}
	return answer
}

func TestAPlainWriterAgrees(t *testing.T) {
	for _, code := range []erasure.Code{usual, lanes(2, 4)} {
		g := tag(keyFor(code), noise(65536, 0), noise(2*stripe+1000, 0))
		var tags [][]byte
		for _, f := range g.files {
			tags = append(tags, plainTags(Secret{1}, group.ID{2}, f)...)
		}
		if !bytes.Equal(g.tags.data, plainTagFile(code, tags)) {
			t.Errorf("%v: the tag files differ", code)
		}
		for index := range code.N {
			if !bytes.Equal(g.host(index).answer(t, seedOf(index)), plainAnswer(g, index, seedOf(index))) {
				t.Errorf("%v: the answers of host %d differ", code, index)
			}
		}
	}
}

func TestAPlainWriterAgreesOnLongTagFiles(t *testing.T) {
	for _, stripes := range []int{295, 296, 297, 600} {
		tagger := keyFor(usual).NewTagger()
		tagger.tags = noise(stripes*tagger.key.stripeTagsSize(), 0)
		if !bytes.Equal(tagger.Content(), plainTagFile(usual, slices.Collect(slices.Chunk(tagger.tags, tagger.key.stripeTagsSize())))) {
			t.Errorf("the tag files of %d stripes differ", stripes)
		}
	}
}

// A vector has the hashes of a tag file, and of the last host's answer to a seed of zeros. Its files are prefixes of BLAKE3's
// extended output for no input. The secret is 1 and then zeros, and the group's ID 2 and then zeros.
type vector struct {
	K, N         int
	Sizes        []int
	Tags, Answer slot.Hash
}

func (v vector) workedOut(t *testing.T) vector {
	var contents [][]byte
	for _, size := range v.Sizes {
		data := make([]byte, size)
		blake3.New().Digest().Read(data)
		contents = append(contents, data)
	}
	g := tag(keyFor(lanes(v.K, v.N)), contents...)
	v.Tags, v.Answer = blake3.Sum256(g.tags.data), blake3.Sum256(g.host(v.N-1).answer(t, slot.Seed{}))
	return v
}

// Add to the vectors, but never change one.
func TestFrozenVectors(t *testing.T) {
	var vectors []vector
	if err := json.Unmarshal(must(os.ReadFile("testdata/vectors.json")), &vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("%d vectors, %v", len(vectors), err)
	}
	for _, want := range vectors {
		if got := want.workedOut(t); got.Tags != want.Tags || got.Answer != want.Answer {
			t.Errorf("got  %+v\nwant %+v", got, want)
		}
	}
}
