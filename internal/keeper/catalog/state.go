package catalog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// state is etcd's keys, decoded and cross-referenced. It does no I/O.
type state struct {
	cluster uint64 // that it was loaded from; zero if from our own disk
	// revision is that of the latest record. Keepers coming, going and reporting
	// progress do not count, so it follows from the keys alone, however they were loaded.
	revision int64
	// listedAt is no earlier than the last write that gave a group a file. It is that very write, if the mirror saw it come.
	listedAt int64
	damaged  map[string]int64 // the keys that fail their checksums, with their revisions

	// Only temporary groups are ever deleted. A group is known in here by its
	// position in groups: that makes the largest table, shelves, 4 bytes a seat.
	groups       []versioned[*group.Record]
	position     map[group.ID]uint32
	gaps         []uint32 // the positions of groups that have been deleted
	shelves      map[group.HostNum][]uint32
	extraSources map[group.HostNum]int // holes that a host might yet fill, should it come back
	codes        Codes
	totals       Totals // all but the files of open groups
	largestShelf int64  // in bytes, of any group since the catalog was loaded
	entries      entries
	unlisted     unlistedFiles
	spares       spares

	hosts    map[group.HostNum]Host
	hostNums map[identity.ID]group.HostNum
	judged   map[group.HostNum]int64 // the revisions of their standing keys
	goneMS   map[group.HostNum]int64 // since when those that are gone have been
	bannedMS map[group.HostNum]int64 // and those that are banned
	dates    oldDates
	lastHost group.HostNum
	roll     versioned[int64]
	banCount versioned[int64]

	keepers     map[identity.ID]Keeper
	starts      map[identity.ID][]int64 // see kindStarts
	posts       map[identity.ID]mirroredPost
	provedMS    int64
	clock       change // as it came; see [clock.see]
	untrash     versioned[Untrash]
	usage       map[identity.ID]map[identity.ID]versioned[int64] // by operator, then keeper
	quotas      map[identity.ID]int64
	quotaDates  map[identity.ID]versioned[int64]
	days        map[identity.ID]versioned[allowanceDay]
	chargedAt   [api.ChargePages]int64                         // the revision at which each page last changed
	heads       map[identity.ID]map[string]versioned[NameHead] // by owner, then label
	generation  versioned[generationRecord]
	revocations versioned[identity.Revoked]
	secret      versioned[[32]byte]
}

// versioned is a value, with the revision at which it was written.
type versioned[T any] struct {
	value    T
	revision int64
}

func newState() *state {
	return &state{
		damaged:      make(map[string]int64),
		position:     make(map[group.ID]uint32),
		shelves:      make(map[group.HostNum][]uint32),
		extraSources: make(map[group.HostNum]int),
		entries:      newEntries(),
		unlisted:     newUnlistedFiles(),
		spares:       newSpares(),
		hosts:        make(map[group.HostNum]Host),
		dates:        oldDates{waiting: make(map[string]change)},
		judged:       make(map[group.HostNum]int64),
		goneMS:       make(map[group.HostNum]int64),
		bannedMS:     make(map[group.HostNum]int64),
		hostNums:     make(map[identity.ID]group.HostNum),
		keepers:      make(map[identity.ID]Keeper),
		posts:        make(map[identity.ID]mirroredPost),
		starts:       make(map[identity.ID][]int64),
		heads:        make(map[identity.ID]map[string]versioned[NameHead]),
		days:         make(map[identity.ID]versioned[allowanceDay]),
		quotas:       make(map[identity.ID]int64),
		quotaDates:   make(map[identity.ID]versioned[int64]),
		usage:        make(map[identity.ID]map[identity.ID]versioned[int64]),
	}
}

// news is the records that some changes brought.
type news struct {
	hosts  []Host
	groups []*group.Record
}

func (s *state) apply(changes []change, log *slog.Logger) (n news) {
	for _, ch := range changes {
		s.take(ch, &n, log)
	}
	return n
}

// take passes over a change that makes no sense, since one bad record must not
// stop every keeper.
func (s *state) take(ch change, n *news, log *slog.Logger) {
	if err := s.applyOne(ch, n); err != nil {
		log.Error("ignoring a record of the catalog", "key", fmt.Sprintf("%q", ch.key), "err", err)
	}
}

// unchanged returns our own record of a group, if ch is just that. Revisions
// repeat when etcd goes back in time, so the bytes must match too.
func (s *state) unchanged(ch change) (rec versioned[*group.Record], ok bool) {
	if kind, name := ch.split(); kind == kindGroup && len(name) == len(group.ID{}) {
		rec = s.group(group.ID([]byte(name)))
	}
	return rec, rec.value != nil && rec.revision == ch.revision && bytes.Equal(codec.MustMarshal(rec.value), ch.value)
}

