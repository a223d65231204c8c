package shelf

type fate bool

const (
	toTrash fate = true
	forGood fate = false
)

// discard takes the shelf off the disk. The caller holds s.order.
func (s *Shelf) discard(fate fate) error {
	s.stopWriters(func(*writer) bool { return true })
	s.sizing.Lock()
	defer s.sizing.Unlock()
	fsys := s.store.fs
	if fate == toTrash {
		size, err := s.file.Allocated()
		if err != nil {
			return err
		}
		if err := s.store.space.trash.putIn(s.ID, size); err != nil {
			return err
		}
	} else if err := fsys.Remove(fileName(s.ID)); err != nil {
		return err
	}
	s.store.forget(s.ID, s.shared)
	return fsys.Sync()
}
