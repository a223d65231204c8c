package tagging

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/gather"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/system/guard"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

const (
	// groupsAtOnce keeps a keeper's share of the links in use while small files wait for their round trips.
	groupsAtOnce = 4
	// triesPerFile are made before a group's reading is given up, since that throws away the files before.
	triesPerFile = 4
	// mostFalse keeps a group's record short, whatever an operator has stored.
	mostFalse = 8
)

var errNotWanted = errors.New("the epoch or the group's list has changed")

// startTagging begins on the next waiting groups. They are not tasks, since a large group can take longer than those may.
func (s *Service) startTagging(secret sums.Secret) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.waiting) > 0 && len(s.tagging) < groupsAtOnce {
		id := s.waiting[0]
		if s.waiting = s.waiting[1:]; s.tagging[id] || s.retries[id].at.After(time.Now()) {
			continue
		}
		s.tagging[id] = true
		s.Tasks.Go(func(ctx context.Context) {
			s.endTagging(id, guard.Do(func() error { return s.tag(ctx, id, secret) }))
		})
	}
}

func (s *Service) endTagging(id group.ID, err error) {
	defer s.News.Raise()
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.tagging, id); err == nil || errors.Is(err, errNotWanted) || s.Tasks.Context().Err() != nil {
		delete(s.retries, id)
		return
	}
	wait := min(max(2*s.retries[id].wait, s.Deadline.Grace()), s.Deadline.Day())
	s.retries[id] = retry{time.Now().Add(wait), wait}
	s.Log.Info("cannot tag a group, so its slots keep their Merkle proofs", "group", id, "retry", wait, "error", err)
}

func (s *Service) tag(ctx context.Context, id group.ID, secret sums.Secret) error {
	if !s.groups.FetchList(ctx, id) {
		return errors.New("its packing list cannot be had")
	}
	rec, ok := s.Catalog.Group(id)
	if !ok || !needsTags(rec, secret.Epoch()) {
		return nil
	}
	list, ok := s.Catalog.ListOf(rec)
	if !ok {
		return errNotWanted
	}
	tagging, found := s.tagsOnShelves(ctx, rec, secret)
	if !found {
		var err error
		if tagging, err = s.makeTags(ctx, rec, list, secret); err != nil {
			return err
		}
	}
	return s.record(ctx, id, func(now *group.Record) (*group.Tagging, bool) { return &tagging, s.stillWanted(now, rec, secret) })
}

func (s *Service) stillWanted(now, was *group.Record, secret sums.Secret) bool {
	return now.Contents == was.Contents && s.Self.Trust().Set().Epoch.ID == secret.Epoch()
}

// record replaces a group's tagging, if change reports that it is still to be.
func (s *Service) record(ctx context.Context, id group.ID, change func(*group.Record) (_ *group.Tagging, ok bool)) error {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.CallTimeout())
	defer cancel()
	_, err := s.Catalog.UpdateGroup(ctx, id, func(rec *group.Record) error {
		tagging, ok := change(rec)
		if !ok {
			return errors.Join(errNotWanted, catalog.ErrConflict)
		}
		rec.Tagging = tagging
		return nil
	})
	return err
}

// tagsOnShelves spares a reading that the catalog has forgotten, or that was cut off before it was recorded. It takes the word of more hosts than a group can lose.
func (s *Service) tagsOnShelves(ctx context.Context, rec *group.Record, secret sums.Secret) (_ group.Tagging, found bool) {
	holders := map[group.TagsDigest]int{}
	for _, shown := range s.askForManifests(ctx, rec) {
		if m := shown.manifest; m != nil && m.Epoch == secret.Epoch() && m.List == rec.Contents.Prefix() {
			tagging := m.Tagging()
			if holders[tagging.Digest]++; holders[tagging.Digest] > max(rec.Code.N-rec.Code.K, rec.Code.K-1) {
				return tagging, true
			}
		}
	}
	return group.Tagging{}, false
}

