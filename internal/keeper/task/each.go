package task

import (
	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/system/guard"
)

// EachOf runs f on all the items, so many at a time.
func EachOf[T any](items []T, atOnce int, f func(T) error) error {
	return EachOfPaced(items, atOnce, func() {}, f)
}

// EachOfPaced is [EachOf], but calls pace before it starts each.
func EachOfPaced[T any](items []T, atOnce int, pace func(), f func(T) error) error {
	var g errgroup.Group
	g.SetLimit(atOnce)
	for _, item := range items {
		pace()
		g.Go(func() error { return guard.Do(func() error { return f(item) }) })
	}
	return g.Wait()
}

// Each runs f for 0 to n-1 at once, and waits for them all.
func Each(n int, f func(i int)) {
	var wg guard.Group
	for i := range n {
		wg.Go(func() { f(i) })
	}
	wg.Wait()
}
