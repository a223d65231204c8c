package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/cpu"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// MaxFileSize is the size of the largest file, in bytes: 64 TiB.
const MaxFileSize = slot.MaxParts * slot.DefaultPartSize

// Release is the number of the release of Holdfast that this source is, or leads up to.
const Release = "0.1.0"

type (
	// ContentID names a file by the BLAKE3 of its bytes. As text it is a CIDv1.
	ContentID = slot.ContentID
	// Root names one encoding of a file. Anyone who may store can claim a content
	// ID for other bytes, but only the same bytes have the same root.
	Root = slot.Hash
	// FileReport is the health of a file.
	FileReport = api.FileReport
	// RootReport is the health of one of several roots under a content ID.
	RootReport = api.RootReport
	// PartReport is the health of one part of a large file.
	PartReport = api.PartReport
	// SlotReport is the health of one of a file's slots.
	SlotReport = api.SlotReport
	// FullRead says when a slot was last read in full, and whose word that is.
	FullRead = api.FullRead
	// SwarmReport is the health of the swarm.
	SwarmReport = api.SwarmReport
	// HostReport is what the keepers make of one host.
	HostReport = api.HostReport
)

// ParseContentID reads the text form of a content ID.
func ParseContentID(s string) (ContentID, error) {
	cid, err := slot.ParseContentID(s)
	if err != nil {
		return cid, rpc.Errorf(Usage, "%v", err)
	}
	return cid, nil
}

// Client is a connection to one swarm. It is safe for concurrent use, and
// should be shared: concurrent calls pool connections, look-ups and memory.
type Client struct {
	operator   bool
	succession identity.Succession // whose names it writes to. For its own key's there is no signature
	rpc        *rpc.Client
	keepers    *api.Keepers
	directory  *directory // nil without a config file
	roots      trueRoots
	gatherer   *gather.Gatherer
	throttle   throttle
	received   atomic.Int64
	memory     *semaphore.Weighted // bytes that stores may hold; see memoryBudget
	extraParts *semaphore.Weighted // see maxExtraParts
	maxConns   int
	byKeepers  *keeperLocator
	byHosts    *hostLocator
	seeds      *seeds
	locators   []locator // in the order in which they are asked
	batcher    batcher
	inParts    partsQueue
	names      nameCaches
	limiter    *ticketLimiter
	uplink     *uplink
	guestLies  guestLies
	silent     silentHosts
	spoilers   spoilers
	background backgroundCalls

	keeperWatch  keeperWatch
	spareStripes spareStripes
	partsAhead   bool                // see [WithPartsAhead]
	allowSecrets bool                // see [WithSecretsAllowed]
	spareSpools  *semaphore.Weighted // see [spools]

	searches atomic.Int64 // under way
	compared atomic.Int64 // when a second keeper was last asked for its set, in Unix nanoseconds
	offered  atomic.Int64 // when a keeper last answered an offer, likewise
	timingOf func(settings.Deadline) timing

	life context.Context // of work that no single call owns
	end  context.CancelFunc
}

// An Option changes how [Open] sets a client up.
type Option func(*options)

type options struct {
	partsAhead bool
	source     netip.Addr
	rate       int64
	dial       rpc.Dial
	hosts      []string

	allowSecrets bool
	keepersOnly  bool
	maxReadAhead int
	descriptors  int // that the process may have; zero if that is not known
}

// WithSource makes every connection from the given local address.
func WithSource(addr netip.Addr) Option { return func(o *options) { o.source = addr } }

// WithDialer makes every connection with dial. Without it, a client obeys HTTPS_PROXY and
// NO_PROXY as [http.ProxyFromEnvironment] describes.
func WithDialer(dial func(ctx context.Context, network, addr string) (net.Conn, error)) Option {
	return func(o *options) { o.dial = dial }
}

// WithHosts gives the addresses of some hosts, for when every keeper is gone and so are the hosts that the client
// knows of. One that still runs is enough, and it need not be trusted. An address without a port has the usual one.
func WithHosts(addrs ...string) Option {
	return func(o *options) { o.hosts = append(o.hosts, addrs...) }
}

