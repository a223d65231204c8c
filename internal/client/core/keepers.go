package core

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// MaxKeepersAsked is how many keepers a client in trouble asks at once.
const MaxKeepersAsked = 5

// Status reports on the swarm, and adds this client's own warnings.
func (c *Core) Status(ctx context.Context) (api.SwarmReport, error) {
	report, err := c.askStatus(ctx)
	if err == nil {
		report.Warnings = append(report.Warnings, c.directory.warnings()...)
	}
	return report, err
}

func (c *Core) askStatus(ctx context.Context) (api.SwarmReport, error) {
	report, err := Ask(ctx, c, api.Status, rpc.None{})
	if errs.CodeOf(err) != rpc.Unavailable || ctx.Err() != nil {
		return report, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*c.Timing().Limit) // long, as an overloaded keeper may be the only one
	defer cancel()
	return api.AskAll(ctx, c.Keepers, api.LastStatus, rpc.None{})
}

// Ping returns nil if some keeper answers.
func (c *Core) Ping(ctx context.Context) error {
	_, err := c.Welcome(ctx)
	if err == nil {
		_, err = api.Ask(ctx, c.Keepers, api.Lookup, api.LookupRequest{})
	}
	return err
}

// Echo waits for a keeper to answer a look-up of no files.
func (c *Core) Echo(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.LookupTime())
	defer cancel()
	_, err := api.Ask(ctx, c.Keepers, api.Lookup, api.LookupRequest{})
	return err
}

// LookupTime is how long keepers have for a look-up. Their answer queues behind
// our own reads, and on a link that those have filled it loses packets too.
func (c *Core) LookupTime() time.Duration { return c.Timing().Answer + c.RoundTrips() }

// RoundTrips is how long it has lately taken to meet a node and ask it a few things.
func (c *Core) RoundTrips() time.Duration { return min(8*c.Gatherer.Latency(), c.Timing().Limit) }

// Ask puts a question to any keeper, and again for a moment if none can answer.
func Ask[Req, Reply any](ctx context.Context, c *Core, call rpc.Call[Req, Reply], req Req) (Reply, error) {
	t := c.Timing()
	ctx, cancel := context.WithTimeout(ctx, t.Limit)
	defer cancel()
	retry := t.Briefly()
	for {
		_, _ = c.Welcome(ctx) // to learn of new keepers. If it fails, so will the call.
		reply, err := api.AskOfFile(ctx, c.Keepers, call, req)
		if errs.CodeOf(err) != rpc.Unavailable || errors.Is(err, api.ErrCatalogLost) || !retry(ctx) {
			return reply, err
		}
	}
}

// Welcome returns the newest signed set, having lately asked a keeper for it. If none that the client knows answers, it searches for others.
func (c *Core) Welcome(ctx context.Context) (identity.Set, error) {
	c.compareSets()
	c.Seeds.refresh()
	ctx, cancel := context.WithTimeout(ctx, c.Timing().Answer)
	defer cancel()
	if err := c.greet(ctx); err != nil {
		return identity.Set{}, err
	}
	c.saveKeepers()
	return c.Trust().Set(), nil
}

func (c *Core) saveKeepers() {
	if c.directory != nil {
		c.directory.note(c.Trust().SignedSet(), c.Keepers.Learned())
	}
}

// WelcomeInBackground is for a reader, which would otherwise never hear of new keepers. Without a config file it does nothing.
func (c *Core) WelcomeInBackground() {
	if c.directory != nil {
		c.background.start(1, func() { _, _ = c.Welcome(c.Life) })
	}
}

// compareSets asks a second keeper for its set, at first and then once a grace.
// Nothing waits for the answer.
func (c *Core) compareSets() {
	last, now := c.compared.Load(), time.Now().UnixNano()
	if now-last < int64(c.Trust().Set().Deadline.Grace()) || !c.compared.CompareAndSwap(last, now) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(c.Life, c.Timing().Answer)
		defer cancel()
		if c.Keepers.AskAnother(ctx); ctx.Err() == nil {
			c.saveKeepers()
		}
	}()
}
