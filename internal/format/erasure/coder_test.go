package erasure

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func rs(k, n int) Code { return must(NewCode(ReedSolomon, k, n)) }

func msr(k, n, d int) Code { return must(Code{Kind: Regenerating, K: k, N: n}.WithHelpers(d)) }

// suite has the codes that every test here runs on. Two of the regenerating ones
// use every point that the field has for them.
var suite = []Code{
	rs(8, 24), rs(1, 2), rs(2, 4), rs(3, 5), rs(4, 12), rs(10, 30), rs(16, 48), rs(43, 128),
	msr(8, 24, 15), msr(8, 24, 16), msr(8, 24, 19), msr(8, 24, 23), msr(1, 2, 1), msr(1, 4, 3), msr(2, 4, 3), msr(3, 7, 6),
	msr(4, 12, 7), msr(10, 50, 19), msr(8, 80, 19), msr(16, 48, 31), msr(32, 128, 63),
	laned(8, 24, 16), laned(12, 32, 24), laned(20, 48, 40), laned(1, 2, 1), laned(1, 4, 2), laned(2, 4, 2), laned(3, 7, 6), laned(6, 9, 6), laned(5, 12, 10),
}

// stripe is an encoded stripe of random bytes.
type stripe struct {
	Code
	Coder
	data   []byte
	blocks [][]byte
	rng    *rand.Rand
}

func newStripe(c Code, size int) stripe {
	source := rand.NewChaCha8([32]byte{byte(c.N)})
	s := stripe{c, must(For(c)), make([]byte, c.Padded(size)), make([][]byte, c.N), rand.New(source)}
	source.Read(s.data)
	for i := range s.blocks {
		s.blocks[i] = make([]byte, c.BlockFor(size))
		source.Read(s.blocks[i]) // Encode must not count on clean buffers.
	}
	if err := s.Encode(s.blocks, s.data); err != nil {
		panic(err)
	}
	return s
}

func everyCode(t *testing.T, test func(t *testing.T, s stripe)) {
	for _, c := range suite {
		for _, size := range []int{1, 70_000, StripeSize} {
			t.Run(fmt.Sprintf("%v/%d", c, size), func(t *testing.T) { test(t, newStripe(c, size)) })
		}
	}
}

// only returns a copy of the blocks at the given indexes, and no others.
func (s stripe) only(indexes []int) [][]byte {
	blocks := make([][]byte, s.N)
	for _, i := range indexes {
		blocks[i] = slices.Clone(s.blocks[i])
	}
	return blocks
}

func (s stripe) shares(helpers []int, target int) [][]byte {
	shares := make([][]byte, s.N)
	for _, i := range helpers {
		shares[i] = bytes.Repeat([]byte{0xAA}, s.ShareSize(len(s.blocks[i])))
		if err := s.Share(shares[i], s.blocks[i], i, target); err != nil {
			panic(err)
		}
	}
	return shares
}

func (s stripe) mustDecode(t *testing.T, have []int) {
	t.Helper()
	blocks, got := s.only(have), bytes.Repeat([]byte{0xAA}, len(s.data))
	if err := s.Decode(got, blocks); err != nil || !bytes.Equal(got, s.data) || !slices.EqualFunc(blocks, s.only(have), bytes.Equal) {
		t.Errorf("blocks %v did not give the stripe back: %v", have, err)
	}
}

func (s stripe) mustRegenerate(t *testing.T, helpers []int, target int) {
	t.Helper()
	got := bytes.Repeat([]byte{0xAA}, len(s.blocks[0]))
	if err := s.Regenerate(got, s.shares(helpers, target), target); err != nil || !bytes.Equal(got, s.blocks[target]) {
		t.Errorf("helpers %v did not give block %d back: %v", helpers, target, err)
	}
}

const tries = 12

func TestAnyKBlocksGiveTheStripeBack(t *testing.T) {
	everyCode(t, func(t *testing.T, s stripe) {
		for range tries {
			s.mustDecode(t, s.rng.Perm(s.N)[:s.K])
		}
		s.mustDecode(t, s.rng.Perm(s.N)[1:])
		for lost := 0; lost <= min(s.K, s.N-s.K); lost += 1 + s.K/10 {
			have := s.rng.Perm(s.K)[lost:]
			for _, i := range s.rng.Perm(s.N - s.K)[:lost] {
				have = append(have, s.K+i)
			}
			s.mustDecode(t, have)
		}
	})
}

func TestOneWrongBitInAnySymbolSpoilsACodeword(t *testing.T) {
	for _, c := range suite {
		s := newStripe(c, 1)
		if !c.IsCodeword(s.blocks) || c.IsCodeword(s.only(s.rng.Perm(c.N)[1:])) {
			t.Errorf("%v: its blocks are no codeword, or all but one are", c)
		}
		for _, symbol := range s.rng.Perm(c.N * c.Symbols())[:min(c.N*c.Symbols(), 10_000/c.N)] {
			b := &s.blocks[symbol%c.N][symbol/c.N*symbolAlign]
			if *b ^= 1; c.IsCodeword(s.blocks) {
				t.Errorf("%v: a wrong symbol %d of block %d has passed", c, symbol/c.N, symbol%c.N)
			}
			*b ^= 1
		}
	}
}