// WithKeepersOnly makes a fetch fail if no keeper can say where its file is, which spares it a connection to every host:
// about 70 MB among 40,000. It is off because the file is then unavailable though its hosts have it. Turn it on in a program
// that checks the keepers, whose faults would otherwise be hidden. See journal/reads-without-keepers.md.
func WithKeepersOnly() Option { return func(o *options) { o.keepersOnly = true } }

// WithRate limits the bytes a second that all stores together send (slots, so
// 3.84 times the files' size by default), and that all fetches together
// receive. Zero is no limit.
func WithRate(bytesPerSecond int64) Option { return func(o *options) { o.rate = bytesPerSecond } }

// WithMaxReadAhead lets only so many fetches at once read ahead of their writers, which takes 6 MiB
// each. The others are slower, and take a tenth of that. Zero is no limit.
func WithMaxReadAhead(fetches int) Option {
	return func(o *options) { o.maxReadAhead = max(fetches, 0) }
}

// Open returns a client for the swarm that a config file describes. It makes
// no connection yet. A config without an operator's key can only read, and so
// can a file that holds an invitation.
//
// Keepers that join later, some hosts, and the newest set that the network's key has signed,
// are remembered beside the config, in a file of the same name
// with ".keepers" added, if that can be written. The roots that [Client.Stat]
// need not read again go in one with ".roots" added.
func Open(configPath string, opts ...Option) (*Client, error) {
	cfg, err := config.LoadClient(configPath)
	if err != nil {
		return nil, rpc.Errorf(Usage, "%v", err)
	}
	c := newClient(cfg.Self, cfg.Keepers, opts...)
	for i, addr := range c.seeds.given {
		if c.seeds.given[i], err = config.HostAddr(addr); err != nil {
			c.Close()
			return nil, rpc.Errorf(Usage, "%v", err)
		}
	}
	var learned config.Invitation
	c.directory, learned = openDirectory(configPath, cfg.Invitation)
	c.seeds.configured, c.seeds.learned = cfg.Hosts, learned.Hosts
	if cfg.Succession != nil {
		c.succession = *cfg.Succession
	}
	c.roots.path = config.RootsFile(configPath)
	c.keepers.Learn(learned.Keepers)
	return c, nil
}

func newClient(self *identity.Self, keepers []rpc.Peer, opts ...Option) *Client {
	o := options{descriptors: disk.OpenFileLimit()}
	for _, opt := range opts {
		opt(&o)
	}
	c := &Client{
		operator:   self.Role() == identity.Operator,
		succession: identity.Succession{Owner: self.ID()},
		throttle:   newThrottle(o.rate),
		memory:     semaphore.NewWeighted(memoryBudget),
		extraParts: semaphore.NewWeighted(maxExtraParts),
		maxConns:   maxConns(o.descriptors),
		limiter:    newTicketLimiter(cpu.Overloaded),
		uplink:     newUplink(),
		timingOf:   timingOf,
	}
	c.spareSpools, c.partsAhead = semaphore.NewWeighted(maxSpools-1), o.partsAhead
	c.allowSecrets = o.allowSecrets
	c.rpc = rpc.NewClient(self, rpc.ClientOptions{Source: o.source, Dial: o.dial, Proxy: http.ProxyFromEnvironment, MaxConns: c.maxConns, Watch: c.meter})
	c.keepers, c.keeperWatch.client = api.NewKeepers(c.rpc, keepers), c
	c.gatherer = gather.New(c.rpc, gather.Options{Complain: c.complain, MaxReadAhead: o.maxReadAhead, Rate: o.rate, AwaitTurn: c.throttle.awaitTurn})
	c.byKeepers, c.byHosts, c.seeds = &keeperLocator{client: c, outage: newOutage()}, newHostLocator(c), newSeeds(c, o, keepers)
	c.locators = []locator{c.byKeepers, c.byHosts}
	c.life, c.end = context.WithCancel(context.Background())
	c.silent.Pinger = api.NewPinger(c.rpc, func(ping func(context.Context)) { go ping(c.life) })
	return c
}

