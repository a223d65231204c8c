package keeper

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/ferrowood/holdfast/internal/catalog"
	"github.com/ferrowood/holdfast/internal/examine"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/identity"
	"github.com/ferrowood/holdfast/internal/settings"
	"github.com/ferrowood/holdfast/internal/slot"
	"github.com/ferrowood/holdfast/internal/wire"
)

// hostChecks remembers which hosts this keeper has itself seen fail a store. A slot
// that is missing at a commit shows nothing, since the operator may not have sent
// it. So the keeper uploads a small one of its own, and reads it back.
//
// A failure is no accusation: the host only goes last for new stores, for a while.
type hostChecks struct {
	running         singleflight.Group // by host
	checked, failed recent[group.HostNum]
	struck          recent[seatOf] // for a wrong first proof
}

func (c *hostChecks) failing(host group.HostNum, d settings.Deadline) bool {
	return time.Since(c.failed.get(host)) < time.Duration(d)
}

// noteWrongProof records a lie in a store, which no operator can bring about: a host
// checks each upload against its ticket, and each proof before sending it. In an open
// group it is a strike, once for each shelf, since a host that fails every first proof
// has no committed file to be challenged for.
func (k *Keeper) noteWrongProof(rec *group.Record, h catalog.Host, places group.List) {
	c, seat := &k.hostChecks, seatOf{rec.ID, h.Num}
	c.failed.set(h.Num)
	if rec.Stage != group.Open {
		return
	}
	k.do(strikeChore, seat, func(ctx context.Context) error {
		if !c.struck.get(seat).IsZero() {
			return nil
		}
		c.struck.set(seat)
		// If a keeper gave out one offset twice, the host has rightly proved the other file.
		d, err := k.describe(ctx, h.Peer, group.ShelfID{Group: rec.ID, Index: rec.IndexOf(h.Num)})
		if err != nil || len(places.Without(d.Kept())) > 0 {
			return err
		}
		return k.strike(ctx, h)
	})
}

var strikeChore = &chore{"record a wrong first proof", 64}

// checkHost reports whether the host in one of an open group's seats fails stores.
// However many ask, a host is tested once in a beat.
func (k *Keeper) checkHost(ctx context.Context, g *openGroup, rec *group.Record, index int) (failing bool) {
	c, num := &k.hostChecks, rec.Seats[index].Host
	h, _ := k.catalog.Host(num)
	c.running.Do(string(h.Peer.ID[:]), func() (any, error) {
		if c.failing(num, k.deadline) || time.Since(c.checked.get(num)) < k.deadline.Beat() {
			return nil, nil
		}
		// The operator must not be able to fail the test by hanging up.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), k.patience()/2)
		defer cancel()
		err := k.testStore(ctx, g, rec, index, h.Peer)
		c.checked.set(num)
		// Nor by keeping the host busy. And a sealed shelf rightly takes nothing.
		if now, ok := k.catalog.Group(rec.ID); err != nil && wire.CodeOf(err) != wire.Busy && ok && now.Stage == group.Open {
			k.log.Info("a host fails stores; passing it over", "host", h.Peer, "error", err)
			c.failed.set(num)
		}
		return nil, nil
	})
	return c.failing(num, k.deadline)
}

// testStore takes a host through a store, at a place that no file will have. The
// slot is read back and never proved, so the host frees it when the shelf is sealed.
func (k *Keeper) testStore(ctx context.Context, g *openGroup, rec *group.Record, index int, host wire.Peer) error {
	var block []byte
	file := []byte(rand.Text())
	head, err := slot.Encode(rec.Code, bytes.NewReader(file), int64(len(file)), func(blocks [][]byte) error {
		block = slices.Clone(blocks[index])
		return nil
	})
	if err != nil {
		return err
	}
	shelf, place := group.ShelfID{Group: rec.ID, Index: index}, k.desk.sparePlace(g, head.Entry)

	// Any answer will do while the place is empty: this finds a host that stalls.
	if _, err := k.examiner.Ask(ctx, k.client, examine.NewQuestion(host, shelf, group.List{place})); err != nil {
		return err
	}
	ticket, upload := identity.Sign(k.cfg.Self, wire.Ticket{Group: rec.ID, Place: place, Operator: k.id()}), append(head.Encode(), block...)
	if _, err := wire.PutSlot.Do(ctx, k.client, host, wire.SlotUpload{Ticket: ticket, Index: index}, bytes.NewReader(upload), int64(len(upload))); err != nil {
		return err
	}
	span := wire.Span{Offset: place.Offset, Root: [8]byte(head.Root[:]), To: 1}
	reply, err := wire.ReadShelf.Do(ctx, k.client, host, wire.ReadRequest{Shelf: shelf, Form: wire.Blocks, Spans: []wire.Span{span}})
	if err != nil {
		return err
	}
	defer reply.Close()
	const framing = len(wire.Load{}) + 4 // and the block's length
	got, err := io.ReadAll(io.LimitReader(reply, int64(framing+len(block))))
	if err == nil && !bytes.HasSuffix(got, block) {
		err = errors.New("it took a slot, and does not have it")
	}
	return err
}