func TestAnyKBlocksGiveAnyOtherBack(t *testing.T) {
	everyCode(t, func(t *testing.T, s stripe) {
		for range tries {
			order := s.rng.Perm(s.N)
			target, have := order[0], order[1:1+s.K]
			blocks, buf := s.only(have), bytes.Repeat([]byte{0xAA}, len(s.blocks[0]))
			blocks[target] = buf[:0]
			if err := s.Restore(blocks, target); err != nil || !slices.EqualFunc(blocks, s.only(order[:1+s.K]), bytes.Equal) {
				t.Fatalf("blocks %v did not give block %d, and that alone: %v", have, target, err)
			}
			if &blocks[target][0] != &buf[0] {
				t.Fatal("the buffer that was offered went unused")
			}
		}
	})
}

func TestAnyDSharesGiveABlockBack(t *testing.T) {
	everyCode(t, func(t *testing.T, s stripe) {
		for range tries {
			order := s.rng.Perm(s.N)
			s.mustRegenerate(t, order[1:1+s.D], order[0])
		}
		order := s.rng.Perm(s.N)
		s.mustRegenerate(t, order[1:], order[0])
	})
}

// subsets calls visit with every way of choosing size numbers below n.
func subsets(n, size int, chosen []int, visit func([]int)) {
	if size == 0 {
		visit(chosen)
		return
	}
	for last := size - 1; last < n; last++ {
		subsets(last, size-1, append(chosen, last), visit)
	}
}

func TestEverySubsetOfANarrowCode(t *testing.T) {
	for _, c := range suite {
		if c.N > 12 {
			continue
		}
		s := newStripe(c, 1)
		subsets(c.N, c.K, nil, func(have []int) { s.mustDecode(t, have) })
		subsets(c.N, c.D, nil, func(helpers []int) {
			for target := range c.N {
				if !slices.Contains(helpers, target) {
					s.mustRegenerate(t, helpers, target)
				}
			}
		})
	}
}

func TestBadArgumentsAreErrors(t *testing.T) {
	everyCode(t, func(t *testing.T, s stripe) {
		order := s.rng.Perm(s.N)
		target, others, dst := order[0], order[1:], make([]byte, len(s.blocks[0]))
		for name, err := range map[string]error{
			"Encode":     s.Encode(s.only(others), s.data),
			"Decode":     s.Decode(s.data, s.only(others[:s.K-1])),
			"Restore":    s.Restore(s.only(others[:s.K-1]), target),
			"Regenerate": s.Regenerate(dst, s.shares(others[:s.D-1], target), target),
		} {
			if !errors.Is(err, ErrTooFew) {
				t.Errorf("%s with one too few: %v", name, err)
			}
		}
		uneven := s.only(order)
		uneven[0] = uneven[0][1:]
		for name, err := range map[string]error{
			"uneven blocks":  s.Decode(s.data, uneven),
			"a short stripe": s.Encode(s.blocks, s.data[1:]),
			"a short slice":  s.Decode(s.data, s.blocks[1:]),
			"no such block":  s.Restore(s.only(others), s.N),
			"no such target": s.Share(dst[:s.ShareSize(len(dst))], s.blocks[0], 0, -1),
			"a short share":  s.Share(dst[:1], s.blocks[0], 0, 1),
			"a short block":  s.Regenerate(dst[1:], s.shares(others, target), target),
		} {
			if err == nil {
				t.Errorf("%s: no error", name)
			}
		}
	})
}

func TestCodersAreSharedSafely(t *testing.T) {
	for _, c := range suite {
		var wg sync.WaitGroup
		for worker := range 4 {
			wg.Go(func() {
				s, rng := newStripe(c, 1), rand.New(rand.NewPCG(uint64(worker), 0))
				for range 4 {
					order := rng.Perm(c.N)
					s.mustDecode(t, order[:c.K])
					s.mustRegenerate(t, order[1:1+c.D], order[0])
				}
			})
		}
		wg.Wait()
	}
}

// FuzzAnyValidCode stands for the codes that a peer may name and the suite lacks.
func FuzzAnyValidCode(f *testing.F) {
	f.Add(uint8(Regenerating), uint8(5), uint8(13), uint8(11), uint64(0))
	f.Fuzz(func(t *testing.T, kind, k, n, d uint8, seed uint64) {
		c, err := Code{Kind: Kind(kind), K: int(k), N: int(n)}.WithHelpers(int(d))
		if err != nil {
			return
		}
		s, order := newStripe(c, 1), rand.New(rand.NewPCG(seed, 0)).Perm(c.N)
		s.mustDecode(t, order[:c.K])
		s.mustRegenerate(t, order[1:1+c.D], order[0])
	})
}
