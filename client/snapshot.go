package client

import (
	"context"
	"iter"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Snapshot is one version of a name. It never changes, and is safe for concurrent use.
type Snapshot struct {
	client  *Client
	version *names.Version
}

// Version returns the version's number. Numbers count up from 1, and leap when a name is resumed.
func (s *Snapshot) Version() uint64 { return s.version.Ref.Number }

// Time returns when the version was made, to the second, by its writer's clock. It is zero if an earlier release made it.
func (s *Snapshot) Time() time.Time {
	if s.version.Record.WrittenS == 0 {
		return time.Time{}
	}
	return time.Unix(s.version.Record.WrittenS, 0).UTC()
}

// History yields this version, and then each that it follows from, down to the first. They are all there are only if it yields no error.
func (s *Snapshot) History(ctx context.Context) iter.Seq2[*Snapshot, error] {
	return func(yield func(*Snapshot, error) bool) {
		for v, err := range s.version.Ancestry(ctx) {
			if err != nil {
				yield(nil, err)
			} else if !yield(&Snapshot{s.client, v}, nil) {
				return
			}
		}
	}
}

// String returns NAME@N.ROOT, by which [Client.OpenName] opens this version and no other.
func (s *Snapshot) String() string { return s.version.String() }

// Stat returns the object under a key. The error is [NotFound] only if the version has no such key, and a [Gap] if it cannot tell.
func (s *Snapshot) Stat(ctx context.Context, key string) (Object, error) {
	object, err := s.stat(ctx, s.client.parts().Names.Nodes(ctx), key)
	if err == nil {
		object.seenS = s.client.sightings.note(sightingOf(s.version, object))
	}
	return object, err
}

func (s *Snapshot) stat(ctx context.Context, nodes listing.Source, key string) (Object, error) {
	row, found, err := s.version.Record.Find(nodes, listing.Key(key))
	if err != nil {
		return Object{}, s.readFailure(ctx, err)
	} else if !found {
		return Object{}, rpc.Errorf(NotFound, "version %d of %q has no %.200q", s.version.Ref.Number, s.version.Name.Label, key)
	}
	return objectOf(&s.version.Name, row), nil
}

// ListOptions choose the keys that [Snapshot.List] yields.
type ListOptions struct {
	Prefix string // only those that begin with it
	After  string // only those above it. Give the last Key of one page to get the next
	From   string // only those from it on. Unlike After, it hides no common prefix that begins below it
	// Delimiter, unless it is empty, gathers keys as in folders. Those that have it after the prefix are replaced by one
	// object that IsPrefix, for each distinct start that ends with the delimiter.
	Delimiter string
}

// folderOf returns the common prefix that stands for a key, if one does. The key must begin with o.Prefix.
func (o ListOptions) folderOf(key string) (prefix string, gathered bool) {
	if i := strings.Index(key[len(o.Prefix):], o.Delimiter); i >= 0 && o.Delimiter != "" {
		return key[:len(o.Prefix)+i+len(o.Delimiter)], true
	}
	return "", false
}

// List yields objects in the order of their keys' bytes. They are all there are only if it yields no error.
// After a [Gap] it goes on with the keys that are known, if the caller does. Any other error ends it.
func (s *Snapshot) List(ctx context.Context, o ListOptions) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) { s.list(ctx, s.client.parts().Names.Nodes(ctx), o)(yield) }
}

func (s *Snapshot) list(ctx context.Context, nodes listing.Source, o ListOptions) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		var last *Gap // which the walk meets again after each common prefix in its range
		once := func(object Object, err error) bool {
			gap, isGap := err.(*Gap)
			if isGap && last != nil && gap.First == last.First {
				return true
			} else if isGap {
				last = gap
			}
			return yield(object, err) && (err == nil || isGap)
		}
		for first := max(o.Prefix, o.From, o.After+"\x00"); first != ""; {
			first = s.listFrom(ctx, nodes, first, o, once)
		}
	}
}

// listFrom yields objects up to the next common prefix, and returns the first key beyond that. At the end it returns none.
func (s *Snapshot) listFrom(ctx context.Context, nodes listing.Source, first string, o ListOptions, yield func(Object, error) bool) (next string) {
	for row, err := range s.version.Record.Rows(nodes, listing.Range{First: listing.Key(first), End: listing.Key(keyBeyond(o.Prefix))}) {
		if err != nil {
			if !yield(Object{}, s.readFailure(ctx, err)) {
				break
			}
			continue
		}
		if prefix, gathered := o.folderOf(string(row.Key)); gathered {
			if prefix <= o.After || yield(Object{Key: prefix, IsPrefix: true}, nil) {
				return keyBeyond(prefix)
			}
			break
		} else if !yield(objectOf(&s.version.Name, row), nil) {
			break
		}
	}
	return ""
}

// keyBeyond returns the lowest key above all that begin with a prefix, or none if there is no such key.
func keyBeyond(prefix string) string {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] < 0xff {
			return prefix[:i] + string([]byte{prefix[i] + 1})
		}
	}
	return ""
}

// HasCommitNote reports whether hosts can show that the version was committed. One whose writer failed just after the
// commit has no note. Until a later version is made, its number then needs a keeper to be read.
func (s *Snapshot) HasCommitNote(ctx context.Context) bool { return s.version.HasCommitNote(ctx) }
