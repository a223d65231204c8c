// Package unit reads and prints sizes and rates the way that holdfast's own
// flags take them. Both types are flag values.
package unit

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes, written like 64KiB or 150GB.
type Size int64

// Binary multiples of a byte.
const (
	KiB Size = 1 << (10 * (iota + 1))
	MiB
	GiB
)

func (s Size) String() string { return strings.ReplaceAll(humanize.IBytes(uint64(s)), " ", "") }

// Exact writes the size without rounding, for another program to read.
func (s Size) Exact() string { return fmt.Sprintf("%dB", s) }

// Type names the flag's argument.
func (Size) Type() string { return "size" }

// Set parses text into s.
func (s *Size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > math.MaxInt64 {
		return fmt.Errorf("%q is not a size like 64KiB or 150GB", text)
	}
	*s = Size(n)
	return nil
}

// Rate is a number of bits a second, written like 100mbit. Zero is no limit.
type Rate int64

// Decimal multiples of a bit a second.
const (
	Kbit Rate = 1e3
	Mbit Rate = 1e6
	Gbit Rate = 1e9
)

var rateUnits = []struct {
	suffix string
	rate   Rate
}{{"gbit", Gbit}, {"mbit", Mbit}, {"kbit", Kbit}, {"bit", 1}}

// String is exact.
func (r Rate) String() string {
	for _, u := range rateUnits {
		if r != 0 && r%u.rate == 0 {
			return fmt.Sprintf("%d%s", r/u.rate, u.suffix)
		}
	}
	return "0"
}

// Type names the flag's argument.
func (Rate) Type() string { return "rate" }

// Set parses text into r.
func (r *Rate) Set(text string) error {
	for _, u := range rateUnits {
		if number, ok := strings.CutSuffix(strings.ToLower(text), u.suffix); ok {
			if n, err := strconv.ParseFloat(number, 64); err == nil && n >= 0 && n*float64(u.rate) < 1e15 {
				*r = Rate(math.Round(n * float64(u.rate)))
				return nil
			}
		}
	}
	return fmt.Errorf("%q is not a rate like 100mbit", text)
}

// In returns how much passes at this rate in the time d.
func (r Rate) In(d time.Duration) Size { return Size(float64(r) / 8 * d.Seconds()) }
