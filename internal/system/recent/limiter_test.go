package recent

import (
	"testing"
	"time"
)

func TestARationAllowsABurstAndThenARate(t *testing.T) {
	r, now := NewLimiter[string](3, time.Minute), time.Now()
	want := func(key string, uses int) {
		t.Helper()
		got := 0
		for got <= uses && r.Take(key, now) {
			got++
		}
		if got != uses {
			t.Fatalf("%s had %d uses, want %d", key, got, uses)
		}
	}
	want("a", 3)
	want("b", 3)
	r.Refund("a")
	want("a", 1)
	now = now.Add(45 * time.Second)
	want("a", 2)
	now = now.Add(time.Hour)
	want("a", 3)
}
