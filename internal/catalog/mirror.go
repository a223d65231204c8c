package catalog

import (
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

// errReload means that the mirror cannot go on from where it is.
var errReload = errors.New("etcd has been founded anew, gone back in time, or left this keeper too far behind")

// mirror copies etcd, and then follows it for as long as it can.
func (c *Catalog) mirror(ctx context.Context) {
	for stale := true; ; {
		var err error
		if stale {
			err = c.load(ctx)
		}
		if err == nil {
			err = c.follow(ctx)
			stale = errors.Is(err, errReload)
		}
		if !sleep(ctx, retryPause) {
			return
		}
		c.log.Debug("the mirror was interrupted", "err", err)
	}
}

// load replaces the mirror with a fresh copy.
func (c *Catalog) load(ctx context.Context) error {
	stream, err := c.opts.Etcd.GetStream(clientv3.WithRequireLeader(ctx), "", clientv3.WithPrefix())
	if err != nil {
		return err
	}
	all, err := clientv3.GetStreamToGetResponse(stream)
	if err != nil {
		return err
	}
	changes := make([]change, len(all.Kvs))
	for i, kv := range all.Kvs {
		changes[i] = changeOf(kv)
	}
	at := positionOf(all.Header)
	fresh := newState()
	fresh.cluster = at.cluster
	n := fresh.apply(changes, c.log)
	if !at.follows(c.shown.now()) {
		c.session.end()
	}
	c.install(fresh, n, changes)
	c.notify(n)
	c.shown.advance(at)
	drain(c.reload)
	c.log.Info("loaded the catalog", "revision", at.revision, "groups", len(n.groups), "hosts", len(n.hosts))
	return nil
}

// install swaps in a new state. The old one's entries may well be the list of
// a group that was rolled up while we were not looking.
func (c *Catalog) install(fresh *state, n news, changes []change) {
	c.applying.Lock()
	defer c.applying.Unlock()
	c.indexRolledUp(n.groups)
	c.index.wantOnly(func(id group.ID, list slot.Hash) bool {
		rec := fresh.group(id).value
		return rec != nil && rec.Contents.List == list
	})
	c.mu.Lock()
	c.state = fresh
	c.mu.Unlock()
	c.index.replace(changes)
}

// follow applies etcd's changes as they come. Package quorum breaks a
// connection to a member that has gone quiet, so a watch does not hang.
func (c *Catalog) follow(ctx context.Context) error {
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	at := c.shown.now()
	watch := c.opts.Etcd.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(at.revision+1))
	for {
		select {
		case <-c.reload:
			return errReload
		case <-c.index.wiped:
			return errReload
		case batch, open := <-watch:
			switch {
			case !open:
				return ErrNoQuorum
			case batch.CompactRevision != 0:
				return errReload
			case batch.Err() != nil:
				return batch.Err()
			case batch.Header.GetClusterId() != at.cluster:
				return errReload
			case len(batch.Events) > 0:
				at.revision = c.apply(batch.Events)
				c.shown.advance(at)
			}
		}
	}
}

// apply takes in whole revisions, and returns the last of them.
func (c *Catalog) apply(events []*clientv3.Event) int64 {
	changes := make([]change, len(events))
	for i, e := range events {
		changes[i] = changeOf(e.Kv)
	}

	c.applying.Lock()
	c.mu.Lock()
	n := c.state.apply(changes, c.log)
	c.mu.Unlock()
	c.indexRolledUp(n.groups)
	c.mu.Lock()
	for _, rec := range n.groups {
		if rec.Stage == group.RolledUp {
			c.state.entries.drop(rec.ID)
		}
	}
	c.mu.Unlock()
	c.index.save(changes)
	c.applying.Unlock()

	c.notify(n)
	return changes[len(changes)-1].revision
}

// indexRolledUp has the index take the lists of those groups that are rolled
// up: now, if they are in memory, and else when somebody brings them. The
// caller holds c.applying, so the state cannot change.
func (c *Catalog) indexRolledUp(groups []*group.Record) {
	for _, rec := range groups {
		if rec.Stage != group.RolledUp || rec.Contents.Files == 0 || c.index.holds(rec.ID, rec.Contents.List) {
			continue
		}
		list := c.state.entries.lists[rec.ID]
		if len(list) == 0 || !matches(list, rec) || c.index.addList(rec.ID, list) != nil {
			c.index.want(rec.ID, rec.Contents.List)
		}
	}
}

func (c *Catalog) everything() news {
	return news{hosts: c.Hosts(), groups: slices.Collect(c.Groups())}
}

func (c *Catalog) notify(n news) {
	for _, h := range n.hosts {
		if c.opts.OnHost != nil {
			c.opts.OnHost(h)
		}
	}
	for _, rec := range n.groups {
		if c.opts.OnGroup != nil {
			c.opts.OnGroup(rec)
		}
	}
}

// signal leaves a token in a channel with room for one.
func signal(ch chan<- struct{}) {
	select {
	case ch <- struct{}{}:
	default:
	}
}

func drain(ch <-chan struct{}) {
	select {
	case <-ch:
	default:
	}
}
