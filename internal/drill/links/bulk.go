package links

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

var mixedSizes = load.Mix{Min: int64(64 * unit.KiB), Max: int64(32 * unit.MiB)}

// restore times `holdfast get --list`, from its start to its exit.
func (s *stage) restore(ctx context.Context) error {
	files := mixedSizes.Fill(s.rng, 3*int64(s.Bulk))
	if err := s.fill(ctx, files); err != nil {
		return err
	}
	dir := filepath.Join(s.swarm.Dir, "restored")
	defer os.RemoveAll(dir)
	get := s.swarm.Command(ctx, "get", "--list", "-", "--into", dir)
	get.Stdin = strings.NewReader(listOf(files))
	var usage swarm.Usage
	took, sent, err := s.traffic(s.hostIPs(), netns.Addrs{commandsIP}, func() (err error) { usage, err = swarm.Run(get); return err })
	if err != nil {
		return err
	}
	for _, f := range files {
		if err := f.CheckFile(filepath.Join(dir, f.CID)); err != nil {
			return err
		}
	}
	size := load.TotalSize(files)
	s.report("restore", "%.1f%% of the link in file bytes; %.2f bytes sent for each; %d files in %.1f s; client peak %d MiB",
		s.percent(size, took), float64(sent)/float64(size), len(files), took.Seconds(), usage.PeakMemory>>20)
	return nil
}

// put writes files to a folder, and returns what stores it and checks the list.
func (s *stage) put(ctx context.Context, files []load.File) (run func() (swarm.Usage, error), err error) {
	dir, err := os.MkdirTemp(s.swarm.Dir, "files-")
	for _, f := range files {
		if err == nil {
			err = f.WriteFile(filepath.Join(dir, f.CID))
		}
	}
	return func() (swarm.Usage, error) {
		defer os.RemoveAll(dir)
		var list strings.Builder
		put := s.swarm.Command(ctx, "put", dir)
		put.Stdout = &list
		usage, err := swarm.Run(put)
		for _, f := range files {
			if err == nil && !strings.Contains(list.String(), f.CID+"  "+f.CID+"\n") {
				err = fmt.Errorf("%w: put did not list %s under its content ID", load.ErrWrongBytes, f.CID)
			}
		}
		return usage, err
	}, err
}

// store times `holdfast put` of a folder.
func (s *stage) store(ctx context.Context) error {
	files := mixedSizes.Fill(s.rng, int64(s.Bulk))
	put, err := s.put(ctx, files)
	if err != nil {
		return err
	}
	var usage swarm.Usage
	took, sent, err := s.traffic(netns.Addrs{commandsIP}, netns.Everyone, func() (err error) { usage, err = put(); return err })
	if err != nil {
		return err
	}
	gateway := load.NewGateway(s.swarm.Gateway)
	if err := load.Each(ctx, files, 16, func(ctx context.Context, _ int, f load.File) error { return gateway.Fetch(ctx, f) }); err != nil {
		return err
	}
	size := load.TotalSize(files)
	s.report("store", "%.2f MB/s, %.1f%% of the link in file bytes; %.2f bytes sent for each; %d files in %.1f s; client peak %d MiB",
		float64(size)/1e6/took.Seconds(), s.percent(size, took), float64(sent)/float64(size), len(files), took.Seconds(), usage.PeakMemory>>20)
	return nil
}

// duplicate counts what an operator sends for a file that another has stored.
func (s *stage) duplicate(ctx context.Context) error {
	files := []load.File{load.NewFile(s.rng.Uint64(), mixedSizes.Max)}
	if err := s.fill(ctx, files); err != nil {
		return err
	}
	put, err := s.put(ctx, files)
	if err != nil {
		return err
	}
	took, sent, err := s.traffic(netns.Addrs{commandsIP}, netns.Everyone, func() error { _, err := put(); return err })
	if err != nil {
		return err
	}
	s.report("duplicate", "%.3f%% of the file's bytes sent (%d), in %.1f s", 100*float64(sent)/float64(files[0].Size), sent, took.Seconds())
	return nil
}

// popular has many operators fetch one file at once.
func (s *stage) popular(ctx context.Context) error {
	file := load.NewFile(s.rng.Uint64(), int64(s.Popular))
	if err := s.fill(ctx, []load.File{file}); err != nil {
		return err
	}
	code, err := s.shape(ctx, file)
	if err != nil {
		return err
	}
	readers, ips := make([]*operator, s.Readers), make(netns.Addrs, s.Readers)
	for i := range readers {
		if readers[i], err = s.newOperator(ctx); err != nil {
			return err
		}
		defer readers[i].node.Kill()
		ips[i] = readers[i].ip
	}
	took, sent, err := s.traffic(s.hostIPs(), ips, func() error {
		return load.Each(ctx, readers, len(readers), func(ctx context.Context, _ int, o *operator) error { return o.Fetch(ctx, file) })
	})
	if err != nil {
		return err
	}
	size := file.Size * int64(len(readers))
	s.report("popular", "%.1f%% of %d hosts' links in file bytes; %.2f bytes sent for each; %d readers in %.1f s",
		s.percent(size, took)/float64(code.N), code.N, float64(sent)/float64(size), len(readers), took.Seconds())
	return nil
}
