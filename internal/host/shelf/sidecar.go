package shelf

import (
	"maps"
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// A shelf's sidecar is a file beside it, with the tags that let the host answer a challenge with a sum: see package tags.
// It counts against the host's space, and is otherwise no part of the shelf. To lose it costs only longer proofs.

const sidecarSuffix = ".tags"

func sidecarName(id group.ShelfID) string { return stem(id) + sidecarSuffix }

// OpenSidecar returns an error that passes [disk.IsMissing] if the shelf has none.
func (s *Store) OpenSidecar(id group.ShelfID) (disk.File, error) { return s.fs.Open(sidecarName(id)) }

// ReplaceSidecar has write fill a new sidecar of at most size bytes. Calls for one shelf must not overlap.
func (s *Store) ReplaceSidecar(id group.ShelfID, size int64, write func(disk.File) error) error {
	if !s.Has(id) {
		return explain(id, ErrMissing)
	}
	release, err := s.space.reserveAfresh(size, forSlots)
	if err != nil {
		return err
	}
	defer release()
	if err := disk.Replace(s.fs, sidecarName(id), write); err != nil {
		return s.space.noticeFull(err)
	}
	s.space.setSidecar(id, size)
	return nil
}

// PruneSidecars removes the sidecars of shelves that have gone, even from the trash, or else all. What it cannot remove waits for the next time.
func (s *Store) PruneSidecars(all bool) {
	s.space.mu.Lock()
	ids := slices.SortedFunc(maps.Keys(s.space.sidecars), group.ShelfID.Compare)
	s.space.mu.Unlock()
	if len(ids) == 0 {
		return
	}
	trashed := s.InTrash()
	for _, id := range ids {
		if all || !s.Has(id) && !slices.Contains(trashed, id) {
			if err := s.fs.Remove(sidecarName(id)); err == nil || disk.IsMissing(err) {
				s.space.setSidecar(id, 0)
			}
		}
	}
}

func (s *space) setSidecar(id group.ShelfID, size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inSidecars += size - s.sidecars[id]
	if s.sidecars[id] = size; size == 0 {
		delete(s.sidecars, id)
	}
}
