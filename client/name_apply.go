package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/guard"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

var (
	// ErrKeyExists is the refusal of [IfAbsent].
	ErrKeyExists = errors.New("the name has that key already")
	// ErrNameExists is the refusal of [Name.Create].
	ErrNameExists = errors.New("the name has a version already")
)

// UnsureError is a failure of [Name.Apply] after it began to store a version. If the name comes to have
// its changes all the same, that is in this version, and no other. Another writer may take that number instead.
type UnsureError struct {
	Version uint64
	Err     error
}

func (e *UnsureError) Error() string { return e.Err.Error() }
func (e *UnsureError) Unwrap() error { return e.Err }

// Change writes or deletes one key.
type Change struct {
	Object
	// Delete takes the key out of later versions, if it is there. It frees no space.
	Delete bool
	// If, unless it is nil, is given what the key has just before the change, or nil. Its error stops
	// all of the call's changes. It may be called several times, from another goroutine, and must not block.
	// A change with neither If nor Describe needs nothing of its key, so it can be made in a [Gap].
	If func(current *Object) error
	// While, unless it is nil, is a condition as If is, on anything but the key.
	While func() error
	// From, unless it is empty, makes the change a copy within the name: Content gives way to what that key has
	// just before the change. If it has nothing, the error is [NotFound].
	// If that changes the bytes, Checksum is dropped unless that key has it too.
	From string
	// Describe, unless it is nil, returns the attributes to write in place of the object's. It is
	// called as If is, but before it, and is also given what the key From has, or nil.
	Describe func(source, current *Object) (Attributes, error)
}

// IfAbsent is the condition that the key does not exist.
func IfAbsent(current *Object) error {
	if current != nil {
		return ErrKeyExists
	}
	return nil
}

// Apply makes all of some changes in one version, or none, and returns that version's number once it is acknowledged.
// It begins the name if need be. Any number of writers may use a name at once, on any machines.
//
// Calls that change the same key never share a version. Within one call, the last change to a key counts.
// Content that this client did not upload is first proved to be readable, as by [Client.Verify]. So is one from [Join].
//
// After an error other than a condition's, the changes may yet take effect, but never
// over a change that began after ctx ended. Apply waits for a busy swarm as [Client.Put] does.
func (n *Name) Apply(ctx context.Context, changes ...Change) (version uint64, _ error) {
	if err := n.CheckWritable(); err != nil {
		return 0, err
	}
	w := &write{ctx: ctx, changes: slices.Clone(changes), done: make(chan struct{})}
	for i := range w.changes {
		if err := n.prepare(ctx, w, &w.changes[i]); err != nil {
			return 0, err
		}
	}
	if err := n.client.proveBorrowed(ctx, w.changes); err != nil {
		return 0, err
	}
	return n.submit(w)
}

// Create gives a new name an empty first version, or else returns [ErrNameExists].
func (n *Name) Create(ctx context.Context) error {
	err := n.CheckWritable()
	if err == nil {
		_, err = n.submit(&write{ctx: ctx, creates: true, done: make(chan struct{})})
	}
	return err
}

// CheckWritable returns why this config can never write to the name, or nil. It makes no call.
func (n *Name) CheckWritable() error {
	if n.IsPinned() {
		return rpc.Errorf(Usage, "a version never changes: leave out @%d to write to the name", n.pinned.number)
	} else if n.client.operator && n.id.Owner != n.client.succession.Owner {
		return rpc.Errorf(Denied, "%v is another operator's name", n)
	}
	return n.client.mayStore(0)
}

// write is one call of [Name.Apply].
type write struct {
	ctx      context.Context
	changes  []Change // which share no memory that the caller may change
	creates  bool
	rowBytes int
	unstored int // bytes

	mayLandIn atomic.Uint64 // the last version that it was decided for

	done    chan struct{} // closed once these are set:
	version uint64
	err     error
}

// prepare makes a change a write's own, fills in its defaults, and checks it.
func (n *Name) prepare(ctx context.Context, w *write, c *Change) error {
	if c.Delete {
		c.Object = Object{Key: c.Key}
	}
	c.Content.pieces = slices.Clone(c.Content.pieces)
	if c.Content.MD5() != c.listedMD5 {
		c.dropSumsOf(Attributes{MD5: c.listedMD5, Checksum: c.listedChecksum})
	}
	for i, p := range c.Content.pieces {
		if p.Version > 0 && *p.name != n.id { // A row can point only into the versions of its own name.
			b, err := n.client.packedBytes(ctx, p)
			if err != nil {
				return err
			}
			c.Content.pieces[i] = unstoredPiece(b)
		}
		w.unstored += len(c.Content.pieces[i].unstored)
	}
	err := c.setAttributes(c.Attributes)
	row := c.row()
	w.rowBytes += row.Weight()
	return err
}

// setAttributes gives a change a copy of a, with the defaults filled in, and checks the result.
func (c *Change) setAttributes(a Attributes) error {
	c.Attributes, c.Meta = a, maps.Clone(a.Meta)
	if c.Modified.IsZero() {
		c.Modified = time.Now()
	} else if !time.Unix(0, c.Modified.UnixNano()).Equal(c.Modified) {
		return rpc.Errorf(Usage, "%.80q is dated %v, and a name holds only the years 1678 to 2261", c.Key, c.Modified)
	}
	if c.MD5 == [16]byte{} {
		c.MD5, c.Parts = c.Content.MD5(), c.Content.parts
	}
	row := c.row()
	if err := row.Validate(); err != nil {
		return rpc.Errorf(Usage, "%v", err)
	}
	return nil
}

