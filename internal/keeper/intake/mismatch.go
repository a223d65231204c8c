package intake

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/keeper/catalog"
	"github.com/ferrowood/holdfast/internal/keeper/view"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Fingerprints that disagree do not show whether a host lied or was sent a wrong slot, and the operator's word
// does not settle that. So the keeper reads back the slots of each host that the operator names. If they do not
// have the fingerprint that the host gave, it has contradicted itself, which no operator can bring about.

// maxReadBack is the most bytes that a keeper reads from one host for that. A larger store has no host named.
const maxReadBack = 1 << 20

// mismatch is the fingerprints of a commit that disagreed, and who gave them.
type mismatch struct {
	*api.Mismatch
	seats []group.Seat
}

// noteMismatch remembers what a group's hosts answered, unless that is nil.
func (t *ticket) noteMismatch(rec *group.Record, m *api.Mismatch) {
	if m != nil {
		t.mismatch.Store(&mismatch{m, rec.Seats})
	}
}

// gaveFalseFingerprint reports whether a host's fingerprint for a ticket is shown not to be that of the slots that
// it serves. A read that fails shows nothing, since an operator can keep a host busy.
func (s *Service) gaveFalseFingerprint(ctx context.Context, t *ticket, index int, h catalog.Host) bool {
	m := t.mismatch.Load()
	if m == nil || m.seats[index].Host != h.Num || t.places.Span() > maxReadBack {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, s.Deadline.ShortCallTimeout())
	defer cancel()
	served, err := s.readFingerprint(ctx, h.Peer, group.ShelfID{Group: t.group.id, Index: index}, t.places, m.Seed)
	return err == nil && !bytes.Equal(served, m.Fingerprints[index])
}

// readFingerprint reads a host's slots of some files, and returns their fingerprint.
func (s *Service) readFingerprint(ctx context.Context, host rpc.Peer, shelf group.ShelfID, places group.List, seed slot.Seed) ([]byte, error) {
	req := api.ReadRequest{Shelf: shelf, Form: api.Blocks}
	for _, p := range places {
		if stripes := p.Entry.Layout().Stripes(); stripes > 0 {
			req.Spans = append(req.Spans, api.Span{Offset: p.Offset, Root: [8]byte(p.Entry.Root[:]), To: stripes})
		}
	}
	reply, err := api.ReadShelf.Do(ctx, s.Client, host, req)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	if _, err := io.ReadFull(reply, new(api.Load)[:]); err != nil {
		return nil, err
	}
	f := slot.NewFingerprinter(places[0].Entry.Code, seed)
	for _, p := range places {
		layout := p.Entry.Layout()
		for stripe := range layout.Stripes() {
			_, _, _, length := layout.Stripe(stripe)
			if block, err := readBlock(reply, length); err != nil {
				return nil, err
			} else if err := f.AddBlock(layout, stripe, block); err != nil {
				return nil, err
			}
		}
	}
	return f.Sum(), nil
}

// readBlock returns the next piece of a reply to a read, which must have the given length.
func readBlock(reply io.Reader, length int) ([]byte, error) {
	var sent uint32
	if err := binary.Read(reply, binary.BigEndian, &sent); err != nil {
		return nil, err
	} else if int(sent) != length {
		return nil, errors.New("it does not have the block")
	}
	block := make([]byte, length)
	_, err := io.ReadFull(reply, block)
	return block, err
}

// ReportFalseFingerprints warns of the hosts that this keeper has found to give one in the last day.
func (s *Service) ReportFalseFingerprints(v *view.View, r *api.SwarmReport) {
	const maxNamed = 8
	var names []string
	for h := range v.All() {
		if !h.Retired() && time.Since(s.hostChecks.falsified.Get(h.Num)) < s.Deadline.Day() {
			names = append(names, h.Record.Peer.ID.Short())
		}
	}
	if len(names) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d hosts have spoiled stores with false fingerprints, such as %s. Keeper %s has checked that against their slots. "+
			"Revoke them, and keep at least %d invited hosts, so that stores can do without guests",
			len(names), strings.Join(names[:min(len(names), maxNamed)], ", "), s.Addr, s.CodeForNewFiles().N))
	}
}
