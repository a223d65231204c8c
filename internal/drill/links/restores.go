package links

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// These cases time reads by an operator who has met nobody, and check every byte.

var smallSizes = load.Mix{Min: int64(64 * unit.KiB), Max: int64(256 * unit.KiB)}

// timeRead reports on a read of some bytes. Read returns its client's peak memory, or zero if that is not known.
func (s *stage) timeRead(name string, to netns.Addrs, size int64, read func() (peak int64, _ error)) error {
	var peak int64
	took, sent, err := s.traffic(s.hostIPs(), to, s.withTimeline(to[0], func() (err error) { peak, err = read(); return err }))
	if err != nil {
		return err
	}
	figures := fmt.Sprintf("%.1f MB/s in %.1f s; %.2f bytes sent for each", float64(size)/1e6/took.Seconds(), took.Seconds(), float64(sent)/float64(size))
	if peak > 0 {
		figures += fmt.Sprintf("; client peak %d MiB", peak>>20)
	}
	s.report(name, "%s", figures)
	return nil
}

// timeGet times a holdfast command that fetches some files into dir, each under its content ID.
func (s *stage) timeGet(ctx context.Context, name string, files []load.File, dir, stdin string, args ...string) error {
	defer os.RemoveAll(dir)
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	get := s.swarm.Command(ctx, args...)
	get.Stdin = strings.NewReader(stdin)
	err := s.timeRead(name, netns.Addrs{commandsIP}, load.TotalSize(files), func() (int64, error) {
		usage, err := swarm.Run(get)
		s.report("  get", "processor %.1f s", usage.CPU.Seconds())
		return usage.PeakMemory, err
	})
	for _, f := range files {
		if err == nil {
			err = f.CheckFile(filepath.Join(dir, f.CID))
		}
	}
	return err
}

// getBig reads one file of [Params.Big] bytes through the command, a gateway and the Go package.
func (s *stage) getBig(ctx context.Context) error {
	files, dir := []load.File{load.NewFile(s.rng.Uint64(), int64(s.Big))}, filepath.Join(s.swarm.Dir, "restored")
	file := files[0]
	if err := s.fill(ctx, files); err != nil {
		return err
	} else if err := s.timeGet(ctx, "get-big", files, dir, "", "get", file.CID, "-o", filepath.Join(dir, file.CID)); err != nil {
		return err
	}
	o, err := s.newOperator(ctx)
	if err != nil {
		return err
	}
	defer o.node.Kill()
	if err := s.timeRead("by gateway", netns.Addrs{o.ip}, file.Size, func() (int64, error) {
		err := o.Fetch(ctx, file)
		return o.node.PeakMemory(), err
	}); err != nil {
		return err
	}
	return s.timeRead("by package", netns.Addrs{commandsIP}, file.Size, func() (int64, error) { return 0, s.getByPackage(ctx, file) })
}

func (s *stage) getByPackage(ctx context.Context, file load.File) error {
	c, err := client.Open(s.swarm.Config)
	if err != nil {
		return err
	}
	defer c.Close()
	cid, err := client.ParseContentID(file.CID)
	if err != nil {
		return err
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(c.Get(ctx, cid, w)) }()
	return file.Check(r)
}

// getSmall times `holdfast get --list` for [Params.Bulk] bytes of small files.
func (s *stage) getSmall(ctx context.Context) error {
	files, dir := smallSizes.Fill(s.rng, int64(s.Bulk)), filepath.Join(s.swarm.Dir, "restored")
	gateway := load.NewGateway(s.swarm.Gateway)
	if err := load.Each(ctx, files, 48, func(ctx context.Context, _ int, f load.File) error { return gateway.Store(ctx, f) }); err != nil {
		return err
	}
	return s.timeGet(ctx, "get-small", files, dir, listOf(files), "get", "--list", "-", "--into", dir)
}

// listOf returns a list that names each file by its content ID.
func listOf(files []load.File) string {
	var list strings.Builder
	for _, f := range files {
		fmt.Fprintf(&list, "%s  %[1]s\n", f.CID)
	}
	return list.String()
}
