package load

import (
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sort"
)

// Mix is a spread of file sizes with as many files in each doubling from Min
// to Max, so that most files are small and most bytes lie in large ones.
type Mix struct{ Min, Max int64 } // 0 < Min <= Max

// MixWithMean returns the mix that starts at least and has the given mean.
func MixWithMean(least, mean int64) Mix {
	const widest = 64 // Max/mean is about the logarithm of Max/Min.
	extra := sort.Search(int(widest*mean), func(extra int) bool {
		return Mix{least, least + int64(extra)}.Mean() >= float64(mean)
	})
	return Mix{least, least + int64(extra)}
}

// Mean returns the expected size.
func (m Mix) Mean() float64 {
	if m.Max == m.Min {
		return float64(m.Min)
	}
	return float64(m.Max-m.Min) / math.Log(float64(m.Max)/float64(m.Min))
}

// Draw returns a size.
func (m Mix) Draw(rng *rand.Rand) int64 {
	return int64(float64(m.Min) * math.Pow(float64(m.Max)/float64(m.Min), rng.Float64()))
}

// File returns a fresh file.
func (m Mix) File(rng *rand.Rand) File { return NewFile(rng.Uint64(), m.Draw(rng)) }

// Files returns count fresh files.
func (m Mix) Files(rng *rand.Rand, count int) []File { return named(m.Unnamed(rng, count)) }

// Unnamed is Files without the content IDs, which take hours for a large archive.
// See [File.Named].
func (m Mix) Unnamed(rng *rand.Rand, count int) []File {
	files := make([]File, count)
	for i := range files {
		files[i] = File{Seed: rng.Uint64(), Size: m.Draw(rng)}
	}
	return files
}

// Fill returns as many fresh files as it takes to reach total bytes.
func (m Mix) Fill(rng *rand.Rand, total int64) []File {
	var files []File
	for total > 0 {
		f := File{Seed: rng.Uint64(), Size: m.Draw(rng)}
		files = append(files, f)
		total -= f.Size
	}
	return named(files)
}

// named gives files their content IDs, on all cores.
func named(files []File) []File {
	Each(context.Background(), files, runtime.GOMAXPROCS(0), func(_ context.Context, i int, f File) error {
		files[i] = f.Named()
		return nil
	})
	return files
}

// NamedOnce returns files with their content IDs. It saves those at path, and takes them from there if they are of the same files.
func NamedOnce(files []File, path string) ([]File, error) {
	var saved []File
	same := func(a, b File) bool { return a.Seed == b.Seed && a.Size == b.Size }
	if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, &saved) == nil && slices.EqualFunc(saved, files, same) {
		return saved, nil
	}
	text, err := json.Marshal(named(files))
	if err != nil {
		return nil, err
	}
	return files, os.WriteFile(path, text, 0o644)
}

// NewRand returns one of the many independent streams of a run's seed.
func NewRand(seed, stream uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, stream)) }

// Zipf returns a rank below n, where rank r comes up about 1/(r+1) as often as
// rank 0. It needs no table, so n may grow from one call to the next.
func Zipf(rng *rand.Rand, n int) int {
	// The inverse of a density of 1/x from 1/2 to n+1/2, rounded.
	x := math.Pow(2*float64(n)+1, rng.Float64()) / 2
	return min(int(math.Round(x)), n) - 1
}
