// Package crowd has many operators fetch one file in parts at the same moment, over links that
// the kernel caps, to see how much of the whole swarm's upload they can use.
package crowd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// Params describe the swarm, the file and its readers.
type Params struct {
	Swarm     swarm.Options // its Link is each host's
	RoundTrip time.Duration
	Seed      uint64

	Parts      int
	Readers    int
	ReaderLink unit.Rate
	Ways       []string // of [Ways]; each has a crowd of its own, in turn
}

// stage is a swarm that has the file, on its links.
type stage struct {
	Params
	network *netns.Network
	swarm   *swarm.Swarm
	file    load.File
	readers netns.Addrs
}

// Run writes a line to out for each way of reading. It fails if a fetch did, or a host was taken for silent.
func Run(ctx context.Context, network *netns.Network, p Params, out io.Writer) (err error) {
	if p.Swarm.Dir == "" { // The swarm is started twice.
		if p.Swarm.Dir, err = os.MkdirTemp("", "drill-"); err != nil {
			return err
		}
		defer os.RemoveAll(p.Swarm.Dir)
	}
	s := &stage{Params: p, network: network, file: load.NewFile(p.Seed, int64(p.Parts)*int64(p.Swarm.PartSize))}
	if err := s.storeUncapped(ctx); err != nil {
		return err
	} else if err := network.Begin(p.RoundTrip, p.RoundTrip); err != nil {
		return err
	}
	if s.swarm, err = swarm.Start(ctx, p.Swarm); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.swarm.Close()) }()
	if err := errors.Join(s.capLinks(), s.reportSpread(ctx, out)); err != nil {
		return err
	}
	for _, way := range p.Ways {
		err = errors.Join(err, s.measure(ctx, way, out))
	}
	return err
}

func (s *stage) storeUncapped(ctx context.Context) error {
	options := s.Swarm
	options.Link = 0
	uncapped, err := swarm.Start(ctx, options)
	if err != nil {
		return err
	}
	return errors.Join(load.NewGateway(uncapped.Gateway).Store(ctx, s.file), uncapped.Close())
}

func (s *stage) capLinks() error {
	var links []netns.Link
	for _, h := range s.swarm.Hosts() {
		links = append(links, netns.Link{Addr: h.IP(), Up: s.Swarm.Link, Down: s.Swarm.Link})
	}
	for i := range s.Readers {
		s.readers = append(s.readers, swarm.OperatorIP(i))
		links = append(links, netns.Link{Addr: s.readers[i], Up: s.ReaderLink, Down: s.ReaderLink})
	}
	return s.network.CapInstead(links)
}

// reportSpread says how many hosts have any of the file. No crowd can use the others' upload.
func (s *stage) reportSpread(ctx context.Context, out io.Writer) error {
	files, err := swarm.StatAs[struct{ Parts []swarm.FileReport }](ctx, s.swarm, []string{s.file.CID})
	if err != nil {
		return err
	}
	var ids []string
	for _, part := range files[0].Parts {
		ids = append(ids, part.CID)
	}
	parts, err := s.swarm.Stat(ctx, ids...)
	hosts := map[string]bool{}
	for _, part := range parts {
		for _, slot := range part.Slots {
			hosts[slot.Host] = true
		}
	}
	fmt.Fprintf(out, "%d parts lie on %d of %d hosts\n", len(parts), len(hosts), s.Swarm.Hosts)
	return err
}

// measure times one crowd, from the start of all its fetches to the end of the last.
func (s *stage) measure(ctx context.Context, way string, out io.Writer) error {
	readers := make([]reader, len(s.readers))
	for i, ip := range s.readers {
		var err error
		if readers[i], err = ways[way](s, ctx, ip); err != nil {
			return err
		}
		defer readers[i].close()
	}
	counter, err := s.network.Count(swarm.IPs(s.swarm.Hosts()...), s.readers)
	if err != nil {
		return err
	}
	endWatch, began := s.watchStandings(ctx), time.Now()
	var times load.Latencies
	var fetching sync.WaitGroup
	failures := make([]error, len(readers))
	for i, r := range readers {
		fetching.Go(func() {
			failures[i] = r.fetch()
			times.Add(time.Since(began))
		})
	}
	fetching.Wait()
	took := time.Since(began)
	sent, countErr := counter.Bytes()
	silent, watchErr := endWatch()
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })

	upload, delivered := float64(s.Swarm.Link.In(took))*float64(s.Swarm.Hosts), float64(s.file.Size)*float64(len(readers)-len(failures))
	fmt.Fprintf(out, "%-8s %.1f%% of all upload in file bytes, %.1f%% on the wire; %d readers in %.0f s (median %.0f s); %d failed; %d hosts taken for silent\n",
		way+":", 100*delivered/upload, 100*float64(sent)/upload, len(readers), took.Seconds(), times.Percentile(50).Seconds(), len(failures), silent)
	if silent > 0 {
		failures = append(failures, fmt.Errorf("%d hosts were taken for silent", silent))
	}
	return errors.Join(append(failures, countErr, watchErr)...)
}

// watchStandings asks for the status more often than keepers ping. end returns how many hosts were ever called silent or gone.
func (s *stage) watchStandings(ctx context.Context) (end func() (silent int, _ error)) {
	watching, stop := context.WithCancel(ctx)
	hosts := map[string]bool{}
	var watch sync.WaitGroup
	var err error
	watch.Go(func() {
		for more := true; more && err == nil; {
			more = load.Sleep(watching, 2*time.Second) == nil
			var status swarm.Status
			status, err = s.swarm.Status(ctx)
			for _, id := range slices.Concat(status.Standing("silent"), status.Standing("gone")) {
				hosts[id] = true
			}
		}
	})
	return func() (int, error) {
		stop()
		watch.Wait()
		return len(hosts), err
	}
}
