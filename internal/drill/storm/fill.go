package storm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/unit"
)

// manifest lists what a swarm has acknowledged. It lies in the swarm's folder,
// so that the next storm there need not fill it again.
type manifest struct {
	Shape Shape
	Files []load.File
}

func manifestPath(dir string) string { return filepath.Join(dir, "drill-storm.json") }

func (m manifest) save(dir string) error {
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return os.WriteFile(manifestPath(dir), text, 0o644)
}

// filled returns the manifest of the swarm in r.Dir, which it fills if need be.
func (r *run) filled(ctx context.Context) (m manifest, err error) {
	text, err := os.ReadFile(manifestPath(r.Dir))
	if errors.Is(err, fs.ErrNotExist) {
		return r.fill(ctx)
	} else if err != nil {
		return m, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return m, fmt.Errorf("read %s: %w", manifestPath(r.Dir), err)
	}
	if m.Shape != r.Shape {
		return m, fmt.Errorf("%s was filled as %+v; give the same flags, or another --dir", r.Dir, m.Shape)
	}
	r.log.Printf("reusing the %d files in %s", len(m.Files), r.Dir)
	return m, nil
}

// fill makes a swarm with no limit on its links, stores files in it and stops it.
func (r *run) fill(ctx context.Context) (m manifest, err error) {
	if _, err := os.Stat(filepath.Join(r.Dir, "swarm.json")); err == nil {
		return m, fmt.Errorf("%s holds a swarm that no storm has finished filling; remove it, or give another --dir", r.Dir)
	}
	mix := load.MixWithMean(int64(r.MinSize), int64(r.MeanSize))
	m = manifest{r.Shape, mix.Fill(r.rand(fillStream), int64(r.slotBytes()*r.fileShare()))}
	r.log.Printf("filling %d hosts with %d files of %v to %.1f MiB: %.1f GB on disk",
		r.Hosts, len(m.Files), r.MinSize, ratio(mix.Max, int64(unit.MiB)), r.slotBytes()/1e9)

	s, err := swarm.Start(ctx, r.Params.swarm(0))
	if err != nil {
		return m, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	const atOnce = 16
	gateway := load.NewGateway(s.Gateway)
	err = load.Each(ctx, m.Files, atOnce, func(ctx context.Context, _ int, f load.File) error {
		return storeWithPatience(ctx, gateway, f, r.Deadline)
	})
	if err != nil {
		return m, fmt.Errorf("fill the swarm: %w", err)
	}
	return m, m.save(r.Dir)
}

func storeWithPatience(ctx context.Context, gateway *load.Gateway, f load.File, patience time.Duration) error {
	for start := time.Now(); ; load.Sleep(ctx, time.Second) {
		if err := gateway.Store(ctx, f); !load.IsLater(err) || time.Since(start) > patience {
			return err
		}
	}
}
