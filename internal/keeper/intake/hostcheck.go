package intake

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/audit/challenge"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/node"
	"github.com/ferrowood/holdfast/internal/keeper/task"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/recent"
)

// hostChecks remembers which hosts this keeper has itself seen fail a store. A slot
// that is missing at a commit shows nothing, since the operator may not have sent
// it. So the keeper uploads a small one of its own, and reads it back.
//
// A failure is no accusation: the host only goes last for new stores, for a while.
type hostChecks struct {
	running         singleflight.Group // by host
	checked, failed recent.Times[group.HostNum]
	refused         recent.Times[group.HostNum]    // a shelf, and could not be replaced
	struck          recent.Times[node.HostInGroup] // for a wrong first proof
	falsified       recent.Times[group.HostNum]    // a fingerprint; see mismatch.go
}

func (c *hostChecks) failing(host group.HostNum, d settings.Deadline) bool {
	return time.Since(c.failed.Get(host)) < time.Duration(d)
}

// noteWrongProof records a lie in a store, which no operator can bring about: a host
// checks each upload against its ticket, and each proof before sending it. In an open
// group it is a lie, once for each shelf, since a host that fails every first proof
// has no committed file to be challenged for.
func (s *Service) noteWrongProof(rec *group.Record, h catalog.Host, places group.List) {
	c, seat := &s.hostChecks, node.HostInGroup{Group: rec.ID, Host: h.Num}
	c.failed.Set(h.Num)
	if rec.Stage != group.Open {
		return
	}
	s.Tasks.Start(wrongProofTask, seat, func(ctx context.Context) error {
		if !c.struck.Get(seat).IsZero() {
			return nil
		}
		c.struck.Set(seat)
		// If a keeper gave out one offset twice, the host has rightly proved the other file.
		d, err := s.groups.Describe(ctx, h.Peer, group.ShelfID{Group: rec.ID, Index: rec.IndexOf(h.Num)})
		if err != nil || len(places.Without(d.Kept())) > 0 {
			return err
		}
		return s.audit.RecordOffence(ctx, h, judge.Lie, rec.ID)
	})
}

var wrongProofTask = &task.Kind{Name: "record a wrong first proof", Limit: 64}

// checkHost reports whether the host in one of the seats of a ticket's group fails stores.
// However many ask, a host is tested once in a beat.
func (s *Service) checkHost(ctx context.Context, t *ticket, rec *group.Record, index int) (failing bool) {
	c, num := &s.hostChecks, rec.Seats[index].Host
	h, _ := s.Catalog.Host(num)
	c.running.Do(string(h.Peer.ID[:]), func() (any, error) {
		if c.failing(num, s.Deadline) || time.Since(c.checked.Get(num)) < s.Deadline.Beat() {
			return nil, nil
		}
		if s.gaveFalseFingerprint(ctx, t, index, h) {
			s.Log.Warn("a host gave a false fingerprint; passing it over", "host", h.Peer)
			c.failed.Set(num)
			c.falsified.Set(num)
			return nil, nil
		}
		// The operator must not be able to fail the test by hanging up.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.Deadline.ShortCallTimeout())
		defer cancel()
		err := s.testStore(ctx, t.group, rec, index, h.Peer)
		c.checked.Set(num)
		// Nor by keeping the host busy. And a sealed shelf rightly takes nothing.
		if now, ok := s.Catalog.Group(rec.ID); err != nil && rpc.CodeOf(err) != rpc.Busy && ok && now.Stage == group.Open {
			s.Log.Info("a host fails stores; passing it over", "host", h.Peer, "error", err)
			c.failed.Set(num)
		}
		return nil, nil
	})
	return c.failing(num, s.Deadline)
}

// testStore takes a host through a store, at a place that no file will have. The
// slot is read back and never proved, so the host frees it when the shelf is sealed.
func (s *Service) testStore(ctx context.Context, g *openGroup, rec *group.Record, index int, host rpc.Peer) error {
	var block []byte
	file := []byte(rand.Text())
	head, err := slot.Encode(rec.Code, bytes.NewReader(file), int64(len(file)), func(blocks [][]byte) error {
		block = slices.Clone(blocks[index])
		return nil
	})
	if err != nil {
		return err
	}
	shelf, place := group.ShelfID{Group: rec.ID, Index: index}, s.table.sparePlace(g, head.Entry)

	// Any answer will do while the place is empty: this finds a host that stalls.
	if _, err := s.Challenger.Ask(ctx, s.Client, challenge.NewQuestion(host, shelf, group.List{place})); err != nil {
		return err
	}
	ticket, upload := identity.Sign(s.Self, api.Ticket{Group: rec.ID, Places: group.List{place}, Operator: s.ID()}), append(head.Encode(), block...)
	if _, err := api.PutSlot.Do(ctx, s.Client, host, api.SlotUpload{Ticket: ticket, Index: index}, bytes.NewReader(upload), int64(len(upload))); err != nil {
		return err
	}
	span := api.Span{Offset: place.Offset, Root: [8]byte(head.Root[:]), To: 1}
	reply, err := api.ReadShelf.Do(ctx, s.Client, host, api.ReadRequest{Shelf: shelf, Form: api.Blocks, Spans: []api.Span{span}})
	if err != nil {
		return err
	}
	defer reply.Close()
	const framing = len(api.Load{}) + 4 // and the block's length
	got, err := io.ReadAll(io.LimitReader(reply, int64(framing+len(block))))
	if err == nil && !bytes.HasSuffix(got, block) {
		err = errors.New("it took a slot, and does not have it")
	}
	return err
}
