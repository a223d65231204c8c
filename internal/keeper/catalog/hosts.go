package catalog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/keeper/judge"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// Host is the catalog's account of a host.
type Host struct {
	Num      group.HostNum `cbor:"1,keyasint"`
	Peer     rpc.Peer      `cbor:"2,keyasint"`
	Region   string        `cbor:"3,keyasint"`
	Machine  string        `cbor:"4,keyasint"` // the address that it was seen to come from
	Standing api.Standing  `cbor:"5,keyasint"` // good, gone, leaving or banned: the others are never written
	SinceMS  int64         `cbor:"6,keyasint"` // when it took that standing, in Unix time
	Share    judge.Share   `cbor:"7,keyasint"` // what it held when it took its standing
	Keeper   identity.ID   `cbor:"8,keyasint"` // if set, overrides rendezvous hashing

	// Voucher is the one that it last joined with. Whoever has a keeper's key can write here, so each reader checks it.
	Voucher identity.Voucher `cbor:"40,keyasint,omitempty"`
	// Joined is when it last joined with no seat. An absence does not change it.
	Joined group.Instant `cbor:"14,keyasint,omitempty"`
	// Invited is when it last went from guest to invited in a closed network. Its first day begins
	// again then, or a stranger could age hosts as guests, and take files as soon as an invitation leaked.
	Invited group.Instant `cbor:"42,keyasint,omitempty"`

	Offences   judge.Offences `cbor:"9,keyasint"`
	Complaints []Complaint    `cbor:"10,keyasint"`           // against it, and still without a verdict
	LiedAbout  []group.ID     `cbor:"11,keyasint,omitempty"` // the shelves behind its count of lies
	// SentAway means that an offence has earned it a suspension or a dismissal since it took its standing, or has caused that.
	SentAway bool `cbor:"15,keyasint,omitempty"`
	// FailedReadMS is the date of its last failed read that counted, in Unix time. It dates losses, and judges nobody.
	FailedReadMS int64 `cbor:"16,keyasint,omitempty"`

	judge.Absence

	Passed group.Instant `cbor:"27,keyasint,omitempty"` // when Keeper was set
	// KeeperRested means that Keeper looks after the host even while it rests, as no working keeper reached it.
	KeeperRested bool `cbor:"44,keyasint,omitempty"`
	// ForeignDrop is the last that the host has shown. Key 90 was a count of seats, and is not to be used again.
	ForeignDrop ForeignDrop `cbor:"91,keyasint,omitzero"`
	// Stays means that it is leaving only because some readers cannot call it, and has not asked to. Under any other standing it means nothing.
	Stays bool `cbor:"45,keyasint,omitempty"`
	// Keys 13, 24, 25 and 41 are those of earlier releases: see migrate.go.

	// UnreadTrash has the shelves, in its trash or not, that may keep files which the catalog has forgotten, and that it could not show.
	UnreadTrash []group.ShelfID `cbor:"26,keyasint,omitempty"`

	Revision int64 `cbor:"-"` // at which the record was written; set by the catalog
	judged   int64 // the revision at which its standing or failed reads last changed
}

// TakesRepairs reports whether the host may be given a lost shelf, if only as a last resort.
func (h Host) TakesRepairs() bool {
	return h.Standing == api.Good || h.Standing == api.Leaving && h.Stays
}

// MaxUnreadTrash bounds what a host can add to its record by refusing to show its trash.
const MaxUnreadTrash = 16

// HasUnread reports whether a shelf of the host's has yet to be compared with its group's list.
// A full record stands for all of them.
func (h Host) HasUnread(shelf group.ShelfID) bool {
	return len(h.UnreadTrash) >= MaxUnreadTrash || slices.Contains(h.UnreadTrash, shelf)
}

// ForeignDrop is the finding that a keeper's key ordered a shelf to the trash while it had its seat.
// The keepers of this catalog order a drop only once the seat has moved.
type ForeignDrop struct {
	Signer    identity.ID `cbor:"1,keyasint"`
	Mark      group.Mark  `cbor:"2,keyasint"` // the host's at the time
	FoundMS   int64       `cbor:"3,keyasint"` // in Unix time
	Untrashed uint64      `cbor:"4,keyasint"` // the number of the admin's last order to untrash, when it was found
}

