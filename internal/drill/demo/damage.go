package demo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
)

// placement says which host has each slot.
type placement map[placed]bool

type placed struct {
	cid   string
	index int
	host  string
}

func (d *demo) killRegion(context.Context) error {
	d.step("Lose a region")
	all := d.swarm.Regions()
	region := all[d.rng.IntN(len(all))]
	d.struck = time.Now()
	for _, h := range region {
		if err := h.Kill(); err != nil {
			return err
		}
	}
	d.bad("Killed all %d hosts of %s, without warning.", len(region), region[0].Region)
	return nil
}

// deleteQuietly wipes slots in place. Removing their files would not do: a
// host that has one open could still read it.
func (d *demo) deleteQuietly(ctx context.Context) error {
	d.step("Let a host cheat")
	live := d.liveHosts()
	for _, i := range d.rng.Perm(len(live)) {
		slots, err := d.swarm.Inspect(ctx, live[i])
		if err != nil {
			return err
		}
		if len(slots) == 0 {
			continue
		}
		d.cheat = live[i]
		for _, s := range slots {
			if err := wipe(s); err != nil {
				return err
			}
		}
		d.bad("%v has deleted its %d slots. It keeps running, and tells nobody.", d.cheat, len(slots))
		return nil
	}
	return errors.New("inspect finds no slot on any host")
}

func wipe(s swarm.StoredSlot) error {
	f, err := os.OpenFile(s.File, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(make([]byte, s.Length), s.Offset)
	return errors.Join(err, f.Close())
}

func (d *demo) liveHosts() []*swarm.Node {
	return slices.DeleteFunc(d.swarm.Hosts(), func(h *swarm.Node) bool { return !h.Running() })
}

func (d *demo) heal(ctx context.Context) error {
	d.step("Watch the swarm notice, and heal")
	standings := map[string]string{}
	for most := 0; ; {
		elapsed := time.Since(d.struck)
		missing, err := d.missing(ctx)
		if err != nil {
			return err
		}
		if err := d.tellStandings(ctx, standings); err != nil {
			return err
		}
		most = max(most, missing)
		d.progress(most-missing, most, "lost slots rebuilt", elapsed)
		switch {
		case missing == 0 && most == 0:
			return errors.New("the damage lost no slot, so there is nothing to show")
		case missing == 0:
			d.good("Healed in %.0f s, inside the deadline of %v.", elapsed.Seconds(), deadline)
			return nil
		case elapsed > deadline:
			return fmt.Errorf("%d slots are still missing after the deadline of %v", missing, deadline)
		}
		if err := load.Sleep(ctx, 300*time.Millisecond); err != nil {
			return err
		}
	}
}

// missing counts the slots that are lost, whether or not the keepers know it.
func (d *demo) missing(ctx context.Context) (int, error) {
	claimed, err := d.claimed(ctx)
	if err != nil {
		return 0, err
	}
	intact, err := d.intact(ctx, d.cheat)
	missing := len(d.files) * n
	live := d.liveHosts()
	for s := range claimed {
		if h := d.swarm.Node(s.host); slices.Contains(live, h) && (h != d.cheat || intact[s]) {
			missing--
		}
	}
	return missing, err
}

// verdicts say what each standing means for a host that has just come by it.
var verdicts = map[string]string{
	"silent": "is silent: it gets no new stores, but may yet come back",
	"gone":   "has been silent too long: its slots move to other hosts",
	"banned": "has failed too many proofs: banned",
}

func (d *demo) tellStandings(ctx context.Context, known map[string]string) error {
	status, err := d.swarm.Status(ctx)
	for _, h := range status.Hosts {
		host := d.swarm.Node(h.ID)
		if h.Standing == "banned" && host != d.cheat {
			return fmt.Errorf("%v is honest, and was banned", host)
		}
		if verdict, ok := verdicts[h.Standing]; ok && known[h.ID] != h.Standing {
			d.aside("%4.1f s  %v %s", time.Since(d.struck).Seconds(), host, verdict)
		}
		known[h.ID] = h.Standing
	}
	return err
}

func (d *demo) audit(ctx context.Context) error {
	d.step("Do not take the swarm's word for it: read the hosts' disks")
	d.command("holdfast inspect --dir HOST")
	claimed, err := d.claimed(ctx)
	if err != nil {
		return err
	}
	intact, err := d.intact(ctx, d.liveHosts()...)
	if err != nil {
		return err
	}
	holders := map[[2]string]bool{} // file and host
	for s := range claimed {
		if !intact[s] {
			return fmt.Errorf("slot %d of %s is not intact on %v", s.index, s.cid, d.swarm.Node(s.host))
		}
		holders[[2]string{s.cid, s.host}] = true
	}
	if want := len(d.files) * n; len(holders) != want {
		return fmt.Errorf("only %d of %d slots have a host of their own", len(holders), want)
	}
	d.good("Every file has %d intact slots again, on %[1]d different hosts.", n)
	return nil
}

// claimed returns the slots that the keepers count on.
func (d *demo) claimed(ctx context.Context) (placement, error) {
	var cids []string
	for _, f := range d.files {
		cids = append(cids, f.CID)
	}
	reports, err := d.swarm.Stat(ctx, cids...)
	claimed := placement{}
	for _, r := range reports {
		for _, s := range r.Slots {
			if s.Held() {
				claimed[placed{r.CID, s.Index, s.Host}] = true
			}
		}
	}
	return claimed, err
}

// intact returns the slots that are whole on the disks of these hosts.
func (d *demo) intact(ctx context.Context, hosts ...*swarm.Node) (placement, error) {
	var mu sync.Mutex
	intact := placement{}
	err := load.Each(ctx, hosts, runtime.GOMAXPROCS(0), func(ctx context.Context, _ int, h *swarm.Node) error {
		slots, err := d.swarm.Inspect(ctx, h)
		mu.Lock()
		defer mu.Unlock()
		for _, s := range slots {
			if s.OK {
				intact[placed{s.CID, s.Index, h.ID}] = true
			}
		}
		return err
	})
	return intact, err
}