// makeTags reads a group's files, and gives its hosts their tags.
func (s *Service) makeTags(ctx context.Context, rec *group.Record, list group.List, secret sums.Secret) (group.Tagging, error) {
	none := group.Tagging{Epoch: secret.Epoch(), List: rec.Contents.Prefix()}
	var covered group.List
	for _, p := range list {
		if sums.Covers(p.Entry) {
			covered = append(covered, p)
		}
	}
	if !sums.Saves(len(covered), len(list)-len(covered)) {
		return none, nil
	}
	key, err := secret.Key(rec.ID, rec.Code)
	if err != nil {
		return none, err
	}
	tagger := key.NewTagger()
	gatherer, done := s.newGatherer()
	defer done()
	for _, p := range covered {
		switch err := s.addFile(ctx, gatherer, tagger, rec, p, secret); {
		case errors.Is(err, gather.ErrFalse), errors.Is(err, slot.ErrNotContent):
			s.Log.Warn("a stored file is not the content that its ID names", "cid", p.Entry.CID, "group", rec.ID, "offset", p.Offset)
			if len(none.False) < mostFalse {
				none.False = append(none.False, p.Offset)
			}
		case err != nil && !staysUntagged(err):
			return none, fmt.Errorf("file %v: %w", p.Entry.CID, err)
		}
	}
	rows := tagger.Rows()
	if !sums.Saves(len(rows), len(list)-len(rows)) {
		return none, nil
	}
	manifest, err := s.giveTags(ctx, rec.ID, sums.Manifest{Group: rec.ID, Epoch: none.Epoch, List: none.List, Rows: rows}, tagger.Content())
	tagging := manifest.Tagging()
	tagging.False = none.False
	return tagging, err
}

// staysUntagged reports whether a file's trouble is its own, and so must not keep the rest of its group from being tagged.
func staysUntagged(err error) bool {
	return errors.Is(err, sums.ErrNotCovered) || errors.Is(err, slot.ErrMiscoded) || errors.Is(err, gather.ErrLacking)
}

// addFile reads a file once no storm needs the links, and again if too few hosts served it.
func (s *Service) addFile(ctx context.Context, gatherer *gather.Gatherer, tagger *sums.Tagger, was *group.Record, p group.Place, secret sums.Secret) error {
	for try := 1; ; try++ {
		for !s.mayRead(s.View()) && pause.For(ctx, s.Deadline.Beat()) {
		}
		rec, ok := s.Catalog.Group(was.ID)
		if ctx.Err() != nil || !ok || !s.stillWanted(rec, was, secret) {
			return errNotWanted
		}
		err := s.read(ctx, gatherer, rec, p, func(file io.Reader) error { return tagger.Add(p, file) })
		if !errors.Is(err, gather.ErrTooFew) || try == triesPerFile || !pause.For(ctx, s.Deadline.Prompt()) {
			return err
		}
	}
}

// giveTags encodes a tag file, and sends each holder its slot. Any k will do, since the others can fetch theirs from those.
func (s *Service) giveTags(ctx context.Context, id group.ID, manifest sums.Manifest, content []byte) (sums.Manifest, error) {
	rec, ok := s.Catalog.Group(id)
	if !ok {
		return manifest, errNotWanted
	}
	bodies := make([][]byte, rec.Code.N)
	head, err := slot.Encode(rec.Code, bytes.NewReader(content), int64(len(content)), func(blocks [][]byte) error {
		for i, block := range blocks {
			bodies[i] = append(bodies[i], block...)
		}
		return nil
	})
	if err != nil {
		return manifest, err
	}
	manifest.Entry = head.Entry
	encodedHead, taken := head.Encode(), atomic.Int32{}
	ctx, cancel := context.WithTimeout(ctx, s.transferLimit(head.Entry))
	defer cancel()
	task.Each(len(rec.Seats), func(i int) {
		if h := s.View().Host(rec.Seats[i].Host); h.Reachable() {
			body, size := io.MultiReader(bytes.NewReader(encodedHead), bytes.NewReader(bodies[i])), len(encodedHead)+len(bodies[i])
			if _, err := api.PutTags.Do(ctx, s.Client, h.Record.Peer, api.Tags{Index: i, Manifest: manifest}, body, int64(size)); err == nil {
				taken.Add(1)
			}
		}
	})
	if int(taken.Load()) < rec.Code.K {
		return manifest, fmt.Errorf("only %d hosts took their tags", taken.Load())
	}
	return manifest, nil
}