// BanWaits reports whether the host has earned a ban while bans were paused.
func (h Host) BanWaits() bool {
	return h.Offences.Earned(judge.Ban, math.MinInt64) && h.Standing != api.Banned
}

// TakeStanding gives the host a standing, as of a date, and notes the share that it holds.
func (h *Host) TakeStanding(standing api.Standing, sinceMS int64, share judge.Share) {
	h.Standing, h.SinceMS, h.Share, h.SentAway = standing, sinceMS, share, false
}

// FirstDay returns when the host's time as a newcomer began.
func (h *Host) FirstDay() group.Instant { return max(h.Joined, h.Invited) }

// Blameless reports whether nothing is held against a host but absence or slowness, and it has not asked to leave.
func (h Host) Blameless(trust *identity.Trust) bool {
	return (h.Standing == api.Good || h.Standing == api.Gone) && !h.SentAway && !h.BanWaits() && !trust.Revoked(h.Peer.ID)
}

// Complaint names a stripe that a host is said to serve badly.
type Complaint struct {
	Group  group.ID `cbor:"1,keyasint"`
	Offset int64    `cbor:"2,keyasint"`
	Stripe int64    `cbor:"3,keyasint"`
	MadeMS int64    `cbor:"4,keyasint"` // when it was first made, in Unix time
	// Unserved is for how long the host has failed the keeper's reads, in checks that ended with no verdict.
	Unserved time.Duration `cbor:"6,keyasint,omitempty"`
}

// Subject returns what two complaints of the same stripe have in common.
func (c Complaint) Subject() Complaint {
	return Complaint{Group: c.Group, Offset: c.Offset, Stripe: c.Stripe}
}

// Hosts returns every host that is not forgotten, by rising number.
func (c *Catalog) Hosts() []Host {
	hosts := read(c, func(s *state) []Host {
		return slices.AppendSeq(make([]Host, 0, len(s.hosts)), maps.Values(s.hosts))
	})
	slices.SortFunc(hosts, func(a, b Host) int { return cmp.Compare(a.Num, b.Num) })
	return hosts
}

// Host returns the host with a number.
func (c *Catalog) Host(num group.HostNum) (Host, bool) {
	h := read(c, func(s *state) Host { return s.hosts[num] })
	return h, h.Num != group.Vacant
}

// Enrolled is one line of [Catalog.Roll].
type Enrolled struct {
	ID      identity.ID
	Shelves int
	Spares  int // groups in whose stored rows it appears
}

// Roll returns the key and the counts of shelves of each host, by number. It is much cheaper than reading the records.
func (c *Catalog) Roll() []Enrolled {
	return read(c, func(s *state) []Enrolled {
		roll := make([]Enrolled, s.lastHost+1)
		for id, num := range s.hostNums {
			roll[num] = Enrolled{id, len(s.shelves[num]), len(s.spares.ofHost[num])}
		}
		return roll
	})
}

// HostByID returns the host with a key.
func (c *Catalog) HostByID(id identity.ID) (Host, bool) {
	h := read(c, func(s *state) Host { return s.hosts[s.hostNums[id]] })
	return h, h.Num != group.Vacant
}

// Only one keeper's enrolments succeed in a round trip to etcd, so 40,000 hosts that start at once must go in few. Etcd allows
// a transaction 128 conditions or writes, less those of the one around it, and 1.5 MiB.
const (
	maxEnrolments  = 1024 // whose records take under 1 KiB each
	maxReused      = 100  // numbers among them, which need a condition each
	enrolledAtOnce = 16   // in one inner transaction
)

// forgetAfter is the days after which a host that is gone, and has no seat left,
// gives up its number to a newcomer. Every keeper has tables by number, and at
// the target they would otherwise grow by 4,000 lines a day.
const forgetAfter = 7

