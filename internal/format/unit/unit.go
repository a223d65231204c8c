// Package unit reads and writes sizes, rates and times as people do. Each type
// serves as a flag and as a value in a settings file, and prints exactly.
package unit

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Size is a number of bytes, written like 64KiB or 150GB.
type Size int64

// Rate is a number of bits a second, written like 100mbit. Zero is no limit.
type Rate int64

// Duration is a time, written like 30m.
type Duration time.Duration

// Common sizes and rates.
const (
	KiB Size = 1 << 10
	MiB Size = 1 << 20
	GiB Size = 1 << 30

	Kbit Rate = 1e3
	Mbit Rate = 1e6
)

// scale lists units, largest first.
type scale []struct {
	name string
	size int64
}

var (
	sizes = scale{
		{"PiB", 1 << 50}, {"PB", 1e15}, {"TiB", 1 << 40}, {"TB", 1e12}, {"GiB", 1 << 30}, {"GB", 1e9},
		{"MiB", 1 << 20}, {"MB", 1e6}, {"KiB", 1 << 10}, {"kB", 1e3}, {"B", 1}, {"", 1},
	}
	// A bare number is no rate: too many would mean bytes by it.
	rates = scale{{"gbit", 1e9}, {"mbit", 1e6}, {"kbit", 1e3}, {"bit", 1}}
)

func (s scale) parse(text string) (n int64, ok bool) {
	name := strings.TrimLeft(text, "0123456789.")
	number, err := strconv.ParseFloat(strings.TrimSuffix(text, name), 64)
	if err != nil {
		return 0, false
	}
	for _, u := range s {
		if strings.EqualFold(strings.TrimSpace(name), u.name) {
			total := math.Round(number * float64(u.size))
			return int64(total), total < 1<<62 && (total > 0 || number == 0)
		}
	}
	return 0, text == "0"
}

func (s scale) format(n int64) string {
	for _, u := range s {
		if n != 0 && n%u.size == 0 {
			return fmt.Sprint(n/u.size, u.name)
		}
	}
	return "0"
}

// String returns the value as [Size.Set] reads it.
func (s Size) String() string { return sizes.format(int64(s)) }

// String returns the value as [Rate.Set] reads it.
func (r Rate) String() string { return rates.format(int64(r)) }

// String returns the value as [Duration.Set] reads it.
func (d Duration) String() string {
	if d == 0 {
		return "0"
	}
	text := time.Duration(d).String()
	return strings.Replace(strings.Replace(text, "m0s", "m", 1), "h0m", "h", 1)
}

// Set parses text into s.
func (s *Size) Set(text string) error {
	n, ok := sizes.parse(text)
	if !ok {
		return fmt.Errorf("%q is not a size like 64KiB or 150GB", text)
	}
	*s = Size(n)
	return nil
}

// Set parses text into r.
func (r *Rate) Set(text string) error {
	n, ok := rates.parse(text)
	if !ok {
		return fmt.Errorf("%q is not a rate like 100mbit", text)
	}
	*r = Rate(n)
	return nil
}

// Set parses text into d.
func (d *Duration) Set(text string) error {
	parsed, err := time.ParseDuration(text)
	if err != nil || parsed < 0 {
		return fmt.Errorf("%q is not a time like 90s or 30m", text)
	}
	*d = Duration(parsed)
	return nil
}

// BytesPerSecond rounds up, so that a limit never becomes none.
func (r Rate) BytesPerSecond() int64 { return (int64(r) + 7) / 8 }

// In returns how much passes at this rate in the time d.
func (r Rate) In(d time.Duration) Size { return Size(float64(r) / 8 * d.Seconds()) }

// Type names a flag's argument.
func (Size) Type() string { return "size" }

// Type names a flag's argument.
func (Rate) Type() string { return "rate" }

// Type names a flag's argument.
func (Duration) Type() string { return "time" }

// MarshalText implements [encoding.TextMarshaler].
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// MarshalText implements [encoding.TextMarshaler].
func (r Rate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// MarshalText implements [encoding.TextMarshaler].
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (r *Rate) UnmarshalText(text []byte) error { return r.Set(string(text)) }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }
