package unit

import (
	"testing"
	"time"
)

func TestRate(t *testing.T) {
	for text, want := range map[string]string{"100mbit": "100mbit", "1.5Mbit": "1500kbit", "1000mbit": "1gbit", "0bit": "0"} {
		var r Rate
		if err := r.Set(text); err != nil || r.String() != want {
			t.Errorf("%s reads as %v, %v; want %s", text, r, err, want)
		}
	}
	for _, text := range []string{"", "100", "mbit", "-1mbit", "nanbit", "1e30gbit"} {
		if err := new(Rate).Set(text); err == nil {
			t.Errorf("%q was taken for a rate", text)
		}
	}
	if got := (100 * Mbit).In(30 * time.Minute); got != 22.5e9 {
		t.Errorf("100mbit for 30m is %d bytes", got)
	}
}

func TestSize(t *testing.T) {
	for text, want := range map[string]Size{"64KiB": 64 * KiB, "150GB": 150e9, Size(12345).Exact(): 12345} {
		var s Size
		if err := s.Set(text); err != nil || s != want {
			t.Errorf("%s reads as %d, %v; want %d", text, s, err, want)
		}
	}
	if err := new(Size).Set("big"); err == nil {
		t.Error("big was taken for a size")
	}
}
