package catalog

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// errReload means that the mirror cannot go on from where it is.
var errReload = errors.New("etcd has been founded anew, gone back in time, or left this keeper too far behind")

// mirror copies etcd, and then follows it for as long as it can.
func (c *Catalog) mirror(ctx context.Context) {
	for stale := true; ; {
		var err error
		if stale {
			if err = c.load(ctx); ctx.Err() == nil {
				c.report(&c.health.load, "load the catalog from etcd", err)
			}
		}
		if err == nil {
			err = c.follow(ctx)
			stale = errors.Is(err, errReload)
		}
		if !pause.For(ctx, retryPause) {
			return
		}
		c.log.Debug("the mirror was interrupted", "err", err) // If that lasts, the session ends.
	}
}

// load replaces the mirror with a fresh copy.
func (c *Catalog) load(ctx context.Context) error {
	f := &freshCopy{state: newState(), old: read(c, func(s *state) *state { return s })}
	at, err := c.fetch(ctx, func(ch change) { f.take(ch, c.log) })
	if err != nil {
		return err
	}
	f.state.cluster = at.cluster
	var reached group.Mark
	if !at.follows(c.shown.now()) {
		c.session.end()
		reached = c.markToKeep()
	}
	c.install(f)
	c.past.add(reached) // Until now the old mirror would have accounted for it.
	c.notify(f.news)
	c.shown.advance(at)
	drain(c.reload)
	c.log.Info("loaded the catalog", "revision", at.revision, "groups", len(f.news.groups), "hosts", len(f.news.hosts))
	return nil
}

// fetch gives take all of etcd, as it was at one moment.
func (c *Catalog) fetch(ctx context.Context, take func(change)) (at position, err error) {
	stream, err := c.opts.Etcd.GetStream(clientv3.WithRequireLeader(ctx), "", clientv3.WithPrefix())
	if err != nil {
		return at, err
	}
	var header *etcdserverpb.ResponseHeader
	for part := range stream {
		if err := part.Err(); err != nil {
			return at, err
		}
		header = cmp.Or(part.Header, header)
		for _, kv := range part.Kvs {
			take(changeOf(kv))
		}
	}
	if header == nil {
		return at, errors.New("the copy of etcd was cut short")
	}
	return positionOf(header), ctx.Err()
}

// freshCopy is a mirror in the making. It shares the groups that have not
// changed with the old one, as two of each would not fit a keeper's memory.
type freshCopy struct {
	state, old *state // only the mirror's own goroutine changes old
	news       news
	unsaved    []change
}

func (f *freshCopy) take(ch change, log *slog.Logger) {
	if rec, ok := f.old.unchanged(ch); ok {
		f.state.revision = max(f.state.revision, ch.revision)
		f.news.groups = append(f.news.groups, f.state.setGroup(rec))
		return
	}
	f.state.take(ch, &f.news, log)
	f.unsaved = append(f.unsaved, ch)
}

// install swaps in a new state. The old one's entries may well be the list of
// a group that was indexed while we were not looking.
func (c *Catalog) install(f *freshCopy) {
	c.applying.Lock()
	defer c.applying.Unlock()
	c.indexLists(f.news.groups)
	c.wantOnlyListsOf(f.state)
	for id, list := range f.old.entries.lists {
		if rec := f.state.group(id).value; rec != nil && c.awaitsIndex(rec, list) {
			f.state.entries.add(id, list)
		}
	}
	c.mu.Lock()
	c.state = f.state
	c.clock.see(f.state.cluster, f.state.clock, time.Now(), c.log)
	c.mu.Unlock()
	for id := range f.old.position {
		if f.state.group(id).value == nil {
			f.unsaved = append(f.unsaved, change{key: groupKey(id)})
		}
	}
	c.saved.replace(f.unsaved)
}

// wantOnlyListsOf needs c.applying held.
func (c *Catalog) wantOnlyListsOf(s *state) {
	c.index.WantOnly(func(id group.ID, list slot.Hash) bool {
		rec := s.group(id).value
		return rec != nil && rec.Contents.List == list
	})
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
	c.clock.see(c.state.cluster, c.state.clock, time.Now(), c.log)
	// A group may have been indexed and have grown again within these events.
	standing := slices.DeleteFunc(slices.Clone(n.groups), func(rec *group.Record) bool { return c.state.group(rec.ID).value != rec })
	c.mu.Unlock()
	for _, rec := range n.groups {
		if rec.Ended != nil && c.state.group(rec.ID).value == nil { // It has ended and been deleted within these events.
			c.index.Unwant(rec.ID)
		}
	}
	c.indexLists(standing)
	c.dropEntries(standing...)
	c.saved.save(changes)
	c.applying.Unlock()

	c.notify(n)
	return changes[len(changes)-1].revision
}

// indexLists has the index take the lists of those groups that are rolled
// up: now, if they are in memory, and else when somebody brings them. The
// caller holds c.applying, so the state cannot change.
func (c *Catalog) indexLists(groups []*group.Record) {
	for _, rec := range groups {
		if rec.Stage == group.Sealed || rec.Ended != nil && rec.Contents.Files == 0 {
			c.index.Unwant(rec.ID) // If its list has grown, all of it is in etcd again.
		}
		if rec.Stage != group.Indexed || rec.Contents.Files == 0 || c.index.Holds(rec.ID, rec.Contents.List) {
			continue
		}
		list := c.state.entries.lists[rec.ID]
		if len(list) == 0 || !matches(list, rec) || c.addToIndex(Listed{Group: rec.ID, List: list}) != nil {
			c.index.Want(rec.ID, rec.Contents.List)
		}
	}
}

// maxEntries is how many files may be in memory, in about 100 MiB, before lists that the index cannot take are dropped.
const maxEntries = 1 << 18

// awaitsIndex reports whether list is that of an indexed group, and the index has failed to take it.
func (c *Catalog) awaitsIndex(rec *group.Record, list group.List) bool {
	return rec.Stage == group.Indexed && c.index.Wants(rec.ID) && matches(list, rec)
}

// dropEntries frees those of the groups that are indexed, but for lists that await the index. It needs c.applying held.
func (c *Catalog) dropEntries(groups ...*group.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	entries := c.state.entries
	for _, rec := range groups {
		if rec.Stage == group.Indexed && (len(entries.byFile) > maxEntries || !c.awaitsIndex(rec, entries.lists[rec.ID])) {
			entries.drop(rec.ID)
		}
	}
}

// indexAwaiting gives the index the lists that it has failed to take, until it fails again.
func (c *Catalog) indexAwaiting() error {
	c.applying.Lock()
	defer c.applying.Unlock()
	lists := c.state.entries.lists
	for _, id := range slices.SortedFunc(maps.Keys(lists), func(a, b group.ID) int { return slices.Compare(a[:], b[:]) }) {
		rec := c.state.group(id).value
		if rec == nil {
			continue
		} else if c.awaitsIndex(rec, lists[id]) {
			if err := c.addToIndex(Listed{Group: id, List: lists[id]}); err != nil {
				return err
			}
		}
		c.dropEntries(rec)
	}
	return nil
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

// drain takes the token, and reports whether there was one.
func drain(ch <-chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}
