// Package demo tells Holdfast's story on one machine, and checks it as it goes.
package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

const (
	hosts, regions = 48, 12
	k, n           = 8, 24
	// deadline leaves a small laptop time to spare: a cheat may go unchallenged
	// for two thirds of it.
	deadline = time.Minute
)

type demo struct {
	screen
	swarm *swarm.Swarm
	rng   *rand.Rand
	work  string               // the operator's folder
	files map[string]load.File // by name

	cheat  *swarm.Node
	struck time.Time // when the damage began
}

// Run plays the demo on out, and returns an error if the swarm gets anything wrong.
func Run(ctx context.Context, holdfast, dir string, seed uint64, out io.Writer) (err error) {
	d := &demo{screen: newScreen(out), rng: load.NewRand(seed, 0), files: map[string]load.File{}}
	d.step("Start a swarm of %d hosts in %d regions, each a process with a disk of its own", hosts, regions)
	d.command("holdfast dev --hosts %d --regions %d --deadline %v", hosts, regions, deadline)
	d.swarm, err = swarm.Start(ctx, swarm.Options{
		Holdfast: holdfast, Dir: dir, Hosts: hosts, Regions: regions, K: k, N: n, Deadline: deadline, ShelfSize: 512 * unit.KiB,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.swarm.Close()) }()
	if d.work, err = os.MkdirTemp("", "drill-"); err != nil {
		return err
	}
	defer os.RemoveAll(d.work)
	d.good("It is up. Its repair deadline is %v instead of 30 minutes, so that you can watch.", deadline)

	for _, step := range []func(context.Context) error{d.store, d.killRegion, d.deleteQuietly, d.heal, d.audit, d.fetch} {
		if err := step(ctx); err != nil {
			return fmt.Errorf("%w (seed %d)", err, seed)
		}
	}
	d.finish("Nothing was lost. To run a swarm of your own: holdfast dev --dir my-swarm")
	return nil
}

// holdfast shows a command and runs it in the operator's folder.
func (d *demo) holdfast(ctx context.Context, args ...string) ([]byte, error) {
	d.command("holdfast %s", strings.Join(args, " "))
	var out bytes.Buffer
	cmd := d.swarm.Command(ctx, args...)
	cmd.Dir, cmd.Stdout = d.work, &out
	_, err := swarm.Run(cmd)
	return out.Bytes(), err
}

func (d *demo) store(ctx context.Context) error {
	d.step("Store a chain's history, and keep only the content IDs")
	blocks := load.Mix{Min: int64(64 * unit.KiB), Max: int64(512 * unit.KiB)}.Files(d.rng, 120)
	checkpoints := load.Mix{Min: int64(4 * unit.MiB), Max: int64(16 * unit.MiB)}.Files(d.rng, 3)
	for i, f := range blocks {
		d.files[fmt.Sprintf("block-%03d", i)] = f
	}
	for i, f := range checkpoints {
		d.files[fmt.Sprintf("checkpoint-%d", i)] = f
	}
	history := filepath.Join(d.work, "history")
	if err := os.Mkdir(history, 0o755); err != nil {
		return err
	}
	for name, f := range d.files {
		if err := f.WriteFile(filepath.Join(history, name)); err != nil {
			return err
		}
	}

	start := time.Now()
	list, err := d.holdfast(ctx, "put", "history")
	if err != nil {
		return err
	}
	for name, f := range d.files {
		if !bytes.Contains(list, []byte(f.CID+"  "+name)) {
			return fmt.Errorf("put did not print %s for %s", f.CID, name)
		}
	}
	for _, line := range strings.SplitN(string(list), "\n", 4)[:3] {
		d.aside("%s", line)
	}
	d.aside("...")
	d.good("%d files (%d MB) stored in %.1f s, each as %d slots of which any %d give it back.",
		len(d.files), (load.TotalSize(blocks)+load.TotalSize(checkpoints))/1e6, time.Since(start).Seconds(), n, k)
	d.good("The originals are deleted.")
	return errors.Join(os.WriteFile(filepath.Join(d.work, "ids.txt"), list, 0o644), os.RemoveAll(history))
}

func (d *demo) fetch(ctx context.Context) error {
	d.step("Fetch everything back")
	if _, err := d.holdfast(ctx, "get", "--list", "ids.txt", "--into", "restored"); err != nil {
		return err
	}
	for name, f := range d.files {
		if err := f.CheckFile(filepath.Join(d.work, "restored", name)); err != nil {
			return err
		}
	}
	d.good("All %d files are back, byte for byte.", len(d.files))
	return nil
}
