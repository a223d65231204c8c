package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/verdict"
)

// What a batch and the process of one seed agree on.
const (
	InsideFlag = "inside"     // run one seed, here
	MountsFlag = "own-mounts" // the process has a mount namespace of its own
	RecordFile = "record.jsonl"
)

// Batch runs seeds, each in a process and namespaces of its own.
type Batch struct {
	Args     []string // that make this program run one seed, once InsideFlag is added
	Seeds    []uint64
	Parallel int
	Dir      string // gets a folder for each seed; if empty, a temporary one
	Keep     bool   // the records of seeds that pass
}

// ParseSeeds reads a list of seeds and ranges, such as "1-50,77".
func ParseSeeds(text string) (seeds []uint64, err error) {
	const most = 1 << 16
	for part := range strings.SplitSeq(text, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, errFirst := strconv.ParseUint(from, 10, 63)
		last, errLast := strconv.ParseUint(to, 10, 63)
		if errFirst != nil || errLast != nil || last < first || last-first > most {
			return nil, fmt.Errorf("%q is not a seed, or a range of seeds like 1-50", part)
		}
		for seed := first; seed <= last; seed++ {
			seeds = append(seeds, seed)
		}
	}
	return seeds, nil
}

// Run prints a line for each seed as it ends, and a tally last.
func (b Batch) Run(ctx context.Context, out io.Writer) (err error) {
	if b.Dir == "" {
		if b.Dir, err = os.MkdirTemp("", "drill-promises-"); err != nil {
			return err
		}
		defer os.Remove(b.Dir) // unless something was kept
	}
	var mu sync.Mutex
	var total tally
	err = load.Each(ctx, b.Seeds, max(b.Parallel, 1), func(ctx context.Context, _ int, seed uint64) error {
		dir := filepath.Join(b.Dir, fmt.Sprint("seed-", seed))
		v, err := b.runSeed(ctx, seed, dir)
		mu.Lock()
		defer mu.Unlock()
		total.add(seed, v)
		switch {
		case err != nil:
			fmt.Fprintf(out, "seed %d DID NOT FINISH: %v\n", seed, err)
		case len(b.Seeds) == 1 || len(v.Broken()) > 0: // The folder may not outlast the machine.
			fmt.Fprintf(out, "seed %d ", seed)
			v.Explain(out, 3)
		default:
			fmt.Fprintf(out, "seed %d %s\n", seed, v.Summary())
		}
		if err == nil && len(v.Broken()) == 0 && !b.Keep {
			return os.RemoveAll(dir)
		}
		fmt.Fprintf(out, "  the record, the verdict and the logs are in %s\n", dir)
		return errors.Join(removeDisks(dir), ctx.Err())
	})
	total.print(out)
	if err == nil && len(total.failed) > 0 {
		err = fmt.Errorf("%d of %d seeds failed: %v", len(total.failed), len(b.Seeds), total.failed)
	}
	return err
}

func (b Batch) runSeed(ctx context.Context, seed uint64, dir string) (*verdict.Verdict, error) {
	if err := errors.Join(os.MkdirAll(b.Dir, 0o755), os.Mkdir(dir, 0o755)); err != nil {
		return nil, err
	}
	if err := b.spawn(ctx, seed, dir); err != nil {
		return nil, err
	}
	return JudgeFolder(dir)
}

// JudgeFolder judges the record in a seed's folder, and leaves the verdict beside it.
func JudgeFolder(dir string) (*verdict.Verdict, error) {
	r, _, err := record.Read(filepath.Join(dir, RecordFile))
	if err != nil {
		return nil, err
	}
	v, err := verdict.Judge(r, 0)
	if err != nil {
		return nil, err
	}
	var account strings.Builder
	v.Explain(&account, 20)
	for _, node := range r.Nodes {
		fmt.Fprintf(&account, "\n%s is %s", node.Name, node.Dir)
	}
	return v, os.WriteFile(filepath.Join(dir, "verdict.txt"), []byte(account.String()+"\n"), 0o644)
}

func (b Batch) spawn(ctx context.Context, seed uint64, dir string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	command := func(more ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, self, slices.Concat(b.Args, []string{"--" + InsideFlag, "--seed", fmt.Sprint(seed), "--dir", dir}, more)...)
		cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(os.Interrupt) }, time.Minute
		return cmd
	}
	cmd := command()
	if private := command("--" + MountsFlag); ownMounts(private) {
		cmd = private
	}
	said, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, lastLine(said))
	}
	return errors.Join(err, os.WriteFile(filepath.Join(dir, "drill.log"), said, 0o644))
}

func lastLine(text []byte) string {
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	return lines[len(lines)-1]
}

// removeDisks frees the bulk of a seed's folder. The record says what was there.
func removeDisks(dir string) error {
	return filepath.WalkDir(dir, func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.IsDir() && strings.HasPrefix(entry.Name(), "data") {
			if err = os.RemoveAll(path); err == nil {
				return filepath.SkipDir
			}
		}
		return err
	})
}
