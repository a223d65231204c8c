package shelf

import (
	"errors"

	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// spill keeps a slot's wrong pages in a temporary file until the slot has been checked, so that they need not be
// fetched again. It takes only room that is free anyway, and gives up for good when there is no more.
type spill struct {
	store    *Store
	name     string
	file     disk.File
	sums     []pieceSum // of its batches, which are all as long
	length   int64
	reserved int64
	gaveUp   bool
}

func (sp *spill) add(b batch) {
	if !sp.gaveUp && sp.write(b) != nil {
		sp.discard()
	}
}

func (sp *spill) write(b batch) (err error) {
	if taken, _ := sp.store.space.take(int64(len(b))+page, forSlots); !taken {
		return ErrFull
	}
	sp.reserved += int64(len(b)) + page
	if sp.file == nil {
		if sp.file, err = sp.store.fs.Create(sp.name); err != nil {
			return err
		}
	}
	_, err = sp.file.WriteAt(b, sp.length)
	sp.sums, sp.length = append(sp.sums, merkle.Sum(b)), sp.length+int64(len(b))
	return err
}

// replay gives f the batches that were added.
func (sp *spill) replay(f func(batch) error) error {
	for i, sum := range sp.sums {
		b := make(batch, sp.length/int64(len(sp.sums)))
		if _, err := sp.file.ReadAt(b, int64(i)*int64(len(b))); err != nil || merkle.Sum(b) != sum {
			return errors.New("the disk has not kept a temporary file") // Nothing is wrapped, or it might count as a loss.
		} else if err := f(b); err != nil {
			return err
		}
	}
	return nil
}

func (sp *spill) discard() {
	if sp.file != nil {
		sp.file.Close()
		_ = sp.store.fs.Remove(sp.name) // The next start does that too.
	}
	sp.store.space.release(sp.reserved)
	*sp = spill{store: sp.store, gaveUp: true}
}
