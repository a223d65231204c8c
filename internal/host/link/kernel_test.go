package link

import (
	"context"
	"encoding/json"
	"flag"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/host/traffic"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

// BenchmarkStorm measures a link that the kernel caps. For example:
//
//	go test ./internal/host/link -run - -bench Storm -args -up 4 -down 20 -untold
var (
	upMbit    = flag.Float64("up", 10, "the upload, in Mbit/s")
	downMbit  = flag.Float64("down", 10, "the download, in Mbit/s")
	queueTime = flag.Duration("queue", 250*time.Millisecond, "what the kernel buffers before it drops")
	untold    = flag.Bool("untold", false, "have the link find its limits")
	readers   = flag.Int("readers", 0, "streams of long reads")
	warm      = flag.Duration("warm", 3*time.Second, "time before measuring")
	span      = flag.Duration("span", 20*time.Second, "time to measure for")

	network  *netns.Network
	hostIP   = netip.MustParseAddr("127.0.0.2")
	othersIP = netip.MustParseAddr("127.0.0.3")
)

func TestMain(m *testing.M) {
	if flag.Parse(); flag.Lookup("test.bench").Value.String() != "" {
		var err error
		if network, err = netns.Enter(); err != nil {
			log.Fatal(err)
		}
	}
	os.Exit(m.Run())
}

var (
	fetch = rpc.Download[int64]{Path: "/fetch", Class: rpc.Read}
	zeros = make([]byte, 64<<10)
)

func serveZeros(_ context.Context, _ rpc.Caller, n int64, w io.Writer) (err error) {
	for ; n > 0 && err == nil; n -= int64(len(zeros)) {
		_, err = w.Write(zeros[:min(n, int64(len(zeros)))])
	}
	return err
}

type counter struct{ atomic.Int64 }

func (c *counter) Write(p []byte) (int, error) {
	c.Add(int64(len(p)))
	return len(p), nil
}

func pull(ctx context.Context, c *rpc.Client, from rpc.Peer, n int64, into io.Writer) {
	if body, err := fetch.Do(ctx, c, from, n); err == nil {
		_, _ = io.Copy(into, body) // A failure shows as bytes missing.
		body.Close()
	}
}

// BenchmarkStorm has a host help with 16 rebuilds and fetch twice from 16 idle
// helpers with links like its own, while a keeper pings it and a reader fetches
// 8 KiB.
func BenchmarkStorm(b *testing.B) {
	up, down := int64(*upMbit*1e6/8), int64(*downMbit*1e6/8)
	if err := network.Cap([]netns.Link{{Addr: hostIP, Up: unit.Rate(8 * up), Down: unit.Rate(8 * down)}}, *queueTime); err != nil {
		b.Fatal(err)
	}
	l := New(up, down)
	if *untold {
		l = New(0, 0)
	}
	keys := rpctest.NewNetwork()
	var meter traffic.Meter
	host, asHost := startHost(b, keys, l, &meter)
	far := rpctest.StartOn(b, keys.Keeper(), listen(b, othersIP), rpc.ServerOptions{})
	api.Clock.Handle(far.Server, tellTime(0))

	var load sync.WaitGroup
	defer load.Wait()
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	load.Go(func() {
		l.FindLimits(ctx, Gauges{NewDelayMeter(asHost, hostIP, nil, only(far.Peer)).Queues, meter.Totals})
	})
	time.Sleep(time.Second) // It begins on an idle link, as a host does.

	const batch = 256 << 10
	var helped, rebuilt, read counter
	stream := func(class rpc.Class, c *rpc.Client, from rpc.Peer, size int64, into io.Writer) {
		load.Go(func() {
			for ctx.Err() == nil {
				pull(rpc.WithClass(ctx, class), c, from, size, into)
			}
		})
	}
	for range 16 {
		stream(rpc.Repair, clientOf(b, keys.Anyone()), host, batch, &helped)
		theirs := New(down, down)
		helper := rpctest.StartOn(b, keys.Anyone(), theirs.Listen(listen(b, othersIP)), rpc.ServerOptions{Pacer: theirs})
		fetch.Handle(helper.Server, serveZeros)
		stream(rpc.Repair, asHost, helper.Peer, batch, &rebuilt)
		stream(rpc.Repair, asHost, helper.Peer, batch/4, &rebuilt)
	}
	for range *readers {
		stream(rpc.Read, clientOf(b, keys.Anyone()), host, 64*batch, &read)
	}
	keeper, reader := clientOf(b, keys.Keeper()), clientOf(b, keys.Anyone())
	var pings, reads []time.Duration
	from := time.Now().Add(*warm)
	load.Go(func() { pings = timeOften(ctx, from, func() { _, _ = api.Echo.Do(ctx, keeper, host, rpc.None{}) }) })
	load.Go(func() { reads = timeOften(ctx, from, func() { pull(ctx, reader, host, 8<<10, &read) }) })

	time.Sleep(*warm)
	helped.Store(0)
	rebuilt.Store(0)
	read.Store(0)
	load.Go(func() { watchQueue(b, "lo", "up", up) })
	watchQueue(b, "downlinks", "down", down)
	percent := func(c *counter, rate int64) float64 { return 100 * float64(c.Load()) / span.Seconds() / float64(rate) }
	report(b, percent(&helped, up), "%up-repair")
	report(b, percent(&read, up), "%up-read")
	report(b, percent(&rebuilt, down), "%down-repair")
	if foundUp, foundDown := l.Rates(); *untold {
		report(b, 100*float64(foundUp)/float64(up), "%found-up")
		report(b, 100*float64(foundDown)/float64(down), "%found-down")
	}
	stop()
	load.Wait()
	reportTimes(b, "ping", pings)
	reportTimes(b, "read", reads)
	b.ReportMetric(0, "ns/op")
}

// watchQueue reports, after the span, what the kernel saw of one direction.
func watchQueue(b *testing.B, device, name string, rate int64) {
	type stats struct{ Bytes, Packets, Drops, Backlog float64 }
	look := func() stats {
		var qdiscs []stats
		out, err := exec.Command("tc", "-json", "-statistics", "qdisc", "show", "dev", device, "parent", "1:1").Output()
		if err != nil || json.Unmarshal(out, &qdiscs) != nil || len(qdiscs) != 1 {
			b.Errorf("tc said %q: %v", out, err)
			return stats{}
		}
		return qdiscs[0]
	}
	first, began := look(), time.Now()
	var last stats
	var backlog, looks float64
	for ; time.Since(began) < *span-time.Second/4; looks++ {
		time.Sleep(time.Second / 4)
		last = look()
		backlog += last.Backlog
	}
	wire := (last.Bytes - first.Bytes) / time.Since(began).Seconds()
	time.Sleep(*span - time.Since(began))
	report(b, 100*wire/float64(rate), "%"+name+"-wire")
	report(b, 1e3*backlog/looks/float64(rate), "ms-"+name+"-queue")
	report(b, 100*(last.Drops-first.Drops)/(last.Packets-first.Packets), "%"+name+"-dropped")
}

var reporting sync.Mutex

func report(b *testing.B, n float64, unit string) {
	reporting.Lock()
	defer reporting.Unlock()
	b.ReportMetric(n, unit)
}

func listen(b *testing.B, ip netip.Addr) net.Listener {
	listener, err := net.Listen("tcp", netip.AddrPortFrom(ip, 0).String())
	if err != nil {
		b.Fatal(err)
	}
	return listener
}

func clientOf(b *testing.B, self *identity.Self) *rpc.Client {
	client := rpc.NewClient(self, rpc.ClientOptions{Source: othersIP})
	b.Cleanup(client.Close)
	return client
}

func startHost(b *testing.B, keys rpctest.Network, l *Link, meter *traffic.Meter) (rpc.Peer, *rpc.Client) {
	self := keys.Anyone()
	node := rpctest.StartOn(b, self, meter.Listen(l.Listen(listen(b, hostIP))), rpc.ServerOptions{Pacer: l})
	fetch.Handle(node.Server, serveZeros)
	api.Echo.Handle(node.Server, func(context.Context, rpc.Caller, rpc.None) (rpc.None, error) { return rpc.None{}, nil })
	client := rpc.NewClient(self, rpc.ClientOptions{Source: hostIP, Pacer: l, Prepare: l.PrepareDial, Watch: meter.Watch})
	b.Cleanup(client.Close)
	return node.Peer, client
}

// timeOften returns the sorted times of the calls that began after from.
func timeOften(ctx context.Context, from time.Time, call func()) (times []time.Duration) {
	for ctx.Err() == nil {
		began := time.Now()
		if call(); began.After(from) {
			times = append(times, time.Since(began))
		}
		time.Sleep(333 * time.Millisecond)
	}
	slices.Sort(times)
	return times
}

func reportTimes(b *testing.B, name string, sorted []time.Duration) {
	if len(sorted) == 0 {
		b.Fatalf("no %s got through", name)
	}
	b.ReportMetric(sorted[len(sorted)/2].Seconds()*1e3, "ms-"+name+"-median")
	b.ReportMetric(sorted[len(sorted)*95/100].Seconds()*1e3, "ms-"+name+"-p95")
}
