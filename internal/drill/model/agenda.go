package model

import (
	"cmp"
	"slices"
	"time"
)

// agenda holds what is yet to happen, the soonest last. It stays short.
type agenda []appointment

type appointment struct {
	at time.Duration
	do func()
}

func (a *agenda) add(at time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(*a, at, func(e appointment, at time.Duration) int { return cmp.Compare(at, e.at) })
	*a = slices.Insert(*a, i, appointment{at, do})
}

func (a *agenda) runUntil(now time.Duration) {
	for n := len(*a); n > 0 && (*a)[n-1].at <= now; n = len(*a) {
		next := (*a)[n-1]
		*a = (*a)[:n-1]
		next.do()
	}
}
