package field

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"sync/atomic"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
)

// Archive is the files that a swarm is filled with. Any machine can work out any
// of them, so no list is passed around.
type Archive struct {
	Seed  uint64
	Files int
	Mix   load.Mix
}

// File returns the i-th file.
func (a Archive) File(i int) load.File { return a.Mix.File(load.NewRand(a.Seed, uint64(i))) }

// size is that of the i-th file, which it does not hash.
func (a Archive) size(i int) int64 {
	rng := load.NewRand(a.Seed, uint64(i))
	rng.Uint64() // its seed
	return a.Mix.Draw(rng)
}

// part returns the numbers of every n-th file, from the given one on.
func (a Archive) part(first, n int) (numbers []int) {
	for i := first; i < a.Files; i += n {
		numbers = append(numbers, i)
	}
	return numbers
}

// Fill stores one of several parts of the archive, counting from zero. It offers
// a file again for as long as the swarm is busy or unavailable.
func (a Archive) Fill(ctx context.Context, c *client.Client, part, parts, atOnce int, log *log.Logger) error {
	numbers, start := a.part(part, parts), time.Now()
	var stored, refused atomic.Int64
	err := load.Each(ctx, numbers, atOnce, func(ctx context.Context, _, i int) error {
		f := a.File(i)
		err := store(ctx, c, f)
		for ; ctx.Err() == nil && isLater(err); err = store(ctx, c, f) {
			if n := refused.Add(1); n&(n-1) == 0 { // ever more rarely
				log.Printf("refusal %d: %v", n, err)
			}
			load.Sleep(ctx, time.Second)
		}
		if err != nil {
			return err
		}
		if n := stored.Add(1); n%int64(max(1, len(numbers)/50)) == 0 {
			log.Printf("%d of %d files stored", n, len(numbers))
		}
		return nil
	})
	log.Printf("%d files in %v, after %d refusals", stored.Load(), time.Since(start).Round(time.Second), refused.Load())
	return err
}

func isLater(err error) bool {
	code := client.CodeOf(err)
	return code == client.Busy || code == client.Unavailable
}

func store(ctx context.Context, c *client.Client, f load.File) error {
	cid, err := c.Put(ctx, f.Reader(), f.Size)
	if err == nil && cid.String() != f.CID {
		return fmt.Errorf("%w: %s was acknowledged as %v", load.ErrWrongBytes, f.CID, cid)
	}
	return err
}

// fetch checks every byte of f, and adds them to received as they come.
func fetch(ctx context.Context, c *client.Client, f load.File, received *atomic.Int64) error {
	cid, err := client.ParseContentID(f.CID)
	if err != nil {
		return err
	}
	r, w := io.Pipe()
	checked := make(chan error)
	go func() {
		err := f.Check(r)
		r.Close()
		checked <- err
	}()
	err = c.Get(ctx, cid, counter{w, received})
	w.CloseWithError(err)
	if wrong := <-checked; errors.Is(wrong, load.ErrWrongBytes) {
		return wrong
	}
	return err
}

type counter struct {
	w     io.Writer
	total *atomic.Int64
}

func (c counter) Write(p []byte) (int, error) {
	n, err := c.w.Write(p)
	c.total.Add(int64(n))
	return n, err
}