// Close gives complaints about hosts a moment to reach a keeper, and then
// closes the client's connections. Other calls must have returned.
func (c *Client) Close() error {
	c.background.flush(flushTime)
	c.end()
	c.rpc.Close()
	return nil
}

// Status reports on the swarm. If no keeper has a quorum, the report is what one
// of them last knew: it is not Complete, and has a warning that says why. If none
// answers at all, the error says how each of them failed.
func (c *Client) Status(ctx context.Context) (SwarmReport, error) {
	report, err := c.askStatus(ctx)
	if err == nil {
		report.Warnings = append(report.Warnings, c.directory.warnings()...)
	}
	return report, err
}

func (c *Client) askStatus(ctx context.Context) (SwarmReport, error) {
	report, err := ask(ctx, c, api.Status, rpc.None{})
	if CodeOf(err) != Unavailable || ctx.Err() != nil {
		return report, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*c.timing().limit) // long, as an overloaded keeper may be the only one
	defer cancel()
	return api.AskAll(ctx, c.keepers, api.LastStatus, rpc.None{})
}

// Ping returns nil if some keeper answers. One without a quorum will do, as it still
// says where files are.
func (c *Client) Ping(ctx context.Context) error {
	_, err := c.welcome(ctx)
	if err == nil {
		_, err = api.Ask(ctx, c.keepers, api.Lookup, api.LookupRequest{})
	}
	return err
}

// Keepers returns the client's list of keepers, for Holdfast's own commands to put other
// questions to. A second list would not learn what this one does.
func (c *Client) Keepers() *api.Keepers { return c.keepers }

// Received returns the bytes that have arrived on the client's connections so far. They are counted as they come,
// though on a slow link a record of TLS takes seconds to be complete.
func (c *Client) Received() int64 { return c.received.Load() }

// ask puts a question to any keeper, and again for a moment if none can answer.
func ask[Req, Reply any](ctx context.Context, c *Client, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	t := c.timing()
	ctx, cancel := context.WithTimeout(ctx, t.limit)
	defer cancel()
	retry := t.briefly()
	for {
		_, _ = c.welcome(ctx) // to learn of new keepers. If it fails, so will the call.
		reply, err := api.AskOfFile(ctx, c.keepers, call, req)
		if CodeOf(err) != Unavailable || errors.Is(err, ErrCatalogLost) || !retry(ctx) {
			return reply, err
		}
	}
}

// welcome returns the newest signed set, having lately asked a keeper for it.
func (c *Client) welcome(ctx context.Context) (identity.Set, error) {
	c.compareSets()
	c.seeds.refresh()
	ctx, cancel := context.WithTimeout(ctx, c.timing().answer)
	defer cancel()
	w, err := c.keepers.Welcome(ctx)
	if err != nil {
		return identity.Set{}, err
	}
	c.directory.note(c.trust().SignedSet(), w.Keepers)
	return c.trust().Set(), nil
}

// compareSets asks a second keeper for its set, at first and then once a grace.
// Nothing waits for the answer.
func (c *Client) compareSets() {
	last, now := c.compared.Load(), time.Now().UnixNano()
	if now-last < int64(c.trust().Set().Deadline.Grace()) || !c.compared.CompareAndSwap(last, now) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(c.life, c.timing().answer)
		defer cancel()
		if c.keepers.AskAnother(ctx); ctx.Err() == nil {
			c.directory.note(c.trust().SignedSet(), nil)
		}
	}()
}

func (c *Client) trust() *identity.Trust { return c.rpc.Self().Trust() }

func (c *Client) timing() timing { return c.timingOf(c.trust().Set().Deadline) }

// maxConns returns how many of a process's descriptors may be connections.
// The rest are for files, and for those who call a gateway.
func maxConns(descriptors int) int {
	const fewestSpare = 64
	descriptors = cmp.Or(descriptors, math.MaxInt32)
	return max(descriptors-max(descriptors/4, fewestSpare), descriptors/2)
}