// proveBorrowed checks that the stored files which some changes point at can be read, but for those that c has
// stored itself. Any other may have been lost since it was listed, or be in another network. So may a part of a
// joined content, since the first may be a day old.
func (c *Client) proveBorrowed(ctx context.Context, changes []Change) error {
	borrowed := map[Stored]bool{}
	for _, change := range changes {
		for _, p := range change.Content.pieces {
			if !p.isUnstored() && (p.storedBy != c || change.Content.parts > 0) {
				borrowed[p.holder()] = true
			}
		}
	}
	for verdict := range c.Verify(ctx, slices.Collect(maps.Keys(borrowed)), enoughToRead) {
		if verdict.Err != nil && (verdict.Proved == 0 || !isReadable(verdict)) {
			return interrupted(ctx, rpc.Errorf(Unavailable, "the content to be written is in %v, which cannot be read: %v", verdict.CID, verdict.Err))
		}
	}
	return nil
}

// maxBatchBytes of rows and small files end a batch of writes, so that those at its start are not kept waiting long.
const maxBatchBytes = 8 << 20

// writeQueue holds the writes that wait for a version. It is as long as the callers are many.
type writeQueue struct {
	writer uint64 // see [api.Advance]

	mu      sync.Mutex
	waiting []*write
	serving bool
}

func (n *Name) submit(w *write) (uint64, error) {
	queue := &n.impatient
	if _, ok := w.ctx.Deadline(); ok {
		queue = &n.patient
	}
	if queue.add(w) {
		go n.serveWrites(queue)
	}
	select {
	case <-w.done:
	case <-w.ctx.Done():
		select { // A batch ends with its last caller, and knows better why it got no further.
		case <-w.done:
		case <-time.After(n.client.timing().pause):
			return 0, w.abandon()
		}
	}
	if w.ctx.Err() == context.DeadlineExceeded && errors.Is(w.err, context.Canceled) {
		return 0, w.abandon()
	}
	return w.version, w.err
}

// abandon returns the error of a write that its batch may go on with.
func (w *write) abandon() error {
	err := interrupted(w.ctx, errVersionPending)
	if version := w.mayLandIn.Load(); version > 0 {
		return &UnsureError{version, err}
	}
	return err
}

var errVersionPending = rpc.Errorf(Busy, "the version was still on its way")

// add queues w, and reports whether the caller must start a server.
func (q *writeQueue) add(w *write) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	idle := !q.serving
	q.waiting, q.serving = append(q.waiting, w), true
	return idle
}

// next takes a batch. If there is none, the server must end. A version has one row for a key,
// so a write that uses a key which the batch changes already keeps its place for the next.
func (q *writeQueue) next() (batch []*write) {
	q.mu.Lock()
	defer q.mu.Unlock()
	changed, bytes := map[string]bool{}, 0
	clashes := func(c Change) bool { return changed[c.Key] || changed[c.From] }
	var later []*write
	for _, w := range q.waiting {
		switch {
		case w.ctx.Err() != nil:
		case bytes >= maxBatchBytes || slices.ContainsFunc(w.changes, clashes):
			later = append(later, w)
		default:
			batch, bytes = append(batch, w), bytes+w.rowBytes+w.unstored
			for _, c := range w.changes {
				changed[c.Key] = true
			}
		}
	}
	q.waiting, q.serving = later, len(batch) > 0
	return batch
}

// serveWrites makes one version after another. It never waits to fill a batch: those who come during one version share the next.
func (n *Name) serveWrites(q *writeQueue) {
	for batch := q.next(); len(batch) > 0; batch = q.next() {
		ctx, cancel := contextOfAll(n.client.life, batch)
		b := &versionBatch{name: n, writer: q.writer, writes: batch}
		err := guard.Do(func() error { return b.commit(ctx) })
		cancel()
		for _, w := range batch {
			if err != nil && w.err == nil && b.version > 0 {
				w.err = &UnsureError{b.version, err}
			} else if err != nil {
				w.err = err
			} else if w.err == nil {
				w.version = b.version
			}
			close(w.done)
		}
		pause.For(n.client.life, b.giveWay)
	}
}

// contextOfAll returns a context that lasts for as long as that of any write does.
func contextOfAll(parent context.Context, batch []*write) (context.Context, context.CancelFunc) {
	var latest time.Time
	bounded := true
	for _, w := range batch {
		deadline, ok := w.ctx.Deadline()
		if bounded = bounded && ok; deadline.After(latest) {
			latest = deadline
		}
	}
	stopTimer := func() {}
	if bounded {
		parent, stopTimer = context.WithDeadline(parent, latest)
	}
	ctx, cancel := context.WithCancel(parent)
	var ended atomic.Int64
	for _, w := range batch {
		stop := context.AfterFunc(w.ctx, func() {
			if ended.Add(1) == int64(len(batch)) && (!bounded || time.Now().Before(latest)) {
				cancel()
			}
		})
		context.AfterFunc(ctx, func() { stop() })
	}
	return ctx, func() { cancel(); stopTimer() }
}
