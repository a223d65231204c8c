package erasure

import "testing"

func TestValidateRefuses(t *testing.T) {
	for _, c := range []Code{
		{},
		{Kind: Lanes, K: 8, N: 24, D: 17, Symbol: 2432},
		{Kind: Lanes, K: 13, N: 24, D: 12, Symbol: 3392},
		{Kind: Lanes, K: 8, N: 24, D: 24, Symbol: 1600},
		{Kind: Lanes, K: 8, N: 64, D: 56, Symbol: 640},
		{Kind: 4, K: 8, N: 24, D: 8, Symbol: 32 << 10},
		{Kind: ReedSolomon, K: 0, N: 24, D: 0, Symbol: 32 << 10},
		{Kind: ReedSolomon, K: 8, N: 8, D: 8, Symbol: 32 << 10},
		{Kind: ReedSolomon, K: 8, N: MaxN + 1, D: 8, Symbol: 32 << 10},
		{Kind: ReedSolomon, K: 8, N: 24, D: 15, Symbol: 4 << 10},
		{Kind: ReedSolomon, K: 8, N: 24, D: 8, Symbol: 16 << 10},
		{Kind: Regenerating, K: 8, N: 24, D: 8, Symbol: 32 << 10},
		{Kind: Regenerating, K: 8, N: 15, D: 15, Symbol: 4 << 10},
	} {
		if _, err := For(c); err == nil {
			t.Errorf("%#v passed", c)
		}
	}
}

func TestBlocksHoldTheStripeWithSlightPadding(t *testing.T) {
	for _, c := range suite {
		for size := 0; size <= StripeSize; size += 64 {
			if padding := c.BlockFor(size)/c.Symbols()*c.DataSymbols() - size; padding < 0 || padding >= c.DataSymbols()*symbolAlign {
				t.Fatalf("%v pads %d bytes with %d", c, size, padding)
			}
		}
		if c.BlockFor(StripeSize) != c.Block() {
			t.Errorf("%v has two lengths for a full block", c)
		}
	}
}

func TestKindsAreParsed(t *testing.T) {
	for name, want := range map[string]Kind{"rs": ReedSolomon, "msr": Regenerating, "lanes": Lanes, "RS": 0, "": 0} {
		if got, err := ParseKind(name); got != want || (err == nil) != (want != 0) {
			t.Errorf("%q: %v, %v", name, got, err)
		}
	}
}

func TestRegeneratingCodeIsValidExactlyWhenItsLambdasDiffer(t *testing.T) {
	for k := 1; k <= maxSymbols; k++ {
		for alpha := k; alpha <= maxSymbols; alpha++ {
			nodes, step := 1, plainPow(2, alpha)
			for lambda := step; lambda != 1; lambda = plainMul(lambda, step) {
				nodes++
			}
			d, zeros := alpha+k-1, alpha+1-k
			for n := d + 1; n <= MaxN; n++ {
				if _, err := (Code{Kind: Regenerating, K: k, N: n}).WithHelpers(d); (err == nil) != (n+zeros <= nodes) {
					t.Fatalf("k=%d n=%d d=%d, with %d different lambdas: %v", k, n, d, nodes, err)
				}
			}
		}
	}
}

func TestTheRegeneratingCodeWithTheFewestHelpers(t *testing.T) {
	c := must(NewCode(Regenerating, 8, 24))
	if c.D != 15 || c.Symbol != 4<<10 || c.Block() != 32<<10 || must(For(c)).ShareSize(c.Block()) != 4<<10 {
		t.Errorf("%#v", c)
	}
}

func TestTheUsualCodeHasOneMoreHelperOnlyIfItCanSpareOne(t *testing.T) {
	for _, want := range []Code{msr(8, 24, 16), msr(8, 23, 15), msr(4, 12, 7), msr(16, 48, 31), rs(8, 24), laned(8, 24, 16), laned(12, 32, 24), laned(2, 6, 3), laned(3, 11, 10)} {
		if got := must(UsualCode(want.Kind, want.K, want.N)); got != want {
			t.Errorf("%v, want %v", got, want)
		}
	}
	if _, err := UsualCode(Regenerating, 8, 15); err == nil {
		t.Error("a code with too few slots is allowed")
	}
}

func TestCacheStaysWithinItsLimit(t *testing.T) {
	c, built := cache[int, int]{limit: 4}, 0
	for key := range 100 {
		for range 2 {
			if got := c.get(key, func() int { built++; return -key }); got != -key {
				t.Fatalf("key %d gave %d", key, got)
			}
		}
	}
	if built != 100 || len(c.values) != 4 {
		t.Errorf("built %d values, and kept %d", built, len(c.values))
	}
}
