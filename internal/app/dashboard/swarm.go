package dashboard

import (
	"context"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Swarm is what the dashboard asks of a network. [Through] makes one.
type Swarm interface {
	Overview(context.Context) (api.SwarmOverview, error)
	Hosts(context.Context, api.HostQuery) (api.HostList, error)
	Host(context.Context, identity.ID) (api.HostDetail, error)
	File(context.Context, slot.ContentID) (api.FileReport, error)
}

// StatFunc reports on a file. It must not take a keeper's word that the file is unavailable, as that keeper may be cut off from the hosts.
type StatFunc func(context.Context, slot.ContentID) (api.FileReport, error)

// Through returns the swarm that some keepers look after.
func Through(keepers *api.Keepers, stat StatFunc) Swarm { return through{keepers, stat} }

type through struct {
	keepers *api.Keepers
	stat    StatFunc
}

// Overview falls back on what a keeper last knew, if none has a session.
func (t through) Overview(ctx context.Context) (api.SwarmOverview, error) {
	// Half of the page's time, as a keeper that never answers must not use up the rest.
	first, cancel := context.WithTimeout(ctx, pageTimeout/2)
	defer cancel()
	o, err := ask(first, t.keepers, api.Overview, rpc.None{})
	if err != nil {
		if last, err := api.Ask(ctx, t.keepers, api.LastOverview, rpc.None{}); err == nil {
			return last, nil
		}
	}
	return o, err
}

func (t through) Hosts(ctx context.Context, q api.HostQuery) (api.HostList, error) {
	return ask(ctx, t.keepers, api.ListHosts, q)
}

func (t through) Host(ctx context.Context, id identity.ID) (api.HostDetail, error) {
	return ask(ctx, t.keepers, api.StatHost, id)
}

func (t through) File(ctx context.Context, cid slot.ContentID) (api.FileReport, error) {
	if _, err := t.keepers.Welcome(ctx); err != nil {
		return api.FileReport{}, err
	}
	return t.stat(ctx, cid)
}

// ask first learns of keepers that the config does not name.
func ask[Req, Reply any](ctx context.Context, keepers *api.Keepers, call rpc.Call[Req, Reply], req Req) (none Reply, err error) {
	if _, err := keepers.Welcome(ctx); err != nil {
		return none, err
	}
	return api.Ask(ctx, keepers, call, req)
}
