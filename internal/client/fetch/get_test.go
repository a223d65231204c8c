package fetch_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	. "github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/client/fetch"
	"github.com/ferrowood/holdfast/internal/sim/simtest"
)

func TestRanges(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		const size = fetch.ShortFile + 88<<10
		c, data := s.Client(Patient), RandomFile(size)
		cid := s.MustPut(c, data)
		file, err := c.Find(t.Context(), cid)
		if err != nil || file.Size() != size {
			t.Fatalf("found %v, %v", file, err)
		}
		edges := []int64{0, 1, 256 << 10, fetch.ShortFile - 1, fetch.ShortFile, size - 1, size, size + 7}
		for i, from := range edges {
			for _, to := range edges[i:] {
				var direct, found bytes.Buffer
				err := errors.Join(c.GetRange(t.Context(), cid, &direct, from, to), file.CopyRange(t.Context(), &found, from, to))
				want := data[min(from, size):min(to, size)]
				if err != nil || !bytes.Equal(direct.Bytes(), want) || !bytes.Equal(found.Bytes(), want) {
					t.Errorf("%d to %d: got %d and %d bytes, %v", from, to, direct.Len(), found.Len(), err)
				}
			}
		}
		WantCode(t, c.GetRange(t.Context(), cid, io.Discard, 5, 4), client.Usage)
	})
}

func TestAShortFileIsReadAtOnce(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(fetch.ShortFile)
		file, err := c.Find(t.Context(), s.MustPut(c, data))
		if err != nil {
			t.Fatal(err)
		}
		for _, host := range s.Hosts {
			api.ReadShelf.Handle(host.Server, s.ReadShelf(host, func(int64) bool { return true }))
		}
		var got bytes.Buffer
		if err := file.CopyRange(t.Context(), &got, 0, fetch.ShortFile); err != nil || !bytes.Equal(got.Bytes(), data) {
			t.Errorf("after Find, got %d bytes and %v", got.Len(), err)
		}
	})
}

func TestReadResumesAtAnotherLocation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, data := s.Client(Patient), RandomFile(Large)
		loc := s.Location(s.MustPut(c, data))
		front, back := loc, loc
		front.Sources, back.Sources = loc.Sources[:K], loc.Sources[K:]
		for i, host := range s.Hosts {
			api.ReadShelf.Handle(host.Server, s.ReadShelf(host, func(stripe int64) bool { return (stripe < 8) == (i >= K) }))
		}
		s.AnswerWith(func(_ int, fresh bool) api.Whereabouts {
			if fresh {
				return At(back)
			}
			return At(front)
		})
		MustGet(t, c, loc.Place.Entry.CID, data)
	})
}

func TestWritersErrorIsNotTheSwarms(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c, full := s.Client(Patient), errors.New("disk full")
		err := c.Get(t.Context(), s.MustPut(c, RandomFile(Small)), WriterFunc(func([]byte) (int, error) { return 0, full }))
		if WantCode(t, err, client.Failed); !errors.Is(err, full) {
			t.Fatalf("got %v", err)
		}
	})
}

func TestATimeoutDoesNotSayThatAFoundFileIsUnknown(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		s := NewSwarm(t, 1, N)
		c := s.Client(Patient)
		file, err := c.Find(t.Context(), s.MustPut(c, RandomFile(2*fetch.ShortFile)))
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		if err := file.CopyRange(ctx, io.Discard, 0, file.Size()); !errors.Is(err, errs.ErrUnfinished) {
			t.Errorf("got %v", err)
		}
	})
}
