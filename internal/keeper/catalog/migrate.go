package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/keeper/belief"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/keeper/shelves"
)

// This file has all that the catalog knows of the records of earlier releases. The first keeper to open such a catalog
// converts it, before any keeper has a session. The format is recorded in etcd, and not in a keeper's folder,
// so a backup that is put back is converted again.

// thisFormat is that of the records which this program writes. The releases up to ba470c3f recorded none.
const thisFormat = 2

// needsMigration reports whether the catalog is as an earlier release left it.
func (s *state) needsMigration() bool {
	return s.generation.value.Generation.Number != 0 && s.generation.value.Format < thisFormat
}

// migrate rewrites the spares and the heads that need it, and returns the generation as this format has it. The migration
// is done once that has been written. Until then it may be cut off, or run by several keepers at once.
// If ok is false, another keeper has written meanwhile, and the caller should look again.
func (c *Catalog) migrate(ctx context.Context, old versioned[generationRecord]) (_ belief.Generation, ok bool, err error) {
	g, found := old.value.Generation, oldRecords{spares: map[group.ID]shelves.Table{}}
	if _, err := c.fetch(ctx, func(ch change) { found.take(g, ch) }); err != nil {
		return g, false, err
	}
	var dating txn
	dating.do(put(kindClockBegan, cmp.Or(found.provedMS, time.Now().UnixMilli())))
	for _, t := range slices.Concat(found.headWrites, found.sparesWrites(), []txn{dating}) {
		t.require(stillAt(kindGeneration, old.revision))
		if ok, err := c.exchangeInTime(ctx, t); !ok {
			return g, false, err
		}
	}
	return g.Migrate(found.history(c.leastK(g))), true, nil
}

// leastK is the smallest k of any code that the network has had. Without a set, one host may be all that a file has.
func (c *Catalog) leastK(g belief.Generation) int {
	if c.opts.Trust == nil {
		return 1
	}
	c.Outdated(g) // which adopts its set
	return c.opts.Trust.Set().LeastK()
}

// oldRecords is what the migration needs of the fields that this format no longer has.
type oldRecords struct {
	headWrites []txn
	provedMS   int64                      // the last date that its keepers wrote
	spares     map[group.ID]shelves.Table // were listed by host
	// Release 0f04413 marked what was away when the admin ended a wait.
	hostsGivenUp int
	groupGivenUp bool
	struck       bool
}

// take passes over a record that cannot be decoded, as the mirror does.
func (o *oldRecords) take(g belief.Generation, ch change) {
	switch kind, _ := ch.split(); {
	case kind == kindHead:
		if head, changed := migrateHead(g, ch.value); changed {
			var t txn
			t.require(stillAt(ch.key, ch.revision))
			t.do(put(ch.key, head))
			o.headWrites = append(o.headWrites, t)
		}
	case kind == kindProved:
		_ = codec.Unmarshal(ch.value, &o.provedMS)
	case kind == kindOldSpares:
		var old struct {
			Host    group.HostNum   `cbor:"1,keyasint"`
			Shelves []group.ShelfID `cbor:"2,keyasint"`
		}
		if codec.Unmarshal(ch.value, &old) == nil {
			for _, shelf := range old.Shelves { // Nothing says why it lost its seat, so it is no standby.
				o.spares[shelf.Group] = o.spares[shelf.Group].With(shelf.Index, old.Host, shelves.Stray)
			}
		}
	case kind == kindHost && g.Unrecorded():
		var host struct {
			GivenUp bool `cbor:"25,keyasint"`
		}
		if codec.Unmarshal(ch.value, &host) == nil && host.GivenUp {
			o.hostsGivenUp++
		}
	case kind == kindGroup && g.Unrecorded():
		var rec struct {
			Struck  bool `cbor:"21,keyasint"`
			GivenUp bool `cbor:"20,keyasint"`
		}
		if codec.Unmarshal(ch.value, &rec) == nil {
			o.groupGivenUp, o.struck = o.groupGivenUp || rec.GivenUp, o.struck || rec.Struck
		}
	}
}

