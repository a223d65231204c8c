package tagging

import (
	"context"
	"errors"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/sums"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/groups"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// mendsPerHost may run at once, so a few hosts that sit on their orders cannot take up all the room.
const mendsPerHost = 4

// mendTask has room for the four fetches a second that a keeper orders at the target.
var mendTask = &task.Kind{Name: "have a shelf fetch its tags", Limit: 256}

// NoteAnswer has a shelf fetch its tags if a challenge that it has passed shows that it lacks some. It returns the share of the slots that the
// sum should have stood for, and did not. It reports false if there are none such.
func (s *Service) NoteAnswer(rec *group.Record, q challenge.Question, a challenge.Answer) (missed float64, ok bool) {
	t := rec.Tagging
	if q.Sums == nil || t == nil || t.Epoch != q.Sums.Secret.Epoch() || t.List != rec.Contents.Prefix() || len(q.Places) < rec.Contents.Files {
		return 0, false
	}
	if a.Summed > 0 && a.Summed >= t.Files-1 { // as nearly always
		return 0, true
	}
	due := q.SumsDue(t.Files)
	if due <= a.Summed {
		return 0, due > 0
	}
	if s.mayRead(s.View()) {
		s.Tasks.Start(mendTask, [2]any{q.Host.ID, rec.ID[0] % mendsPerHost}, func(ctx context.Context) error { return s.mend(ctx, q.Shelf, q.Host) })
	}
	return 1 - float64(a.Summed)/float64(due), true
}

// mend has the group read again if its hosts have too few of its tags left.
func (s *Service) mend(ctx context.Context, shelf group.ShelfID, host rpc.Peer) error {
	rec, ok := s.Catalog.Group(shelf.Group)
	if !ok || rec.Tagging == nil {
		return nil
	}
	err := s.orderFetch(ctx, rec, shelf, host)
	if err == nil || rpc.CodeOf(err) == rpc.Busy {
		return nil
	}
	lacking := 0
	for _, shown := range s.askForManifests(ctx, rec) {
		if shown.answered && !shown.is(rec.Tagging) {
			lacking++
		}
	}
	if lacking <= rec.Code.N-rec.Code.K {
		return nil // The host may be full, or lying. Either costs it only longer proofs.
	}
	s.Log.Info("a group has lost its tags", "group", rec.ID, "hosts", lacking)
	return s.record(ctx, rec.ID, func(now *group.Record) (*group.Tagging, bool) {
		return nil, now.Tagging != nil && now.Tagging.Digest == rec.Tagging.Digest
	})
}

// manifestTries are enough unless most hosts lack the tags.
const manifestTries = 8

func (s *Service) orderFetch(ctx context.Context, rec *group.Record, shelf group.ShelfID, host rpc.Peer) error {
	for _, i := range node.Rand.Perm(len(rec.Seats))[:min(manifestTries, len(rec.Seats))] {
		if shown := s.askForManifest(ctx, rec, i); shown.is(rec.Tagging) {
			_, err := node.Ask(ctx, s.Node, s.transferLimit(shown.manifest.Entry), api.FetchTags, host, api.TagsOrder{
				Tags: api.Tags{Index: shelf.Index, Manifest: *shown.manifest}, Sources: s.otherSources(rec, shelf.Index), Permit: s.SharePermit(host.ID, rec.ID, rec.Code),
			})
			return err
		}
	}
	return errors.New("no host has shown the tags")
}

func (s *Service) otherSources(rec *group.Record, index int) (others []api.Source) {
	for _, source := range s.groups.Sources(s.View(), rec, groups.Reach{Fresh: true}) {
		if source.Index != index {
			others = append(others, source)
		}
	}
	return others
}

// shown is a host's word on its tags.
type shown struct {
	answered bool
	manifest *sums.Manifest // nil if it has none
}

func (m shown) is(t *group.Tagging) bool {
	return m.manifest != nil && m.manifest.Tagging().Digest == t.Digest
}

func (s *Service) askForManifests(ctx context.Context, rec *group.Record) []shown {
	all := make([]shown, len(rec.Seats))
	task.Each(len(all), func(i int) { all[i] = s.askForManifest(ctx, rec, i) })
	return all
}

func (s *Service) askForManifest(ctx context.Context, rec *group.Record, index int) shown {
	h := s.View().Host(rec.Seats[index].Host)
	if !h.Reachable() {
		return shown{}
	}
	manifest, err := node.Ask(ctx, s.Node, s.Deadline.ShortCallTimeout(), api.ShowTags, h.Record.Peer, group.ShelfID{Group: rec.ID, Index: index})
	if err != nil {
		return shown{answered: rpc.CodeOf(err) == rpc.NotFound}
	} else if manifest.Group != rec.ID || manifest.Entry.Code != rec.Code || manifest.Validate() != nil {
		return shown{answered: true}
	}
	return shown{true, &manifest}
}
