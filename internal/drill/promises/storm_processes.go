package promises

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/app/volunteer"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/drill/usage"
	"github.com/ferrowood/holdfast/internal/format/settings"
)

// Run plays the storm on processes. If it was played there are figures, even beside
// an error that says what the swarm did wrong.
func (p Storm) Run(ctx context.Context, network *netns.Network, log *log.Logger) (_ Figures, err error) {
	if err := p.validate(); err != nil {
		return nil, err
	}
	if p.Dir == "" {
		if p.Dir, err = os.MkdirTemp("", "drill-"); err != nil {
			return nil, err
		}
		defer os.RemoveAll(p.Dir)
	}
	m, err := p.filled(ctx, log)
	if err != nil {
		return nil, err
	}
	told := p.Link
	if p.Unconfigured {
		told = 0
	}
	log.Printf("starting again on links of %v", p.Link)
	if p.Queue > 0 || p.roundTrip() > 0 {
		queue := time.Duration(float64(p.Queue) / float64(p.Link.In(time.Second)) * float64(time.Second))
		if err := network.Begin(queue, p.roundTrip()); err != nil {
			return nil, err
		}
	}
	bed := &processes{network: network}
	options := p.swarm(told)
	options.HostSpace = p.Space
	if err := bed.start(ctx, options); err != nil {
		return nil, err
	}
	if bed.asker, err = client.Open(bed.config()); err != nil {
		return nil, errors.Join(err, bed.swarm.Close())
	}
	defer bed.asker.Close()
	figures, stored, err := p.play(ctx, bed, m.Files, p.Dir, log)
	m.Files = append(m.Files, stored...)
	return figures, errors.Join(err, bed.swarm.Close(), m.save(p.Dir))
}