// sparesWrites can be made again, since the old keys go only with the write that ends the migration.
func (o *oldRecords) sparesWrites() (writes []txn) {
	ids := slices.SortedFunc(maps.Keys(o.spares), func(a, b group.ID) int { return bytes.Compare(a[:], b[:]) })
	for some := range slices.Chunk(ids, maxBatch) {
		var t txn
		for _, id := range some {
			t.do(put(sparesKey(id), sparesRecord{Rows: o.spares[id]}))
		}
		writes = append(writes, t)
	}
	return writes
}

// history works out that of a catalog of release 0f04413, from the traces that each kind of loss left there.
func (o *oldRecords) history(leastK int) belief.History {
	switch {
	case o.struck:
		return belief.FilesStruck
	case o.groupGivenUp || o.hostsGivenUp >= leastK: // Fewer would not have held up a restart.
		return belief.WaitEnded
	}
	return belief.NeverLost
}

// migrateHead gives a head a [belief.Loss] under which it is believed just if it was before. Release 779d6422 wrote none, in
// heads or generations. It told losses apart by the history and the date of the last, which ba470c3f wrote too.
func migrateHead(g belief.Generation, value []byte) (head NameHead, changed bool) {
	var old struct {
		History  *belief.History `cbor:"3,keyasint"` // nil once it has been migrated
		BehindMS int64           `cbor:"4,keyasint"`
	}
	if codec.Unmarshal(value, &old) != nil || codec.Unmarshal(value, &head) != nil || old.History == nil {
		return NameHead{}, false
	} else if head.Loss != (belief.Loss{}) && g.LastLoss() != (belief.Loss{}) {
		return NameHead{}, false
	}
	believed := g.IsLossOf(*old.History, old.BehindMS)
	if believed == (head.Loss == g.LastLoss()) {
		return NameHead{}, false
	} else if head.Loss = g.LastLoss(); !believed {
		head.Loss = belief.Loss{Draw: 1} // A true one has a mark.
	}
	return head, true
}

// oldDates converts the dates in the hosts' records of earlier releases to the catalog's clock. It does so as they are read:
// a host that is gone, and whose record is rewritten, would count as one that the keepers have yet to hear from.
//
// The clock begins at the last date that the old keepers wrote, so each host has the age that they last gave it,
// whatever the wall clock of the keeper that migrates.
type oldDates struct {
	beganMS int64
	waiting map[string]change // the records that were read before that was known
}

func (d *oldDates) convert(h *Host, ch change) {
	var old struct {
		JoinedMS  int64 `cbor:"13,keyasint"`
		InvitedMS int64 `cbor:"41,keyasint"`
		Offences  [len(judge.Offences{})]struct {
			LastMS int64 `cbor:"2,keyasint"`
		} `cbor:"9,keyasint"`
	}
	if delete(d.waiting, ch.key); h.Joined != 0 || codec.Unmarshal(ch.value, &old) != nil {
		return
	} else if d.beganMS == 0 {
		d.waiting[ch.key] = ch
		return
	}
	set := func(to *group.Instant, unixMS int64) {
		if unixMS != 0 { // A date that had yet to come was by a fast clock.
			*to = max(1, group.FirstInstant-group.Instant(max(0, d.beganMS-unixMS)))
		}
	}
	set(&h.Joined, old.JoinedMS)
	set(&h.Invited, old.InvitedMS)
	var sinceStanding judge.Offences
	for kind, offence := range old.Offences {
		if set(&h.Offences[kind].Last, offence.LastMS); offence.LastMS != 0 && offence.LastMS >= h.SinceMS {
			sinceStanding[kind] = h.Offences[kind]
		}
	}
	h.SentAway = h.SentAway || sinceStanding.Earned(judge.Dismissal, 0)
	h.FailedReadMS = cmp.Or(old.Offences[judge.FailedRead].LastMS, h.FailedReadMS)
}

func (s *state) setClockBegan(ch change, n *news) error {
	err := codec.Unmarshal(ch.value, &s.dates.beganMS)
	for _, key := range slices.Sorted(maps.Keys(s.dates.waiting)) {
		err = errors.Join(err, s.applyOne(s.dates.waiting[key], n))
	}
	return err
}
