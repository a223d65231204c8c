package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
)

// A rebuild that takes long gets rivals on other hosts, unless the keeper has checked that it is advancing. The
// host shows the sums of the blocks that it has made. The keeper draws one that is new since the last check,
// makes that block itself from the other holders, and compares.
//
// A check that fails blames nobody, since a lying helper spoils an honest host's blocks too.

var progressTask = &task.Kind{Name: "check a rebuild's progress", Limit: 16}

var (
	errNoProgress = errors.New("it has made no new block")
	errWrongSum   = errors.New("a block that it claims has the wrong sum")
)

// startProgressCheck checks a move's progress in the background, and tells the planner if it is true.
func (s *Service) startProgressCheck(mv *move) {
	s.Tasks.TryStart(progressTask, node.HostInGroup{Group: mv.Shelf.Group, Host: mv.To}, func(ctx context.Context) error {
		asOf := time.Now()
		if part, err := s.checkProgress(ctx, mv); err != nil {
			s.Log.Debug("a rebuild's progress was not confirmed", "group", mv.Shelf.Group, "index", mv.Shelf.Index, "host", mv.to.Peer.ID.Short(), "error", err)
		} else {
			s.scheduler.noteChecked(asOf, mv, part)
		}
		return nil
	})
}

// checkProgress returns the part of its shelf that a move's host has made, if a sample bears that out.
// Only one call for a move may run at a time.
func (s *Service) checkProgress(ctx context.Context, mv *move) (part float64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.Move())
	defer cancel()
	sums, err := node.Ask(ctx, s.Node, s.Deadline.Move(), api.ShowProgress, mv.to.Peer, mv.Shelf)
	if err != nil {
		return 0, err
	}
	c, ok := drawClaim(mv.list, mv.checked, sums)
	if !ok {
		return 0, errNoProgress
	}
	sources := slices.DeleteFunc(s.groups.RepairSources(s.View(), mv.ordered), func(s api.Source) bool { return s.Peer.ID == mv.to.Peer.ID })
	block, err := s.checked.gatherer.MakeBlock(ctx, mv.Shelf, c.sample, sources)
	if err != nil {
		return 0, err
	} else if group.BlockSum(block) != c.sum {
		mv.showedWrongSum.Store(true)
		return 0, errWrongSum
	}
	mv.checked = sums
	return c.part, nil
}

// claim is what a host's block sums say of its progress.
type claim struct {
	part   float64     // of the shelf's bytes
	sample group.Block // one of the new blocks, drawn by its size
	sum    byte        // that the host gives for it
}

// drawClaim reads the sums that a host shows, given those of its last good check. It reports false
// if there is no new block, or if an old one has been taken back, to be shown as new again.
func drawClaim(list group.List, before, now group.BlockSums) (c claim, ok bool) {
	has := func(sums group.BlockSums, number int) bool { return number < len(sums) && sums[number] != 0 }
	var all, made, added int64
	for number, block := range list.Blocks() {
		bytes := int64(block.Bytes)
		all += bytes
		switch is, was := has(now, number), has(before, number); {
		case is && was:
			made += bytes
		case was:
			return claim{}, false
		case is:
			if made, added = made+bytes, added+bytes; node.Rand.Int64N(added) < bytes {
				c.sample, c.sum = block, now[number]
			}
		}
	}
	c.part = float64(made) / float64(max(all, 1))
	return c, added > 0
}
