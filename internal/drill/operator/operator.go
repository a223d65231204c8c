// Package operator plays the chain's operators: it stores and fetches files,
// and writes down what it sent and what it got. It judges nothing.
package operator

import (
	"context"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Config says which swarm to load, and how hard.
type Config struct {
	Client          string   // an operator's config file
	Gateway         string   // a URL; optional
	Dial            rpc.Dial `json:"-"` // nil for TCP
	Seed            uint64
	Stores, Fetches float64        // a second
	InParts         int            // how many files in parts are stored besides
	Record          *record.Writer `json:"-"`
}

// Operators are some clients of one swarm. Their methods are safe for
// concurrent use.
type Operators struct {
	config   Config
	settings settings.Network
	partSize int64
	wire     *rpc.Client
	keepers  *api.Keepers
	veteran  Endpoint
	novices  *Shifts

	mu       sync.Mutex
	acked    []load.File
	cold     []load.File // acknowledged too, but kept out of the traffic
	followed []slot.ContentID
}

// Open learns the network's settings from a keeper.
func Open(ctx context.Context, c Config) (*Operators, error) {
	cfg, err := config.LoadClient(c.Client)
	if err != nil {
		return nil, err
	}
	o := &Operators{config: c, wire: rpc.NewClient(cfg.Self, rpc.ClientOptions{Dial: c.Dial})}
	o.keepers = api.NewKeepers(o.wire, cfg.Keepers)
	welcome, err := o.keepers.Welcome(ctx)
	if err != nil {
		return nil, err
	}
	o.settings, o.partSize = welcome.Settings, slot.PartSizeOf(cfg.Self.Trust().Set())
	o.novices = NewShifts(func() (Endpoint, error) { return o.NewClient() }, o.Deadline()/3)
	o.veteran, err = o.newKeepersOnly()
	return o, err
}

// NewClient returns one more client, which the caller must close.
func (o *Operators) NewClient(options ...client.Option) (Endpoint, error) {
	return OpenClient(o.config.Client, append(options, client.WithDialer(o.config.Dial))...)
}

// newKeepersOnly returns a client whose reads show that a keeper knows the file. Any
// other would fall back on the hosts, and so hide a fault of the keepers.
func (o *Operators) newKeepersOnly() (Endpoint, error) {
	endpoint, err := o.NewClient(client.WithKeepersOnly())
	return keepersOnly{endpoint}, err
}

type keepersOnly struct{ Endpoint }

func (keepersOnly) String() string { return record.ViaKeepersOnly }

// Close closes the clients. Other calls must have returned.
func (o *Operators) Close() {
	o.veteran.Close()
	o.novices.Close()
	o.wire.Close()
}

// Settings returns the network's settings.
func (o *Operators) Settings() settings.Network { return o.settings }

// Deadline returns the network's deadline.
func (o *Operators) Deadline() time.Duration { return time.Duration(o.settings.Deadline) }

// Endpoint returns a client that has been open since the start, and finds files through keepers only.
func (o *Operators) Endpoint() Endpoint { return o.veteran }

// UseCode tells the operators that the network's code has changed. No store may be under way.
func (o *Operators) UseCode(code erasure.Code) { o.settings.Code = code }

// WithTimeout returns a context for one request. It lasts three graces: time to
// wait out a silent host or a change of keeper, and to try again.
func (o *Operators) WithTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, o.Deadline()/2)
}

// Root returns the record's name for a file's slots under the network's code.
func (o *Operators) Root(file load.File) string { return o.rootFor(settings.Permanent, file) }

func (o *Operators) rootFor(term settings.Term, file load.File) string {
	head := o.encode(slot.Entry{}, term, file.Reader())
	return record.Name(head.Root[:])
}

// Store tries to store a file, and reports whether that was acknowledged.
func (o *Operators) Store(ctx context.Context, endpoint Endpoint, manner record.Manner, file load.File) bool {
	ctx, cancel := o.WithTimeout(ctx)
	defer cancel()
	ok, inParts := false, file.Size > o.partSize
	if inParts {
		ok = o.storeInParts(ctx, endpoint, manner, file)
	} else {
		ok = store(ctx, o.config.Record, endpoint, file, record.Store{Manner: manner, Root: o.rootFor(termOf(endpoint), file)})
	}
	if termOf(endpoint).IsTemporary() {
		return ok
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if ok && (inParts || manner == record.Cold || manner == record.Deceived) {
		o.cold = append(o.cold, file)
	} else if ok {
		o.acked = append(o.acked, file)
	}
	return ok
}

// Fetch tries to read a whole file.
func (o *Operators) Fetch(ctx context.Context, endpoint Endpoint, file load.File) {
	o.fetch(ctx, endpoint, file, 0, file.Size)
}

func (o *Operators) fetch(ctx context.Context, endpoint Endpoint, file load.File, from, to int64) {
	ctx, cancel := o.WithTimeout(ctx)
	defer cancel()
	fetch(ctx, o.config.Record, endpoint, file, record.Fetch{Offset: from, Length: to - from})
}
