package unit

import (
	"flag"
	"testing"
)

func TestReadAndPrint(t *testing.T) {
	const refused = ""
	for _, c := range []struct {
		value flag.Value
		cases map[string]string
	}{
		{new(Size), map[string]string{
			"64KiB": "64KiB", "150gb": "150GB", "1.5 MiB": "1536KiB", "123457B": "123457B", "4096": "4KiB", "0": "0", "0B": "0",
			"": refused, "-1": refused, "KiB": refused, "1e3": refused, "5mbit": refused, "9999PiB": refused, "0.1B": refused,
		}},
		{new(Rate), map[string]string{
			"100mbit": "100mbit", "1.5Mbit": "1500kbit", "1000mbit": "1gbit", "0": "0", "100": refused, "10MB": refused,
		}},
		{new(Duration), map[string]string{
			"30m": "30m", "90s": "1m30s", "120m": "2h", "70m": "1h10m", "10ms": "10ms", "0": "0", "-1s": refused, "30": refused,
		}},
	} {
		for text, want := range c.cases {
			got := refused
			if c.value.Set(text) == nil {
				got = c.value.String()
			}
			if got != want {
				t.Errorf("%T %q: got %q, want %q", c.value, text, got, want)
			}
		}
	}
}

// FuzzSet checks that no text makes a negative amount, or one that is printed
// in a way that cannot be read again.
func FuzzSet(f *testing.F) {
	for _, text := range []string{"1.5 MiB", "100mbit", "1h10m", "0"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, v := range []flag.Value{new(Size), new(Rate), new(Duration)} {
			if v.Set(text) != nil {
				continue
			}
			if printed := v.String(); printed[0] == '-' || v.Set(printed) != nil {
				t.Errorf("%T %q is printed as %q", v, text, printed)
			}
		}
	})
}
