package shelf

import (
	"bytes"
	"fmt"
	"io"

	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// replace repairs a damaged slot where it lies. No page is written until the whole slot has been checked against its
// root, so that a lying helper cannot turn one bad cell into many. If there is no room for the wrong pages until then,
// it keeps only a sum of each piece of the body, and calls write again. Each piece is then checked against its sum as it comes.
func (s *Shelf) replace(w *writer, head slot.Head, write func(io.Writer) error) error {
	var b batch
	var holes int64
	var sums pieceSums
	most := s.store.space.batchPages()
	earlier := spill{store: s.store, name: freshName(s.ID, disk.TempSuffix)}
	defer earlier.discard()
	err := s.wrongPages(w, head, sums.recording(write), func(at int64, right []byte) error {
		if next, err := s.file.NextData(at); err != nil || next != at {
			holes++
		}
		if b.pages() == most {
			earlier.add(b)
			b = b[:0]
		}
		b = b.with(at, right)
		return nil
	})
	if err != nil {
		return err
	}
	room := holes*page + s.store.space.roomForBatch(b.pages())
	if earlier.length > 0 || earlier.gaveUp {
		if room = holes*page + s.store.space.roomForBatch(most); room > s.store.space.forUpkeep() {
			earlier.discard()
		}
	}
	release, err := s.store.space.reserveAfresh(room, forUpkeep)
	if err != nil {
		return err
	}
	defer release()
	defer s.measure()

	flush := func(b batch) error { return w.do(func() error { return s.overwrite(b, s.sync) }) }
	if !earlier.gaveUp {
		err = earlier.replay(flush)
	} else {
		b = b[:0]
		err = s.wrongPages(w, head, sums.checking(write), func(at int64, right []byte) (err error) {
			if b.pages() == most {
				b, err = b[:0], flush(b)
			}
			b = b.with(at, right)
			return err
		})
	}
	if err == nil {
		err = flush(b)
	}
	if err == nil {
		err = s.slotsIn(s.file).verify(w.place) // The shelf may not read as it did when it was compared.
	}
	if err != nil {
		s.wholeness.reset(false) // The slot may have its header now, and not all of its body.
		return err
	}
	return w.do(w.noteSynced)
}

// wrongPages lays a slot out, and gives found each of its pages that the shelf has wrong.
// Those are right only if the slot matches its root, which is known at the end.
func (s *Shelf) wrongPages(w *writer, head slot.Head, write func(io.Writer) error, found func(at int64, right []byte) error) error {
	have := make([]byte, page)
	pages := &pageJoiner{partial: map[int64]*partialPage{}, whole: func(at int64, want []byte) error {
		if _, err := s.file.ReadAt(have, at); err == nil && bytes.Equal(have, want) || err != nil && !IsLoss(err) {
			return err
		}
		return found(at, want)
	}}
	return s.writeSlot(pages, w.at(), head, write)
}

// pageJoiner makes whole pages of writes that come in any order, and give each byte once.
type pageJoiner struct {
	partial map[int64]*partialPage
	whole   func(at int64, content []byte) error
}

type partialPage struct {
	content [page]byte
	filled  int
}

func (j *pageJoiner) WriteAt(b []byte, at int64) (int, error) {
	return byPage(b, at, func(part []byte, at int64) error {
		if len(part) == page {
			return j.whole(at, part)
		}
		start := at - at%page
		if j.partial[start] == nil {
			j.partial[start] = new(partialPage)
		}
		p := j.partial[start]
		if p.filled += copy(p.content[at-start:], part); p.filled < page {
			return nil
		}
		delete(j.partial, start)
		return j.whole(start, p.content[:])
	})
}

// byPage calls f for each part of b, which begins at a position, that lies within one page.
func byPage(b []byte, at int64, f func(part []byte, at int64) error) (done int, _ error) {
	for done < len(b) {
		n := min(len(b)-done, int(page-at%page))
		if err := f(b[done:done+n], at); err != nil {
			return done, err
		}
		done, at = done+n, at+int64(n)
	}
	return done, nil
}

type pieceSum = [merkle.HashSize]byte

// pieceSums has a sum for each piece in which a body was written.
type pieceSums []pieceSum

// recording returns write, made to add to the sums.
func (sums *pieceSums) recording(write func(io.Writer) error) func(io.Writer) error {
	return summed(write, func(sum pieceSum) error {
		*sums = append(*sums, sum)
		return nil
	})
}

// checking returns write, made to fail before any piece that is not as recorded.
func (sums pieceSums) checking(write func(io.Writer) error) func(io.Writer) error {
	return summed(write, func(sum pieceSum) error {
		if len(sums) == 0 || sums[0] != sum {
			return fmt.Errorf("the body, when fetched again: %w", slot.ErrDamaged)
		}
		sums = sums[1:]
		return nil
	})
}

func summed(write func(io.Writer) error, accept func(pieceSum) error) func(io.Writer) error {
	return func(body io.Writer) error { return write(summingWriter{body, accept}) }
}

type summingWriter struct {
	body   io.Writer
	accept func(pieceSum) error
}

func (w summingWriter) Write(piece []byte) (int, error) {
	if err := w.accept(merkle.Sum(piece)); err != nil {
		return 0, err
	}
	return w.body.Write(piece)
}
