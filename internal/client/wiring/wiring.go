// Package wiring puts a client together from its parts. It also lets Holdfast's own programs and tests reach those
// parts, which the public package does not export.
package wiring

import (
	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/fetch"
	"github.com/ferrowood/holdfast/internal/client/locate"
	"github.com/ferrowood/holdfast/internal/client/marks"
	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/client/streams"
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/client/verify"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// Options are those of the public package.
type Options struct {
	core.Options
	PartsAhead   bool
	AllowSecrets bool
}

// Parts are those of one client. Each is given only parts that come before it.
type Parts struct {
	Core     *core.Core
	Finder   *locate.Finder
	Fetcher  *fetch.Fetcher
	Uploader *upload.Uploader
	Verifier *verify.Verifier
	Names    *names.Names

	roots verify.Roots
	marks *marks.Jar
}

// Handle is what the public client embeds. It exports nothing, so that type gains no field or method.
type Handle struct{ own Parts }

func (h *Handle) parts() *Parts { return &h.own }

// Client is the public client, which this package cannot import.
type Client interface{ parts() *Parts }

// Of returns a client's parts.
func Of(c Client) *Parts { return c.parts() }

// Connect gives a new client its parts. It makes no connection yet.
func Connect[Option ~func(*Options)](c Client, self *identity.Self, keepers []rpc.Peer, opts ...Option) *Parts {
	o := Options{Options: core.Options{Descriptors: disk.OpenFileLimit()}}
	for _, opt := range opts {
		opt(&o)
	}
	spareSpools := semaphore.NewWeighted(streams.MaxSpools - 1)
	var spoolsAhead *semaphore.Weighted
	if o.PartsAhead {
		spoolsAhead = spareSpools
	}
	p := Of(c)
	p.Core = core.New(self, keepers, o.Options)
	p.marks = marks.New(self.Trust(), keepers)
	p.Core.RPC.SetJar(p.marks)
	p.Finder = locate.New(p.Core)
	p.Fetcher = fetch.New(p.Core, p.Finder, spoolsAhead)
	p.Uploader = upload.New(p.Core, p.Finder, &p.roots, spareSpools, o.AllowSecrets)
	p.Verifier = verify.New(p.Core, p.Finder, p.Fetcher, &p.roots)
	p.Names = names.New(p.Core, p.Finder, p.Fetcher, p.Uploader, p.Verifier)
	return p
}

// UseConfig gives the parts what a config has beyond a key and keepers, and the files beside it. It comes before any call.
func (p *Parts) UseConfig(path string, cfg config.Client) error {
	if cfg.Succession != nil {
		p.Names.Succession = *cfg.Succession
	}
	p.roots.Path = config.RootsFile(path)
	p.marks.Open(path, config.MarksFile(path), config.SpareMarksFile(path, cfg.Network))
	return p.Core.UseConfig(path, cfg.Invitation)
}

// Close closes the connections.
func (p *Parts) Close() { p.Core.Close() }
