package files

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Huge sends one file in and out with `holdfast put` and `holdfast get`, to
// see how much memory they take.
func Huge(ctx context.Context, s *swarm.Swarm, rng *rand.Rand, size unit.Size) ([]Result, error) {
	dir, err := os.MkdirTemp(s.Dir, "huge-") // The system's own may lie in memory.
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	f, path := load.NewFile(rng.Uint64(), int64(size)), filepath.Join(dir, "file")
	if err := f.WriteFile(path); err != nil {
		return nil, err
	}

	var printed strings.Builder
	run := func(name string, args ...string) (Result, error) {
		cmd, cpu := s.Command(ctx, args...), s.CPU()
		cmd.Stdout = &printed
		used, err := swarm.Run(cmd)
		return Result{
			Name: name, Files: 1, Bytes: f.Size, Wall: used.Wall, Median: used.Wall, P99: used.Wall,
			CPU: s.CPU() - cpu + used.CPU, ClientMemory: used.PeakMemory,
		}, err
	}
	stored, err := run("huge store", "put", path)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(printed.String(), f.CID) {
		return nil, fmt.Errorf("%w: %s was acknowledged as %q", load.ErrWrongBytes, f.CID, printed.String())
	}
	if err := os.Remove(path); err != nil {
		return nil, err
	}
	fetched, err := run("huge fetch", "get", f.CID, "-o", path)
	if err != nil {
		return nil, err
	}
	return []Result{stored, fetched}, f.CheckFile(path)
}
