package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/client/verify"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var (
	// ErrKeyExists is the refusal of [IfAbsent].
	ErrKeyExists = errors.New("the name has that key already")
	// ErrNameExists is the refusal of [Name.Create].
	ErrNameExists = names.ErrNameExists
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
	// Delete takes the key out of later versions, if it is there. It frees no space. A call that only deletes works beyond the quota too.
	Delete bool
	// Temporary allows content that has a term, which the key then has too. Without it such content is [ErrTemporary].
	Temporary bool
	// If, unless it is nil, is given what the key has just before the change, or nil. Its error stops
	// all of the call's changes. It may be called several times, from another goroutine, and must not block.
	// A change with neither If nor Describe needs nothing of its key, so it can be made in a [Gap].
	If func(current *Object) error
	// OnlyRunning has If and From take a key for absent once [Client.CheckRunning] finds that its object has ended.
	OnlyRunning bool
	// While, unless it is nil, is a condition as If is, on anything but the key.
	While func() error
	// From, unless it is empty, makes the change a copy within the name: Content gives way to what that key has
	// just before the change. If it has nothing, the error is [NotFound].
	// If that changes the bytes, Checksum is dropped unless that key has it too.
	From string
	// Describe, unless it is nil, returns the attributes to write in place of the object's. It is
	// called as If is, but before it, and is also given what the key From has, or nil.
	Describe func(source, current *Object) (Attributes, error)
	// Decided, unless it is nil, is given the content that the key is to get, which may be its own permanent one. It is
	// called as If is, but after it. If the change is acknowledged, the last call had what was written.
	Decided func(Content)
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
	w := names.Write{OnlyRemoves: onlyRemove(changes)}
	changes, err := n.prepareAll(ctx, &w, changes)
	if err != nil {
		return 0, err
	}
	return n.submit(ctx, w, changes, freshUploads{})
}

func onlyRemove(changes []Change) bool {
	return len(changes) > 0 && !slices.ContainsFunc(changes, func(c Change) bool { return !c.Delete })
}

// prepareAll returns a write's own copies of some changes, once it has checked them.
func (n *Name) prepareAll(ctx context.Context, w *names.Write, changes []Change) ([]Change, error) {
	changes = slices.Clone(changes)
	for i := range changes {
		if err := n.prepare(ctx, w, &changes[i]); err != nil {
			return nil, err
		}
	}
	return changes, n.client.proveBorrowed(ctx, changes)
}

// Create gives a new name an empty first version, or else returns [ErrNameExists].
func (n *Name) Create(ctx context.Context) error {
	err := n.CheckWritable()
	if err == nil {
		_, err = n.submit(ctx, names.Write{Creates: true}, nil, freshUploads{})
	}
	return err
}

// CheckWritable returns why this config can never write to the name, or nil. It makes no call.
func (n *Name) CheckWritable() error { return n.name.CheckWritable() }

// submit has some changes written, which share no memory that the caller may change.
func (n *Name) submit(ctx context.Context, w names.Write, changes []Change, uploads freshUploads) (uint64, error) {
	uploads.add(changes)
	decide := n.decider(changes)
	w.Decide = func(ctx context.Context, base *names.Version, nodes listing.Source) (map[string]names.Edit, error) {
		if err := uploads.checkHalfLeft(); err != nil { // at every try, since the version may wait long
			return nil, err
		}
		return decide(ctx, base, nodes)
	}
	version, err := n.name.Submit(ctx, w)
	if err = n.writeFailure(err); err != nil && version > 0 {
		return 0, &UnsureError{version, err}
	}
	return version, err
}

// decider returns [names.Write.Decide] for some changes.
func (n *Name) decider(changes []Change) func(context.Context, *names.Version, listing.Source) (map[string]names.Edit, error) {
	return func(ctx context.Context, base *names.Version, nodes listing.Source) (map[string]names.Edit, error) {
		return overlay{&Snapshot{n.client, base}, nodes, map[string]*Change{}, map[string]error{}}.decide(ctx, changes)
	}
}

// prepare makes a change a write's own, fills in its defaults, and checks it.
func (n *Name) prepare(ctx context.Context, w *names.Write, c *Change) error {
	if c.Delete {
		c.Object = Object{Key: c.Key}
	} else if err := c.checkTerm(); err != nil {
		return err
	}
	pieces := slices.Collect(c.Content.pieces.All())
	c.Content.pieces = names.PiecesOf(pieces...)
	if c.Content.MD5() != c.listedMD5 {
		c.dropSumsOf(Attributes{MD5: c.listedMD5, Checksum: c.listedChecksum})
	}
	for i, p := range pieces {
		if p.Version > 0 && *p.Name != n.name.ID { // A row can point only into the versions of its own name.
			b, err := n.client.parts().Names.PackedBytes(ctx, p)
			if err != nil {
				return err
			}
			pieces[i] = names.UnstoredPiece(b)
		}
		w.Bytes += len(pieces[i].Unstored)
	}
	err := c.setAttributes(c.Attributes)
	row := c.row()
	w.Bytes += row.Weight()
	w.Changes, w.Reads = append(w.Changes, c.Key), append(w.Reads, c.From)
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
	borrowed := map[verify.Stored]bool{}
	for _, change := range changes {
		for p := range change.Content.pieces.All() {
			if !p.IsUnstored() && (p.StoredBy != c.parts().Names || change.Content.parts > 0) {
				borrowed[verify.Stored(p.Holder())] = true
			}
		}
	}
	for verdict := range c.parts().Verifier.Verify(ctx, slices.Collect(maps.Keys(borrowed)), verify.EnoughToRead) {
		if errors.Is(verdict.Err, ErrExpired) {
			return verdict.Err
		} else if verdict.Err != nil && (verdict.Proved == 0 || !verdict.IsReadable()) {
			return errs.Interrupted(ctx, rpc.Errorf(Unavailable, "the content to be written is in %v, which cannot be read: %v", verdict.CID, verdict.Err))
		}
	}
	return nil
}