var (
	errBadKey   = errors.New("not one of the catalog's keys")
	errChecksum = errors.New("it fails its checksum; restart the members one at a time, and the one with the damaged disk will copy another's")
)

// Damaged reports whether etcd has given this keeper a record that fails its checksum, and still stands.
func (c *Catalog) Damaged() bool { return read(c, func(s *state) bool { return len(s.damaged) > 0 }) }

func (s *state) applyOne(ch change, n *news) error {
	const groupID, nodeID = len(group.ID{}), len(identity.ID{})
	if ch.key == kindClock {
		if s.clock = ch; ch.deleted() {
			s.clock = change{}
		}
		return nil // A damaged one loses nothing but time, and is written over.
	}
	if delete(s.damaged, ch.key); bytes.Equal(ch.value, damagedValue) {
		s.damaged[ch.key] = ch.revision
		return errChecksum
	}
	kind, name := ch.split()
	if kind == kindKeeper && len(name) == nodeID {
		return s.setKeeper(identity.ID([]byte(name)), ch)
	} else if kind == kindKeeper && len(name) == nodeID+4 {
		return s.setPostPart(identity.ID([]byte(name)), binary.BigEndian.Uint32([]byte(name[nodeID:])), ch)
	}
	switch {
	case !ch.deleted():
	case kind == kindGroup && len(name) == groupID:
		s.deleteGroup(group.ID([]byte(name)))
		return nil
	case kind == kindSpares && len(name) == groupID:
		s.spares.delete(group.ID([]byte(name)))
		return nil
	default:
		return nil // An entry. It stays in memory until the index has its list.
	}
	switch {
	case kind == kindStarts && len(name) == nodeID:
		return decode(ch, func(v versioned[[]int64]) { s.starts[identity.ID([]byte(name))] = v.value })
	case kind == kindProved:
		return decode(ch, func(v versioned[int64]) { s.provedMS = v.value })
	}
	s.revision = max(s.revision, ch.revision)
	switch {
	case kind == kindEntries && len(name) > groupID:
		list, err := group.DecodeList(ch.value)
		s.entries.add(group.ID([]byte(name)), list)
		s.listedAt = max(s.listedAt, ch.revision)
		return err
	case kind == kindGroup:
		return decode(ch, func(v versioned[group.Record]) {
			// Struck files must not wait for the index, since the list may grow again within the same batch of events.
			if rec := &v.value; rec.Stage == group.Indexed && len(s.entries.lists[rec.ID]) > rec.Contents.Files {
				s.entries.drop(rec.ID)
			}
			n.groups = append(n.groups, s.setGroup(versioned[*group.Record]{&v.value, v.revision}))
		})
	case kind == kindHost:
		return decode(ch, func(v versioned[Host]) {
			s.dates.convert(&v.value, ch)
			n.hosts = append(n.hosts, s.setHost(v))
		})
	case kind == kindClockBegan:
		return s.setClockBegan(ch, n)
	case kind == kindUsage && len(name) == 2*nodeID:
		operator, keeper := identity.ID([]byte(name)), identity.ID([]byte(name[nodeID:]))
		s.noteCharge(operator, ch.revision)
		return decode(ch, func(v versioned[int64]) { s.setUsage(operator, keeper, v) })
	case kind == kindQuotaDate && len(name) == nodeID:
		return decode(ch, func(v versioned[int64]) { s.quotaDates[identity.ID([]byte(name))] = v })
	case kind == kindQuota && len(name) == nodeID:
		s.noteCharge(identity.ID([]byte(name)), ch.revision)
		return decode(ch, func(v versioned[int64]) { s.quotas[identity.ID([]byte(name))] = v.value })
	case kind == kindHead && len(name) > nodeID:
		of := slot.Name{Owner: identity.ID([]byte(name)), Label: name[nodeID:]}
		return decode(ch, func(v versioned[NameHead]) { s.setHead(of, v) })
	case kind == kindStanding && len(name) == 4:
		s.setJudged(group.HostNum(binary.BigEndian.Uint32([]byte(name))), ch.revision)
		return nil
	case kind == kindBans:
		return decode(ch, func(v versioned[int64]) { s.banCount = v })
	case kind == kindSecret:
		return decode(ch, func(v versioned[[32]byte]) { s.secret = v })
	case kind == kindUnlisted:
		return decode(ch, s.unlisted.set)
	case kind == kindSpares && len(name) == groupID:
		return s.spares.take(group.ID([]byte(name)), ch)
	case kind == kindDay && len(name) == nodeID:
		return decode(ch, func(v versioned[allowanceDay]) { s.days[identity.ID([]byte(name))] = v })
	case kind == kindOldSpares, kind == kindDeleted:
		return nil
	case kind == kindUntrash:
		return decode(ch, func(v versioned[Untrash]) { s.untrash = v })
	case kind == kindRoll:
		return decode(ch, func(v versioned[int64]) { s.roll = v })
	case kind == kindGeneration:
		return decode(ch, func(v versioned[generationRecord]) {
			s.generation = versioned[generationRecord]{v.value.settle(v.revision), v.revision}
		})
	case kind == kindRevocations:
		return decode(ch, func(v versioned[identity.Revoked]) { s.revocations = v })
	}
	return errBadKey
}

