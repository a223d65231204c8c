package catalog

import (
	"context"
	"encoding/binary"
	"slices"

	"go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// A post is a message from one keeper to all that have a session. Each keeper has at most one, which ends
// with its lease and is in no saved copy of the catalog.
//
// A post is stored in numbered parts. Part 0 is written last, and says how many there are.
const (
	// postPartSize bounds the members' memory. etcd keeps up to 15,000 writes there, whatever
	// their size, and in a quiet swarm nearly all may be parts: 15,000 × 8 KiB is 117 MiB.
	postPartSize = 8 << 10
	// postPartsAtOnce lets the 1.4 MB of a keeper with 13,000 hosts go in seven round trips.
	postPartsAtOnce = 32
)

// Post is what a keeper last posted. Any keeper can write any key, and a mirror that is loaded during
// a write joins the parts of two posts. So the message must carry its own signature.
type Post struct {
	Message  []byte // must not be changed
	Revision int64  // zero if there is no post
}

// postPart is the value of one key of a post.
type postPart struct {
	Data  []byte `cbor:"1,keyasint"`
	Parts uint32 `cbor:"2,keyasint"` // in the whole post
}

// postKey begins with the key of the keeper's session, so what removes all sessions removes the posts too.
func postKey(keeper identity.ID, part int) string {
	return string(binary.BigEndian.AppendUint32([]byte(keeperKey(keeper)), uint32(part)))
}

// Post replaces this keeper's post by a message that is not empty. Calls must not overlap.
func (c *Catalog) Post(ctx context.Context, message []byte) error {
	parts := slices.Collect(slices.Chunk(message, postPartSize))
	write := func(ctx context.Context, i int) error {
		return c.transact(ctx, func(t *txn, session uint64) error {
			t.do(put(postKey(c.opts.Self.ID, i), postPart{parts[i], uint32(len(parts))}, clientv3.WithLease(clientv3.LeaseID(session))))
			return nil
		})
	}
	writes, writing := errgroup.WithContext(ctx)
	writes.SetLimit(postPartsAtOnce)
	for i := 1; i < len(parts); i++ {
		writes.Go(func() error { return write(writing, i) })
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	return write(ctx, 0)
}

// PostOf returns a keeper's post.
func (c *Catalog) PostOf(keeper identity.ID) Post {
	return read(c, func(s *state) Post { return s.posts[keeper].joined })
}

// mirroredPost is one keeper's post in the mirror.
type mirroredPost struct {
	parts  map[uint32]versioned[postPart]
	joined Post // stays while the parts of the next post arrive
}

func (s *state) setPostPart(keeper identity.ID, index uint32, ch change) error {
	if ch.deleted() {
		if delete(s.posts[keeper].parts, index); index == 0 {
			s.posts[keeper] = mirroredPost{parts: s.posts[keeper].parts}
		}
		return nil
	}
	return decode(ch, func(part versioned[postPart]) {
		p := s.posts[keeper]
		if p.parts == nil {
			p.parts = map[uint32]versioned[postPart]{}
		}
		// A watch brings part 0 last. A load goes in the order of the keys, and brings it first.
		if p.parts[index] = part; index == 0 || index == p.parts[0].value.Parts-1 {
			p.join()
		}
		s.posts[keeper] = p
	})
}

// join puts the parts together, unless one is missing or belongs to a later post.
func (p *mirroredPost) join() {
	first := p.parts[0]
	var data [][]byte
	for i := range first.value.Parts {
		part, ok := p.parts[i]
		if !ok || part.revision > first.revision {
			return
		}
		data = append(data, part.value.Data)
	}
	p.joined = Post{slices.Concat(data...), first.revision}
}
