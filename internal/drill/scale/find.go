package scale

import (
	"context"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/drill/load"
)

// Find returns once a file of every group has been looked up, with enough hosts to read it from. The keepers are asked in turn.
// Until each finds nearly all of a sample it asks for no more, since the look-ups would slow the recovery that they time.
func (o *Observer) Find(ctx context.Context, log *log.Logger) error {
	groups, rng := o.layout.groups(o.set.Code.N), load.NewRand(o.layout.Seed+6, 0)
	sample := make([]int, len(o.peers)*api.MaxLookup)
	for found := 0; found < len(sample)*99/100; {
		if err := load.Sleep(ctx, o.set.Deadline.Beat()); err != nil {
			return fmt.Errorf("wait for files to be found: %w", err)
		}
		for i := range sample {
			sample[i] = rng.IntN(groups)
		}
		found = len(sample) - len(o.unfound(ctx, sample))
		log.Printf("%d of a sample of %d files are found", found, len(sample))
	}
	for left := consecutive(0, groups); ; {
		left = o.unfound(ctx, left)
		if log.Printf("%d of %d groups have not been found", len(left), groups); len(left) == 0 {
			return nil
		} else if err := load.Sleep(ctx, o.set.Deadline.Beat()); err != nil {
			return fmt.Errorf("wait for %d groups to be found: %w", len(left), err)
		}
	}
}

// unfound returns the groups for which a keeper names fewer than k hosts, or gives no answer.
func (o *Observer) unfound(ctx context.Context, groups []int) (left []int) {
	var mu sync.Mutex
	code, batches := o.set.Code, slices.Collect(slices.Chunk(groups, api.MaxLookup))
	_ = load.Each(context.WithoutCancel(ctx), batches, 2*len(o.peers), func(_ context.Context, batch int, groups []int) error {
		ctx, cancel := context.WithTimeout(ctx, 20*time.Second) // as a client allows
		defer cancel()
		holders, err := o.holders(ctx, batch%len(o.peers), groups)
		mu.Lock()
		defer mu.Unlock()
		for i, number := range groups {
			if err != nil || len(slices.DeleteFunc(holders[i*code.N:(i+1)*code.N], func(host int) bool { return host < 0 })) < code.K {
				left = append(left, number)
			}
		}
		return nil
	})
	return left
}