// manyHosts is over the 170,000 numbers that the next target uses. A swarm with more
// has had a flood of keys, and forgets those that are gone after one grace.
const manyHosts = 200_000

// maxBans is how many banned hosts are remembered: eight months of the target's, if one host in a thousand cheats each day. Beyond that the
// oldest give up their numbers. Their keys may then join again with no offences, as any new key may.
const maxBans = 10_000

// enrolment is a call of [Catalog.AddHost] that waits its turn.
type enrolment struct {
	host Host
	done chan error
}

// AddHost gives a host a number. If its key has one already, nothing changes,
// and the record that stands is returned.
func (c *Catalog) AddHost(ctx context.Context, h Host) (Host, error) {
	request := enrolment{h, make(chan error, 1)}
	if err := submit(ctx, c.enrolments, request, request.done); err != nil {
		return Host{}, err
	}
	if h, ok := c.HostByID(h.Peer.ID); ok {
		return h, nil
	}
	return Host{}, fmt.Errorf("host %v has just been forgotten: %w", h.Peer.ID.Short(), ErrConflict)
}

// serveEnrolments numbers many hosts at once, since all keepers race for the
// next number, and only one wins in each round trip.
func (c *Catalog) serveEnrolments(ctx context.Context) {
	for batch := range batches(ctx, c.enrolments, maxEnrolments) {
		took, err := c.tryEnrolling(ctx, batch)
		// Those that have lost spread their next tries over a round trip each. If all tried at once, each
		// batch that got through would cost etcd as many as there are keepers, and delay all other writes.
		for ; err == errLostRace && pause.For(ctx, rand.N(1+min(took*time.Duration(len(c.Keepers())), c.etcdTimeout()))); took, err = c.tryEnrolling(ctx, batch) {
			batch = takeWaiting(c.enrolments, batch, maxEnrolments)
		}
		for _, request := range batch {
			request.done <- err
		}
	}
}

var errLostRace = fmt.Errorf("another keeper has enrolled hosts meanwhile: %w", ErrConflict)

// tryEnrolling gives up on a batch of many hosts at its first conflict. A few hosts are cheaper to send again at once.
func (c *Catalog) tryEnrolling(ctx context.Context, batch []enrolment) (took time.Duration, _ error) {
	began, tried := time.Now(), false
	err := c.transact(ctx, func(t *txn, _ uint64) error {
		if tried && len(batch) > enrolledAtOnce {
			return errLostRace
		}
		tried = true
		c.planEnrolments(t, batch)
		return nil
	})
	c.race.note(err == nil, began, read(c, func(s *state) int64 { return s.roll.revision }), c.opts.Deadline.Prompt())
	return time.Since(began), err
}