// manifest lists what a swarm has acknowledged. It lies in the swarm's folder,
// so that the next storm there need not fill it again.
type manifest struct {
	Shape StormShape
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

// filled returns the manifest of the swarm in p.Dir, which it fills if need be.
func (p Storm) filled(ctx context.Context, log *log.Logger) (m manifest, err error) {
	text, err := os.ReadFile(manifestPath(p.Dir))
	if errors.Is(err, fs.ErrNotExist) {
		return p.fill(ctx, log)
	} else if err != nil {
		return m, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return m, fmt.Errorf("read %s: %w", manifestPath(p.Dir), err)
	}
	if m.Shape != p.StormShape {
		return m, fmt.Errorf("%s was filled as %+v; give the same flags, or another --dir", p.Dir, m.Shape)
	}
	log.Printf("reusing the %d files in %s", len(m.Files), p.Dir)
	return m, nil
}

// fill makes a swarm with no limit on its links, stores files in it and stops it.
func (p Storm) fill(ctx context.Context, log *log.Logger) (m manifest, err error) {
	if _, err := os.Stat(filepath.Join(p.Dir, "swarm.json")); err == nil {
		return m, fmt.Errorf("%s holds a swarm that no storm has finished filling; remove it, or give another --dir", p.Dir)
	}
	m = manifest{p.StormShape, p.archive(log)}
	s, err := swarm.Start(ctx, p.swarm(0))
	if err != nil {
		return m, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if p.Aged {
		if err := p.limitSpaceByAge(ctx, s, log); err != nil {
			return m, fmt.Errorf("age the swarm: %w", err)
		}
	}
	if err := operator.Fill(ctx, load.NewGateway(s.Gateway), m.Files, fillAtOnce, p.Deadline, log); err != nil {
		return m, fmt.Errorf("fill the swarm: %w", err)
	}
	return m, m.save(p.Dir)
}

// capLinks has the kernel do it. The hosts' addresses are known only once they run.
func (b *processes) capLinks(ctx context.Context, p Storm, slow []*node) (_ operator.Endpoint, restores []operator.Endpoint, err error) {
	hosts := swarm.IPs(b.swarm.Hosts()...)
	var links []netns.Link
	for _, ip := range hosts {
		rate := p.Link
		if slices.Contains(addrs(slow), ip) {
			rate = p.slowLink()
		}
		links = append(links, netns.Link{Addr: ip, Up: rate, Down: rate})
	}
	for i := range p.Restores {
		links = append(links, netns.Link{Addr: swarm.OperatorIP(i), Up: p.Link, Down: p.Link})
	}
	if p.Queue > 0 {
		err = b.network.CapInstead(links)
	}
	if err != nil {
		return nil, nil, err
	} else if err := b.countUploads(); err != nil {
		return nil, nil, err
	}
	for _, n := range slow {
		if h := n.machine.(*process); !p.Unconfigured && !p.SlowUntold {
			h.Argv = swarm.WithFlag(h.Argv, "--link", p.slowLink().String())
			if err := h.start(ctx); err != nil {
				return nil, nil, fmt.Errorf("restart %v on a slow link: %w", h, err)
			}
		}
	}
	for i := range p.Restores {
		gateway, err := b.swarm.StartGateway(ctx, swarm.OperatorIP(i))
		if err != nil {
			return nil, nil, fmt.Errorf("start an operator: %w", err)
		}
		restores = append(restores, load.NewGateway(gateway.URL()))
	}
	return load.NewGateway(b.swarm.Gateway), restores, nil
}

// countUploads has the kernel count what the hosts send, by whom they send it to.
func (b *processes) countUploads() (err error) {
	hosts := swarm.IPs(b.swarm.Hosts()...)
	b.counters = map[record.Meter]netns.Counter{}
	for meter, to := range map[record.Meter]netns.Addrs{record.Wire: hosts, record.ToKeepers: swarm.IPs(b.swarm.Keepers()...), record.Uploaded: netns.Everyone} {
		if b.counters[meter], err = b.network.Count(hosts, to); err != nil {
			return err
		}
	}
	return nil
}

func (b *processes) meters(hosts []*node) (map[record.Meter]int64, error) {
	overruns, err := b.network.Overruns()
	totals := map[record.Meter]int64{record.CPU: int64(b.swarm.CPU()), record.Overruns: overruns}
	for meter, counter := range b.counters {
		bytes, errCount := counter.Bytes()
		totals[meter], err = bytes, errors.Join(err, errCount)
	}
	for _, h := range hosts {
		if status := volunteer.Folder(h.machine.(*process).Dir).Running(); status != nil { // A host that has died fails the storm later.
			totals[record.HelpersRead] += status.Rebuilders.Read
			totals[record.HelpersSent] += status.Rebuilders.Sent
		}
	}
	return totals, err
}

func (b *processes) sample(ctx context.Context, p Storm, hosts []*node, out *record.Writer) error {
	var sampling errgroup.Group
	for _, h := range hosts {
		sampling.Go(func() error { return usage.Follow(ctx, h.machine.(*process).Dir, false, time.Second, out) })
	}
	for silent := 0; silent < p.leaving()+p.Reboots && load.Sleep(ctx, p.Deadline/200) == nil; {
		began := record.Now()
		if status, err := b.status(ctx); err == nil {
			report := operator.ReportOf(status, record.Since(began), settings.Deadline(p.Deadline), p.N)
			out.Write(record.Record{Reports: []record.Report{report}})
			silent = len(report.Silent)
		}
	}
	return sampling.Wait()
}

// stat asks only the keepers. The command also calls every host of each file, and hosts charge those calls to their links.
// So it is used only where the keepers answer nothing, as those of another protocol do.
func (b *processes) stat(ctx context.Context, cids []string) ([]api.FileReport, error) {
	reports, err := statEach(ctx, cids, b.asker.QuickStat)
	if err != nil && !slices.ContainsFunc(reports, func(r api.FileReport) bool { return r.N > 0 }) {
		return swarm.StatAs[api.FileReport](ctx, b.swarm, cids)
	}
	return reports, err
}

func (b *processes) status(ctx context.Context) (api.SwarmReport, error) {
	return swarm.StatusAs[api.SwarmReport](ctx, b.swarm)
}

func (b *processes) inspect(ctx context.Context, host *node) (intact []record.FileSlot, _ error) {
	stored, err := b.swarm.Inspect(ctx, host.machine.(*process).Node)
	for _, s := range stored {
		if s.OK {
			intact = append(intact, record.FileSlot{CID: s.CID, Index: s.Index})
		}
	}
	return intact, err
}
