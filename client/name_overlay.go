package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// overlay is a version with one write's changes on top.
type overlay struct {
	base    *Snapshot
	nodes   listing.Source
	changes map[string]*Change
	ended   map[string]error // what [Client.CheckRunning] says of the base's keys, for the changes that are OnlyRunning
}

// decide goes through some changes in order. What it returns shares their pieces, so that those are packed only once.
func (o overlay) decide(ctx context.Context, changes []Change) (map[string]names.Edit, error) {
	if err := o.askTerms(ctx, changes); err != nil {
		return nil, err
	}
	edits := map[string]names.Edit{}
	for i, c := range changes {
		if err := o.resolve(ctx, &c); err != nil {
			return nil, err
		}
		if c.Decided != nil {
			c.Decided(c.Content)
		}
		changes[i].Content.compared = c.Content.compared
		o.changes[c.Key], edits[c.Key] = &c, names.Edit{Row: c.row(), Pieces: c.Content.pieces.Slice(), LatestS: c.latestDateS()}
	}
	return edits, nil
}

// askTerms fills in o.ended, with one question for all of the changes.
func (o overlay) askTerms(ctx context.Context, changes []Change) error {
	var objects []Object
	add := func(key string) {
		if object, err := o.base.stat(ctx, o.nodes, key); err == nil { // [overlay.resolve] reports any error.
			objects = append(objects, object)
		}
	}
	for _, c := range changes {
		if c.OnlyRunning && c.If != nil {
			add(c.Key)
		}
		if c.OnlyRunning && c.From != "" {
			add(c.From)
		}
	}
	states, err := o.base.client.termsOf(ctx, objects)
	for i, state := range states {
		o.ended[objects[i].Key] = objects[i].Content.failure(state)
	}
	return err
}

// running returns an object as a change sees it.
func (o overlay) running(c *Change, object *Object) (*Object, error) {
	if object == nil || !c.OnlyRunning || o.changes[object.Key] != nil {
		return object, nil
	} else if err := o.ended[object.Key]; !errors.Is(err, ErrExpired) {
		return object, err
	}
	return nil, nil
}

// resolve fills in what a change takes from the name, and runs its condition.
func (o overlay) resolve(ctx context.Context, c *Change) error {
	var source *Object
	current, err := o.object(ctx, c.Key)
	earlierS := o.latestDateS(c.Key, current)
	if _, inGap := errors.AsType[*Gap](err); inGap && c.If == nil && c.Describe == nil && !c.Content.IsTemporary() {
		current, earlierS, err = nil, o.base.unknownDateS(), nil
	}
	if err == nil && c.From != "" {
		if source, err = o.object(ctx, c.From); err == nil {
			source, err = o.running(c, source)
		}
	}
	attributes := c.Attributes
	if err == nil && source != nil {
		if !slices.Equal(source.Content.Pieces(), c.Content.Pieces()) {
			err = o.base.client.proveBorrowed(ctx, []Change{{Object: *source}})
		}
		if source.Content.Sum() != c.Content.Sum() && attributes.Checksum != source.Checksum {
			attributes.Checksum = "" // It may be of what the source had earlier.
		}
		c.Content, attributes.MD5 = source.Content, [16]byte{}
		err = cmp.Or(c.checkTerm(), err)
	}
	if err == nil && c.Describe != nil {
		attributes, err = c.Describe(source, current)
	}
	if err == nil && c.While != nil {
		err = c.While()
	}
	if err == nil && c.If != nil {
		var seen *Object
		if seen, err = o.running(c, current); err == nil {
			err = c.If(seen)
		}
	}
	if err != nil {
		return err
	} else if c.From != "" && source == nil {
		return rpc.Errorf(NotFound, "the name has no key %q to copy", c.From)
	} else if current != nil && current.Content.Sum() != c.Content.Sum() {
		attributes.dropSumsOf(current.Attributes)
	}
	if err = c.setAttributes(attributes); err != nil {
		return err
	}
	c.noteWritten(earlierS)
	return o.base.client.keepPermanent(ctx, c, current)
}

// latestDateS returns the latest date that a key may have had.
func (o overlay) latestDateS(key string, current *Object) int64 {
	if c := o.changes[key]; c != nil {
		return c.latestDateS()
	} else if current != nil {
		return current.latestDateS()
	}
	return o.base.version.Record.DeletedS
}

// object returns a copy of what a key has, or nil.
func (o overlay) object(ctx context.Context, key string) (*Object, error) {
	if c := o.changes[key]; c != nil && c.Delete {
		return nil, nil
	} else if c != nil {
		object := c.Object
		object.Meta, object.Content.pieces = maps.Clone(c.Meta), names.PiecesOf(slices.Collect(c.Content.pieces.All())...)
		return &object, nil
	}
	object, err := o.base.stat(ctx, o.nodes, key)
	if CodeOf(err) == NotFound {
		return nil, nil
	} else if err == nil { // This is no sighting, as a transaction's base is not committed.
		object.seenS = o.base.client.sightings.first(sightingOf(o.base.version, object))
	}
	return &object, err
}
