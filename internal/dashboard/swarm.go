package dashboard

import (
	"context"

	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// Swarm is what the dashboard asks of a network. [Through] makes one.
type Swarm interface {
	Overview(context.Context) (wire.SwarmOverview, error)
	Hosts(context.Context, wire.HostQuery) (wire.HostList, error)
	Host(context.Context, identity.ID) (wire.HostDetail, error)
	File(context.Context, slot.ContentID) (wire.FileReport, error)
}

// Through returns the swarm that some keepers look after.
func Through(keepers *wire.Keepers) Swarm { return through{keepers} }

type through struct{ keepers *wire.Keepers }

// Overview falls back on what a keeper last knew, if none has a session.
func (t through) Overview(ctx context.Context) (wire.SwarmOverview, error) {
	// Half of the page's time, as a keeper that never answers must not use up the rest.
	first, cancel := context.WithTimeout(ctx, patience/2)
	defer cancel()
	o, err := ask(first, t.keepers, wire.Overview, wire.None{})
	if err != nil {
		if last, err := wire.Ask(ctx, t.keepers, wire.LastOverview, wire.None{}); err == nil {
			return last, nil
		}
	}
	return o, err
}

func (t through) Hosts(ctx context.Context, q wire.HostQuery) (wire.HostList, error) {
	return ask(ctx, t.keepers, wire.ListHosts, q)
}

func (t through) Host(ctx context.Context, id identity.ID) (wire.HostDetail, error) {
	return ask(ctx, t.keepers, wire.StatHost, id)
}

func (t through) File(ctx context.Context, cid slot.ContentID) (wire.FileReport, error) {
	return ask(ctx, t.keepers, wire.Stat, cid)
}

// ask first learns of keepers that the config does not name.
func ask[Req, Reply any](ctx context.Context, keepers *wire.Keepers, call wire.Call[Req, Reply], req Req) (none Reply, err error) {
	if _, err := keepers.Welcome(ctx); err != nil {
		return none, err
	}
	return wire.Ask(ctx, keepers, call, req)
}
