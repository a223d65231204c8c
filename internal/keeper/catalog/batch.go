package catalog

import (
	"context"
	"iter"
)

// submit hands a request to the loop that serves queue, and waits for its
// outcome. The queue has no buffer: its callers wait in it themselves.
func submit[T any](ctx context.Context, queue chan<- T, request T, done <-chan error) error {
	select {
	case queue <- request:
		return await(ctx, done)
	case <-ctx.Done():
		return noQuorum(ctx.Err())
	}
}

func await(ctx context.Context, done <-chan error) error {
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return noQuorum(ctx.Err())
	}
}

// batches yields the requests that are waiting, up to most at a time, until
// ctx ends. It never waits to fill a batch: those who come while one is being
// served make up the next.
func batches[T any](ctx context.Context, queue <-chan T, most int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for {
			select {
			case <-ctx.Done():
				return
			case first := <-queue:
				if !yield(takeWaiting(queue, []T{first}, most)) {
					return
				}
			}
		}
	}
}

func takeWaiting[T any](queue <-chan T, batch []T, most int) []T {
	for len(batch) < most {
		select {
		case next := <-queue:
			batch = append(batch, next)
		default:
			return batch
		}
	}
	return batch
}
