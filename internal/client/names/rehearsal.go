package names

import (
	"context"
	"sync"

	"github.com/ferrowood/holdfast/internal/client/upload"
)

// rehearsal has what the writes of a dry run would have stored, since later ones build on that.
type rehearsal struct {
	latest *Version
	nodes  sync.Map // of a content ID to its bytes
}

type rehearsalKey struct{}

// Rehearse is [upload.Rehearse], and also keeps writes from changing their name. They must be to one name, and one at a time.
func Rehearse(ctx context.Context) context.Context {
	return context.WithValue(upload.Rehearse(ctx), rehearsalKey{}, new(rehearsal))
}

// rehearsalOf returns nil unless ctx is that of a dry run.
func rehearsalOf(ctx context.Context) *rehearsal {
	r, _ := ctx.Value(rehearsalKey{}).(*rehearsal)
	return r
}

// write takes the place of [versionBatch.commit], with no other writer to race.
func (r *rehearsal) write(n *Name, w *write, removes bool) (err error) {
	b, base := &versionBatch{name: n, writes: []*write{w}, removes: removes}, r.latest
	if base == nil {
		base, err = n.Base(w.ctx)
	}
	if err == nil && w.Staged != nil {
		base, err = w.Staged.rebase(w.ctx, base)
	}
	if err != nil {
		return err
	}
	changes, accepted := b.decide(w.ctx, base)
	if !accepted {
		return w.err
	}
	next, err := b.draft(w.ctx, base, changes)
	if err == nil {
		_, err = n.publish(w.ctx, next)
	}
	return err
}
