package generation

import (
	"context"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// restoredFile is there from when the admin says that this keeper's disk is from a backup, until
// the catalog has that on record. The keeper may be restarted in between, by someone who does not say so.
const restoredFile = "restored"

// NoteRestore finds out whether the keeper has been restored from a backup. It must be called before the first tick.
func (s *Service) NoteRestore() error {
	if s.Restored {
		s.restored.Store(true)
		return disk.WriteFile(s.Files(), restoredFile, nil)
	}
	_, err := disk.ReadFile(s.Files(), restoredFile, 0)
	s.restored.Store(err == nil)
	return nil
}

// Restoring reports whether the keeper has been restored from a backup, and the catalog does not say so yet.
func (s *Service) Restoring() bool { return s.restored.Load() }

// declareRestore begins a generation that has gone back in time. No host may be able to show
// that, if the hosts in reach were restored too.
func (s *Service) declareRestore(ctx context.Context) error {
	if !s.restored.Load() {
		return nil
	} else if err := s.Catalog.NewGeneration(ctx, true); err != nil {
		return err
	}
	s.Log.Warn("this keeper was restored from a backup; catching up from the shelves")
	s.restored.Store(false)
	return s.Files().Remove(restoredFile)
}
