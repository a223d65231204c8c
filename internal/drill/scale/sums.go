package scale

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/netns"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/format/unit"
	"github.com/ferrowood/holdfast/internal/host/shelf"
)

// Sums has one swarm proved to one keeper by Merkle proofs, and then by sums.
type Sums struct {
	Proofs
	Period time.Duration // zero for that of [Proofs]
	// KeeperLink, unless zero, then caps the keeper's download, and a keeper whose folder was stolen is removed.
	KeeperLink unit.Rate
	Network    *netns.Network
}

// Run returns the figures of [Proofs] both ways, with the bytes that the kernel carried for each slot.
func (p Sums) Run(ctx context.Context, b Bench) (figures []Figure, err error) {
	s := p.settings()
	if p.Period > 0 {
		s.Period = unit.Duration(p.Period)
	}
	r, err := newRig(b, s, 1, 1)
	if err != nil {
		return nil, err
	}
	defer func() { err = r.close(err) }()
	if keeper := r.keepers[0]; p.KeeperLink > 0 {
		keeper.Argv = append(keeper.Argv, "--link", p.KeeperLink.String())
	}
	if err := p.start(ctx, r); err != nil {
		return nil, err
	}
	if figures, err = p.measureWire(ctx, r, "merkle: "); err != nil {
		return nil, err
	}
	began, cpu := time.Now(), r.keepers[0].CPU()
	if err := r.admin.SetProofs(config.Sums, false); err != nil {
		return figures, err
	} else if err := r.admin.Announce(ctx); err != nil {
		return figures, err
	} else if _, err := r.awaitStatus(ctx, "every group to be tagged", isTagged); err != nil {
		return figures, err
	}
	figures = append(figures, seconds("tagging", time.Since(began)), seconds("the keeper's CPU meanwhile, with its proofs", r.keepers[0].CPU()-cpu))
	summed, err := p.measureWire(ctx, r, "sums: ")
	if figures = append(figures, summed...); err != nil || p.KeeperLink == 0 {
		return figures, err
	}
	afterTheft, err := p.removeKeeper(ctx, r)
	return append(figures, afterTheft...), err
}

func isTagged(s api.SwarmReport) bool { return s.TaggedShare != nil && *s.TaggedShare == 1 }

// measureWire counts all of the keeper's traffic with its hosts: both ways, with pings, probes and the headers of packets.
func (p Sums) measureWire(ctx context.Context, r *rig, prefix string) ([]Figure, error) {
	keeper, hosts := netns.Addrs{r.keepers[0].IP()}, netns.Addrs{}
	for _, host := range r.hosts {
		hosts = append(hosts, host.IP())
	}
	if err := load.Sleep(ctx, r.settings.ProofPeriod()); err != nil { // for the first proofs, which cover the heads
		return nil, err
	}
	down, errDown := p.Network.Count(hosts, keeper)
	up, errUp := p.Network.Count(keeper, hosts)
	before, err := r.tally(ctx)
	if err := errors.Join(errDown, errUp, err); err != nil {
		return nil, err
	}
	t, err := p.measure(ctx, r)
	in, errDown := down.Bytes()
	out, errUp := up.Bytes()
	after, errAfter := r.tally(ctx)
	each := func(bytes int64) float64 { return float64(bytes) / (after.proofs - before.proofs) }
	return append(t.figures(prefix), Figure{prefix + "into the keeper", each(in), "bytes a slot"}, Figure{prefix + "out of it", each(out), "bytes a slot"}),
		errors.Join(err, errDown, errUp, errAfter)
}

// removeKeeper begins a new epoch on a link that is too slow for Merkle proofs, and then erases one slot. No other shelf may be lost.
func (p Sums) removeKeeper(ctx context.Context, r *rig) ([]Figure, error) {
	if err := p.Network.Cap([]netns.Link{{Addr: r.keepers[0].IP(), Down: p.KeeperLink}}, 50*time.Millisecond); err != nil {
		return nil, err
	}
	stolen, err := r.admin.AddKeeper(r.addr(1).String())
	if err != nil {
		return nil, err
	} else if err := r.admin.RemoveKeeper(stolen); err != nil {
		return nil, err
	} else if err := r.admin.Announce(ctx); err != nil {
		return nil, err
	}
	var erased, warned, found, tagged time.Duration
	var lag, needed float64
	began, lostBefore := time.Now(), r.shelvesLost()
	_, err = r.awaitStatus(ctx, "the keeper to catch up", func(s api.SwarmReport) bool {
		now := time.Since(began)
		if lag = max(lag, s.OldestUnproved); warned == 0 && s.KeepersNeeded > 0 {
			warned, needed = now, float64(s.KeepersNeeded)
			r.Log.Printf("status warns %q", s.Warnings)
		}
		if erased == 0 && (warned > 0 || isTagged(s)) && r.eraseSlot() == nil {
			erased = now
		}
		if found == 0 && r.shelvesLost() > lostBefore {
			found = now
		}
		if tagged == 0 && isTagged(s) {
			tagged = now
		}
		return tagged > 0 && found > 0 && s.KeepersNeeded == 0 && s.HostsOverdue == 0 && s.SlotsLost == 0
	})
	if lost := r.shelvesLost() - lostBefore; err == nil && lost != 1 {
		err = fmt.Errorf("one slot was erased, and %d shelves were given up for lost", lost)
	}
	return []Figure{
		seconds("new epoch: until status asks for more keepers", warned), {"new epoch: it asks for", needed, "more"},
		{"new epoch: the longest wait for a proof", lag, "s"}, seconds("new epoch: an erased slot is found after", found-erased),
		seconds("new epoch: until all is tagged", tagged), seconds("new epoch: until the keeper has caught up", time.Since(began)),
	}, err
}

func (r *rig) shelvesLost() int {
	log, _ := os.ReadFile(r.keepers[0].LogFile()) // With no log the drill waits in vain, and says so.
	return bytes.Count(log, []byte("shelf lost"))
}

// eraseSlot zeroes the body of the first slot of the first host's last shelf.
func (r *rig) eraseSlot() error {
	shelves, _ := filepath.Glob(filepath.Join(r.hosts[0].DataDir(), "*.shelf"))
	if len(shelves) == 0 {
		return os.ErrNotExist
	}
	f, err := os.OpenFile(shelves[len(shelves)-1], os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	stored, err := slot.Open(f, shelf.SlotsAt)
	if err == nil {
		_, err = f.WriteAt(make([]byte, stored.Entry.Layout().Body()), stored.BodyAt())
	}
	return err
}
