package bulk

import (
	"cmp"
	"context"
	"sync"

	"github.com/ferrowood/holdfast/client"
)

// Action is what a store would do with a path.
type Action string

// The actions. Only a name can show that a file is unchanged.
const (
	WouldStore  Action = "store"
	WouldKeep   Action = "keep"
	WouldRemove Action = "remove"
)

// Preview is a [Store] that only reads. It tells of each path that would not fail, and has [Store.Report] told of the others.
// It reads no pipe, and does not ask whether the swarm has room.
type Preview struct {
	*Store
	Client *client.Client
	Tell   func(_ Action, path string, size int64) // is called once at a time
}

// Run is for [Store.Run].
func (v Preview) Run(ctx context.Context, paths []string) {
	v.dry = true
	v.tryAll(ctx, v.find(ctx, paths))
}

// Publish is for [Store.Publish], or for [Store.Mirror].
func (v Preview) Publish(ctx context.Context, name *client.Name, folder string, paths []string, mirrors bool) error {
	p, base, err := v.beginPublishing(ctx, v.Client, name, folder)
	if err != nil {
		return err
	} else if p.mirrors, v.dry = mirrors, true; !mirrors {
		v.Run(ctx, paths)
		return nil
	}
	files, gone, err := v.planMirror(ctx, base, paths)
	if err != nil {
		return err
	}
	switch good, fatal := v.tryAll(ctx, files); {
	case fatal != nil:
		return fatal
	case !good:
		return errNothingToMirror(paths[0])
	}
	for _, key := range gone {
		v.Tell(WouldRemove, key, 0)
	}
	return nil
}

// tryAll reports whether any file would be stored or kept, and returns what would stop a mirror.
func (v Preview) tryAll(ctx context.Context, files []*entry) (good bool, fatal error) {
	var telling sync.Mutex
	each(files, withinDescriptors(widest), func(e *entry) {
		u := v.uploadOf(e)
		defer u.tally.finish()
		path, action, err := u.name, WouldStore, u.err
		if err == nil && v.publisher != nil {
			path = v.publisher.keyOf(u)
			action, err = v.actionInName(ctx, u, path)
		}
		if err == nil && !u.isStream() {
			err = v.try(ctx, u)
		}
		telling.Lock()
		defer telling.Unlock()
		if good, fatal = good || err == nil, cmp.Or(fatal, stopsMirror(path, err)); err == nil {
			v.Tell(action, path, u.size())
		} else {
			_ = v.Report(Result{Path: path, Err: err}) // Nothing hangs on it.
		}
	})
	return good, fatal
}

func (v Preview) actionInName(ctx context.Context, u upload, key string) (Action, error) {
	p := v.publisher
	if err := p.checkKey(ctx, key, true); err != nil || p.before == nil || u.isStream() {
		return WouldStore, err
	}
	old, err := p.before.Stat(ctx, key)
	if client.CodeOf(err) == client.NotFound {
		return WouldStore, nil
	} else if err == nil && !old.Content.IsTemporary() && old.Content.Size() == u.size() && u.mayHave(ctx, old.Content) {
		return WouldKeep, nil
	}
	return WouldStore, err
}

// try opens a file, and searches it for secrets.
func (v Preview) try(ctx context.Context, u upload) error {
	if err := ctx.Err(); err != nil {
		return v.whyNotWalk(ctx)
	} else if v.removes(u) {
		if err := v.checkAtRest(u.path); err != nil {
			return err
		}
	}
	f, err := v.open(u)
	if err != nil {
		return err
	}
	defer f.Close()
	search := v.Client.NewSecretSearch(v.fileNameOf(u))
	if err = search.WriteFrom(f, u.size()); err == nil {
		err = search.End()
	}
	return client.Refusal(err)
}
