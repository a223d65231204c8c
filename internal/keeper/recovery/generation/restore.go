package generation

import (
	"context"
	"errors"

	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// restoredFile is there from when the admin says that this keeper's disk is from a backup, until
// the catalog has that on record. The keeper may be restarted in between, by someone who does not say so.
const restoredFile = "restored"

// NoteRestore reports whether the keeper has been restored from a backup, at this start or at one that the catalog has yet to record.
func NoteRestore(cfg *node.Config) (restored bool, _ error) {
	if cfg.Restored {
		return true, disk.WriteFile(cfg.Files(), restoredFile, nil)
	}
	_, err := disk.ReadFile(cfg.Files(), restoredFile, 0)
	return err == nil, nil
}

// Restoring reports whether the keeper has been restored from a backup, and the catalog does not say so yet.
func (s *Service) Restoring() bool { return s.restored.Load() }

// declareRestore begins a generation that has gone back in time. No host may be able to show
// that, if the hosts in reach were restored too.
func (s *Service) declareRestore(ctx context.Context) error {
	g, hasJoinedOthers := s.Catalog.Generation(), len(s.Catalog.Keepers()) > 1
	switch {
	case !s.restored.Load() || s.refused.Load():
		return nil
	case hasJoinedOthers && g.NeverLost() && (g.HasWord() || g.SuspendedByRemoval()):
		// Hosts have confirmed the catalog since it last started from disks, so nothing of this keeper's has gone into it.
		s.refused.Store(true)
		return nil
	case hasJoinedOthers && g.WasLost() && g.UnbrokenSinceLoss():
		// A loss has been counted since the catalog last started from disks. A second would only have every name resumed again.
		s.Log.Info("the other keepers have already counted their catalog as lost, so --restored changes nothing")
	default:
		if err := s.Catalog.NewGeneration(ctx, true); err != nil {
			return err
		}
		s.Log.Warn("this keeper was restored from a backup; catching up from the shelves")
	}
	s.restored.Store(false)
	return s.Files().Remove(restoredFile)
}

// ErrNeedlessRestore ends a keeper that would have a sound catalog count as lost.
var ErrNeedlessRestore = rpc.Errorf(rpc.Usage, "the other keepers are working on a catalog that was never lost, and --restored would end not_found for good: "+
	"start this one without it. If theirs is from a backup too, stop all keepers, and start each with --restored")

// AwaitRefusal returns an [ErrNeedlessRestore] if that turns out to be so, and forgets the restore. It returns nil once the restore is on record.
func (s *Service) AwaitRefusal(ctx context.Context) error {
	for s.restored.Load() && pause.For(ctx, s.Deadline.Retry()) {
		if s.refused.Load() {
			return errors.Join(ErrNeedlessRestore, s.Files().Remove(restoredFile))
		}
	}
	return nil
}
