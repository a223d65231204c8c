package links

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// damaged makes a tenth of the hosts slow and late, and overwrites n-k slots of each copy of some files and one more of others.
// A gateway must give the bytes of the former, and bytes or an error for the latter.
func (s *stage) damaged(ctx context.Context) error {
	const slowLink, lateBy, longestRead = 4 * unit.Mbit, 450 * time.Millisecond, 2 * time.Minute
	var files []load.File
	for _, size := range []unit.Size{100 * unit.KiB, unit.MiB, 3 * unit.MiB, 8 * unit.MiB} {
		files = append(files, sized(size).Files(s.rng, 4)...)
	}
	var slow netns.Addrs
	hosts := s.hostIPs()
	for _, i := range s.rng.Perm(len(hosts))[:len(hosts)/10] {
		if err := s.network.Recap(netns.Link{Addr: hosts[i], Up: slowLink, Down: s.Swarm.Link}); err != nil {
			return err
		}
		slow = append(slow, hosts[i])
	}
	s.network.Late(slow, lateBy)
	o, err := s.newOperator(ctx)
	if err != nil {
		return err
	}
	defer o.node.Kill()
	// Stores that meet slow hosts leave spare copies.
	if err := load.Each(ctx, files, 4, func(ctx context.Context, _ int, f load.File) error { return o.Store(ctx, f) }); err != nil {
		return err
	}
	code, err := s.shape(ctx, files[0])
	if err != nil {
		return err
	}
	spoiled, orders := map[string]int{}, map[string][]int{}
	for i, f := range files {
		spoiled[f.CID] = code.N - code.K + i%2
	}
	if err := s.swarm.SpoilWhere(ctx, func(slot swarm.StoredSlot) bool {
		if orders[slot.Group] == nil {
			orders[slot.Group] = s.rng.Perm(code.N)
		}
		return orders[slot.Group][slot.Index] < spoiled[slot.CID]
	}); err != nil {
		return err
	}
	outcomes := make([]string, len(files))
	err = load.Each(ctx, files, len(files), func(ctx context.Context, i int, f load.File) error {
		ctx, cancel := context.WithTimeout(ctx, longestRead)
		defer cancel()
		began, outcome := time.Now(), "bytes"
		err := o.Fetch(ctx, f)
		if _, refused := errors.AsType[*rpc.Error](err); refused && spoiled[f.CID] > code.N-code.K {
			outcome, err = "an error", nil
		} else if err != nil {
			outcome = "failed"
		}
		outcomes[i] = fmt.Sprintf("%v with %d slots lost: %s in %.1f s", unit.Size(f.Size), spoiled[f.CID], outcome, time.Since(began).Seconds())
		return err
	})
	s.report("damaged", "%s", strings.Join(outcomes, "; "))
	return err
}