func decode[T any](ch change, use func(versioned[T])) error {
	v := versioned[T]{revision: ch.revision}
	if err := codec.Unmarshal(ch.value, &v.value); err != nil {
		return err
	}
	use(v)
	return nil
}

func (s *state) setKeeper(id identity.ID, ch change) error {
	if ch.deleted() {
		delete(s.keepers, id)
		return nil
	}
	return decode(ch, func(v versioned[Keeper]) { s.keepers[id] = v.value })
}

func (s *state) setHost(v versioned[Host]) Host {
	h := v.value
	h.Revision, h.judged = v.revision, s.judged[h.Num]
	h.limitScope()
	if old, ok := s.hosts[h.Num]; ok && s.hostNums[old.Peer.ID] == h.Num {
		delete(s.hostNums, old.Peer.ID)
	}
	s.hosts[h.Num], s.hostNums[h.Peer.ID] = h, h.Num
	if delete(s.goneMS, h.Num); h.Standing == api.Gone {
		s.goneMS[h.Num] = h.SinceMS
	}
	if delete(s.bannedMS, h.Num); h.Standing == api.Banned {
		s.bannedMS[h.Num] = h.SinceMS
	}
	s.lastHost = max(s.lastHost, h.Num)
	return h
}

func (s *state) setJudged(num group.HostNum, revision int64) {
	s.judged[num] = revision
	if h, ok := s.hosts[num]; ok {
		h.judged = revision
		s.hosts[num] = h
	}
}

func (s *state) setUsage(operator, keeper identity.ID, v versioned[int64]) {
	if s.usage[operator] == nil {
		s.usage[operator] = make(map[identity.ID]versioned[int64])
	}
	s.usage[operator][keeper] = v
}

var noRecord group.Record

func (s *state) setGroup(v versioned[*group.Record]) *group.Record {
	at, known := s.position[v.value.ID]
	if !known {
		at = takePosition(&s.groups, &s.gaps, versioned[*group.Record]{value: &noRecord})
		s.position[v.value.ID] = at
	}
	s.replaceGroup(at, v)
	return v.value
}

// takePosition returns one of the gaps in a table, or else adds a blank row.
func takePosition[Row any](table *[]Row, gaps *[]uint32, blank Row) (at uint32) {
	if last := len(*gaps) - 1; last >= 0 {
		at, *gaps = (*gaps)[last], (*gaps)[:last]
		return at
	}
	*table = append(*table, blank)
	return uint32(len(*table) - 1)
}

func (s *state) replaceGroup(at uint32, v versioned[*group.Record]) {
	old, rec := s.groups[at].value, v.value
	if s.groups[at] = v; rec.Contents.Files > len(s.entries.lists[rec.ID]) && rec.Contents != old.Contents {
		s.listedAt = max(s.listedAt, v.revision)
	}
	s.reseat(at, old, rec)
	s.countExtraSources(old, -1)
	s.countExtraSources(rec, +1)
	s.totals.count(old, -1)
	s.totals.count(rec, +1)
	s.codes.count(rec, +1)
	s.codes.count(old, -1)
	s.largestShelf = max(s.largestShelf, rec.Contents.Span)
}

func (s *state) countExtraSources(rec *group.Record, sign int) {
	for _, t := range rec.Faults {
		for _, num := range t.ExtraSources {
			s.extraSources[num] += sign
		}
	}
}

// reseat touches only the hosts that came or went.
func (s *state) reseat(at uint32, old, rec *group.Record) {
	for _, seat := range old.Seats {
		if rec.IndexOf(seat.Host) < 0 {
			s.shelves[seat.Host] = slices.DeleteFunc(s.shelves[seat.Host], func(g uint32) bool { return g == at })
		}
	}
	for i, seat := range rec.Seats {
		if seat.Host != group.Vacant && old.IndexOf(seat.Host) < 0 && rec.IndexOf(seat.Host) == i {
			s.shelves[seat.Host] = append(s.shelves[seat.Host], at)
		}
	}
}

// group returns a nil record for a group that is not known.
func (s *state) group(id group.ID) versioned[*group.Record] {
	if at, ok := s.position[id]; ok {
		return s.groups[at]
	}
	return versioned[*group.Record]{}
}
