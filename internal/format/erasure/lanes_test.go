package erasure

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func laned(k, n, d int) Code { return must(Code{Kind: Lanes, K: k, N: n}.WithHelpers(d)) }

func laneCodes() []Code {
	return slices.DeleteFunc(slices.Clone(suite), func(c Code) bool { return c.Kind != Lanes })
}

// plainTable returns the table of a random F, which is a sum of terms c (x^i y^j + x^j y^i) with i < k and i < j <= d.
func plainTable(c Code, rng *rand.Rand) matrix {
	table, powers := newMatrix(c.N, c.N), newMatrix(c.N, c.D+1)
	for x := range powers {
		for i := range powers[x] {
			powers[x][i] = plainPow(byte(x), i)
		}
	}
	for i := range c.K {
		for j := i + 1; j <= c.D; j++ {
			factor := byte(rng.Uint32())
			for x := range table {
				for y := range table {
					table[x][y] ^= plainMul(factor, plainMul(powers[x][i], powers[y][j])^plainMul(powers[x][j], powers[y][i]))
				}
			}
		}
	}
	return table
}

// Like plain_test.go, this follows docs/format.md and shares no arithmetic with the product.
func TestTheLaneCodeIsTheTableOfItsPolynomial(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for _, c := range laneCodes() {
		class, table := c.N-c.D, plainTable(c, rng)
		var stripe []byte
		want := make([][]byte, c.N)
		for a, row := range table {
			start := a / class * class
			if want[a] = slices.Concat(row[:start], row[start+class:]); a < c.K {
				stripe = append(stripe, row[start+class:c.N-a%class]...)
			}
		}
		got := newMatrix(c.N, c.D)
		if err := must(For(c)).Encode(got, stripe); err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("%v: the blocks differ: %v", c, err)
		}
	}
}

func (s stripe) patchShares(patchers []int, missing int) [][]byte {
	shares := make([][]byte, s.N)
	for _, i := range patchers {
		shares[i] = bytes.Repeat([]byte{0xAA}, missing*s.ShareSize(len(s.blocks[i])))
		must(0, s.Share(shares[i], s.blocks[i], i, s.PatchTarget(missing)))
	}
	return shares
}

func TestPatchSharesMakeUpForMissingShares(t *testing.T) {
	for _, c := range laneCodes() {
		for _, size := range []int{1, StripeSize} {
			s := newStripe(c, size)
			for missing := 1; missing <= c.D-c.K; missing++ {
				order, got := s.rng.Perm(c.N), bytes.Repeat([]byte{0xAA}, len(s.blocks[0]))
				target, helpers, patchers := order[0], order[1:1+c.D-missing], order[c.N-c.K:]
				longer := missing + s.rng.IntN(c.D-c.K-missing+1)
				if err := s.Coder.(Patcher).Patch(got, s.shares(helpers, target), s.patchShares(patchers, longer), target); err != nil || !bytes.Equal(got, s.blocks[target]) {
					t.Errorf("%v: helpers %v and patchers %v did not give block %d back: %v", c, helpers, patchers, target, err)
				}
				if err := s.Coder.(Patcher).Patch(got, s.shares(helpers[1:], target), s.patchShares(patchers, missing), target); !errors.Is(err, ErrTooFew) {
					t.Errorf("%v: with one share too few: %v", c, err)
				}
			}
		}
	}
}

func TestAnyKBlocksThatAreTrimmedDifferentlyAreMadeWhole(t *testing.T) {
	for _, c := range laneCodes() {
		s := newStripe(c, 70_000)
		trimmer, room := s.Coder.(Trimmer), make([]byte, c.K*len(s.blocks[0]))
		for try := range tries {
			order, spares := s.rng.Perm(c.N), try%(min(c.K, c.N-c.K)+1)
			blocks := s.only(order[:c.K+spares])
			for trim := 1; trim < c.K; trim++ {
				a := order[trim]
				blocks[a] = blocks[a][trim*s.ShareSize(len(blocks[a])):]
				must(0, trimmer.Trim(blocks[a], s.blocks[a], a))
			}
			if spares == 0 && len(slices.Concat(blocks...)) != len(s.data) {
				t.Errorf("%v: the trimmed blocks are not as long as the stripe", c)
			}
			for _, late := range s.rng.Perm(c.K)[:spares] {
				blocks[order[late]] = nil
			}
			have := firstPresent(blocks, c.N)
			if whole, err := trimmer.Untrim(room, blocks); err != nil || !slices.EqualFunc(whole, s.only(have.list()), bytes.Equal) {
				t.Errorf("%v: blocks %v were not made whole: %v", c, have.list(), err)
			}
			blocks[have.list()[0]] = nil
			if _, err := trimmer.Untrim(room, blocks); err == nil {
				t.Errorf("%v: one block too few will do", c)
			}
		}
	}
}

// Such an error leaves the syndromes of the top coefficients alone, and the symbols shared with k-2 right blocks.
func TestWrongRowsThatDifferByALowDegreeAreFound(t *testing.T) {
	c := laned(8, 24, 16)
	for try := range uint64(20) {
		s, order := newStripe(c, 1), rand.New(rand.NewPCG(try, 0)).Perm(c.N)
		wrong, deceived := order[:(c.N-c.K)/2], order[c.N-(c.K-2):]
		for _, a := range wrong {
			for lane, b := range (lanes{code: c}).partners(a) {
				s.blocks[a][lane*symbolAlign] ^= vanishingAt(append(lanePoints(deceived), byte(a))).at(byte(b))
			}
		}
		right := func(choice []int) bool {
			return !slices.ContainsFunc(choice, func(i int) bool { return slices.Contains(wrong, i) })
		}
		if !slices.ContainsFunc(slices.Collect(c.Choices(s.blocks)), right) {
			t.Errorf("no right choice with %v wrong", wrong)
		}
	}
}

func TestWhatEachCodeCosts(t *testing.T) {
	for c, want := range map[Code][3]float64{rs(8, 24): {3, 8, 8}, msr(8, 24, 16): {3, 16.0 / 9, 8}, laned(8, 24, 16): {3.84, 1, 23.0 / 16}} {
		if got := [3]float64{c.DiskCost(), c.RepairCost(), c.RepairCostWith(15)}; got != want {
			t.Errorf("%v: disk, a repair, and one with 15 helpers cost %v, want %v", c, got, want)
		}
	}
}

func TestTheDataLanesOfTheFirstKBlocksAreTheStripe(t *testing.T) {
	for _, c := range laneCodes() {
		s := newStripe(c, 70_000)
		var joined []byte
		for index, block := range s.blocks {
			from, to := c.DataLanes(index)
			joined = append(joined, block[from*s.ShareSize(len(block)):to*s.ShareSize(len(block))]...)
		}
		if !bytes.Equal(joined, s.data) {
			t.Errorf("%v: they are not", c)
		}
	}
}