// Outrun reports whether this keeper's enrolments keep failing while those of others succeed. A keeper whose
// member of etcd is behind never wins the race, for as long as hosts keep joining elsewhere.
func (c *Catalog) Outrun() bool {
	until := c.race.outrunUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// enrolmentRace is how a keeper has lately fared.
type enrolmentRace struct {
	failingSince time.Time
	rollThen     int64
	outrunUntil  atomic.Pointer[time.Time]
}

// note takes the result of a try, and the revision of the roll after it. Only one goroutine may call it.
func (r *enrolmentRace) note(won bool, began time.Time, roll int64, patience time.Duration) {
	switch {
	case won:
		r.failingSince = time.Time{}
		r.outrunUntil.Store(nil)
	case r.failingSince.IsZero():
		r.failingSince, r.rollThen = began, roll
	case time.Since(r.failingSince) > patience && roll != r.rollThen:
		r.rollThen = roll
		r.outrunUntil.Store(new(time.Now().Add(2 * patience)))
	}
}

// planEnrolments writes the roll each time. So if that is as the mirror has it,
// the mirror has every host, and these keys are not among them.
func (c *Catalog) planEnrolments(t *txn, batch []enrolment) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	s, added := c.state, map[identity.ID]bool{}
	memory := forgetAfter * c.opts.Deadline.Day()
	if s.lastHost >= manyHosts {
		memory = c.opts.Deadline.Grace()
	}
	free, last := s.forgettable(time.Now().Add(-memory), min(len(batch), maxReused)), s.lastHost
	free = append(free, s.oldestBans(min(len(s.bannedMS)-maxBans, min(len(batch), maxReused)-len(free)))...)
	for _, request := range batch {
		free = slices.DeleteFunc(free, func(num group.HostNum) bool { return num == s.hostNums[request.host.Peer.ID] })
	}
	var records []clientv3.Op
	for _, request := range batch {
		h := request.host
		if _, known := s.hostNums[h.Peer.ID]; known || added[h.Peer.ID] {
			continue
		}
		if added[h.Peer.ID] = true; len(free) > 0 {
			h.Num, free = free[0], free[1:]
			t.require(stillAt(hostKey(h.Num), s.hosts[h.Num].Revision))
		} else {
			last++
			h.Num = last
		}
		records = append(records, put(hostKey(h.Num), h))
	}
	for ; len(records) > enrolledAtOnce; records = records[enrolledAtOnce:] {
		t.do(clientv3.OpTxn(nil, records[:enrolledAtOnce], nil))
	}
	t.do(records...)
	if last > s.lastHost {
		t.require(stillAt(hostKey(s.lastHost+1), 0).WithRange(hostKey(last + 1)))
	}
	if len(added) > 0 {
		t.require(stillAt(kindRoll, s.roll.revision))
		t.do(put(kindRoll, s.roll.value+int64(len(added))))
	}
}

// forgettable returns up to most hosts that were gone by some time, and that no record names.
func (s *state) forgettable(by time.Time, most int) (nums []group.HostNum) {
	for num, sinceMS := range s.goneMS {
		if sinceMS < by.UnixMilli() && len(s.shelves[num])+s.extraSources[num] == 0 {
			if nums = append(nums, num); len(nums) == most {
				break
			}
		}
	}
	return nums
}

// oldestBans returns up to most banned hosts that no record names, not even for a spare.
func (s *state) oldestBans(most int) (nums []group.HostNum) {
	if most <= 0 {
		return nil
	}
	for num := range s.bannedMS {
		if len(s.shelves[num])+s.extraSources[num]+len(s.spares.ofHost[num]) == 0 {
			nums = append(nums, num)
		}
	}
	slices.SortFunc(nums, func(a, b group.HostNum) int {
		return cmp.Or(cmp.Compare(s.bannedMS[a], s.bannedMS[b]), cmp.Compare(a, b))
	})
	return nums[:min(most, len(nums))]
}

// UpdateHost applies change to a host's record, again if it loses a race. An
// error from change is returned as it is. The number and key cannot change.
func (c *Catalog) UpdateHost(ctx context.Context, num group.HostNum, change func(*Host) error) (Host, error) {
	return c.updateHost(ctx, num, func(_ *txn, h *Host) error { return change(h) })
}

func (c *Catalog) updateHost(ctx context.Context, num group.HostNum, change func(*txn, *Host) error) (Host, error) {
	if _, ok := c.Host(num); !ok {
		if err := c.Sync(ctx); err != nil {
			return Host{}, err
		}
	}
	err := c.transact(ctx, func(t *txn, _ uint64) error {
		old, ok := c.Host(num)
		if !ok {
			return fmt.Errorf("there is no host %d: %w", num, ErrConflict)
		}
		h := old
		h.Complaints = slices.Clone(old.Complaints)
		if err := change(t, &h); err != nil {
			return err
		}
		h.Num, h.Peer.ID = old.Num, old.Peer.ID
		t.require(stillAt(hostKey(num), old.Revision))
		t.do(put(hostKey(num), h))
		if h.Standing != old.Standing || h.Stays != old.Stays || h.Offences[judge.FailedRead] != old.Offences[judge.FailedRead] {
			t.do(put(standingKey(num), h.Standing))
		}
		return nil
	})
	if err != nil {
		return Host{}, err
	}
	h, _ := c.Host(num)
	return h, nil
}
