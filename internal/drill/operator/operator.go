// Package operator plays the chain's operators: it stores and fetches files,
// and writes down what it sent and what it got. It judges nothing.
package operator

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"sync"
	"time"

	"lukechampine.com/blake3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Config says which swarm to load, and how hard.
type Config struct {
	Client          string    // an operator's config file
	Gateway         string    // a URL; optional
	Dial            wire.Dial // nil for TCP
	Seed            uint64
	Stores, Fetches float64 // a second
	Record          *record.Writer
}

// Operators are some clients of one swarm. Their methods are safe for
// concurrent use.
type Operators struct {
	config   Config
	settings settings.Network
	wire     *wire.Client
	keepers  *wire.Keepers
	veteran  Door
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
	o := &Operators{config: c, wire: wire.NewClient(cfg.Self, wire.ClientOptions{Dial: c.Dial})}
	o.keepers = wire.NewKeepers(o.wire, cfg.Keepers)
	welcome, err := o.keepers.Welcome(ctx)
	if err != nil {
		return nil, err
	}
	o.settings = welcome.Settings
	o.novices = NewShifts(func() (Door, error) { return o.NewClient() }, o.Deadline()/3)
	o.veteran, err = o.NewClient()
	return o, err
}

// NewClient returns one more client, which the caller must close.
func (o *Operators) NewClient(options ...client.Option) (Door, error) {
	return OpenClient(o.config.Client, append(options, client.WithDialer(o.config.Dial))...)
}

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

// Door returns a client that has been open since the start.
func (o *Operators) Door() Door { return o.veteran }

// Patience returns a context for one request. It lasts three graces: time to
// wait out a silent host or a change of keeper, and to try again.
func (o *Operators) Patience(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, o.Deadline()/2)
}

// Root returns the record's name for a file's slots under the network's code.
func (o *Operators) Root(file load.File) string {
	head, err := slot.Encode(o.settings.Code, file.Reader(), file.Size, nil)
	if err != nil {
		panic(fmt.Sprintf("encode %v: %v", file, err)) // It reads no disk, and the code is a keeper's.
	}
	return record.Name(head.Root[:])
}

// Store tries to store a file, and reports whether that was acknowledged.
func (o *Operators) Store(ctx context.Context, door Door, manner record.Manner, file load.File) bool {
	s := record.Store{Manner: manner, CID: file.CID, Root: o.Root(file), Size: file.Size}
	ctx, cancel := o.Patience(ctx)
	defer cancel()
	began := record.Now()
	acked, err := door.Put(ctx, file)
	s.Span, s.Outcome, s.Acked = record.Since(began), Outcome(ctx, err), acked
	o.config.Record.Write(record.Record{Stores: []record.Store{s}})
	o.mu.Lock()
	defer o.mu.Unlock()
	if s.OK() && (manner == record.Cold || manner == record.Deceived) {
		o.cold = append(o.cold, file)
	} else if s.OK() {
		o.acked = append(o.acked, file)
	}
	return s.OK()
}

// Fetch tries to read a whole file.
func (o *Operators) Fetch(ctx context.Context, door Door, file load.File) {
	o.fetch(ctx, door, file, 0, file.Size)
}

func (o *Operators) fetch(ctx context.Context, door Door, file load.File, from, to int64) {
	f := record.Fetch{Via: door.String(), CID: file.CID, Offset: from, Length: to - from}
	ctx, cancel := o.Patience(ctx)
	defer cancel()
	got, want := newDigest(), newDigest()
	began := record.Now()
	err := door.Get(ctx, file, from, to, got)
	f.Span, f.Outcome = record.Since(began), Outcome(ctx, err)
	io.Copy(want, io.NewSectionReader(file.Reader(), from, got.size)) // Neither end can fail.
	f.Received, f.Got, f.Want = got.size, got.String(), want.String()
	o.config.Record.Write(record.Record{Fetches: []record.Fetch{f}})
}

// Outcome returns how a request that ran under ctx ended.
func Outcome(ctx context.Context, err error) record.Outcome {
	code := string(client.CodeOf(err))
	switch {
	case err == nil:
		return record.Outcome{}
	case ctx.Err() != nil && (code == string(client.Failed) || code == record.Unavailable):
		code = record.Timeout
	}
	return record.Outcome{Code: code, Error: fmt.Sprintf("%.400v", err)}
}

// digest hashes and counts what is written to it.
type digest struct {
	hash *blake3.Hasher
	size int64
}

func newDigest() *digest { return &digest{hash: blake3.New(16, nil)} }

func (d *digest) Write(p []byte) (int, error) {
	d.size += int64(len(p))
	return d.hash.Write(p)
}

func (d *digest) String() string { return hex.EncodeToString(d.hash.Sum(nil)) }
