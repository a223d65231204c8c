package shelf

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/format/group"
)

// Unnamed returns the slots of which a shelf has bytes, though no header and no line of the log names them. If there
// are such bytes it goes by the packing list, and failing that by the places that ask returns, which need not be trusted.
// Bytes that nobody names are no slot: a power cut leaves such of an upload that was never confirmed.
func (s *Store) Unnamed(id group.ShelfID, ask func() (group.List, error)) (group.List, error) {
	sh, err := s.Get(id)
	if err != nil {
		return nil, err
	}
	defer sh.Close()
	named, err := sh.scan(unreadableAnywhere)
	if err != nil {
		return nil, explain(id, err)
	} else if blank, err := sh.blankOutside(named); blank || err != nil {
		return nil, explain(id, err)
	}
	_, places, _ := readPlaces(sh.file, id)
	if len(places) == 0 {
		if places, err = ask(); err != nil || places.Validate() != nil {
			return nil, err
		}
	}
	unnamed, err := sh.keptOf(slices.DeleteFunc(places, named.Overlaps))
	return unnamed, explain(id, err)
}

func (s *Shelf) blankOutside(places group.List) (bool, error) {
	var from int64
	for _, p := range places {
		if blank, err := isBlank(s.file, SlotsAt+from, p.Offset-from); !blank {
			return false, err
		}
		from = p.End()
	}
	return isBlank(s.file, SlotsAt+from, 2*maxOffset)
}
