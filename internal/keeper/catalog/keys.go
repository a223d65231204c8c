package catalog

import (
	"encoding/binary"
	"hash/crc32"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/format/codec"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// A key in etcd is one of these letters and then what the comment lists.
// Values are CBOR, but for entries, and end in a checksum: see [Intact].
const (
	kindClockBegan  = "a" // in a migrated catalog, the Unix time in milliseconds that its clock began at. It sorts before the hosts
	kindBans        = "b" // how many bans have ever been decided
	kindClock       = "c" // a group.Instant
	kindSecret      = "d" // 32 random bytes, from which hosts are drawn
	kindEntries     = "e" // group ID, first offset: an encoded group.List, usually of one place
	kindUnlisted    = "f" // host's number: an unlistedRecord
	kindGroup       = "g" // group ID: a group.Record
	kindHost        = "h" // number: a Host
	kindDeleted     = "i" // the last group that was deleted. The catalog's revision is that of its latest key, so a deletion needs a write
	kindRoll        = "j" // how many hosts have ever joined
	kindKeeper      = "k" // keeper ID: a Keeper, for as long as its lease. Keeper ID, number: a postPart, likewise
	kindDay         = "m" // operator ID: an allowanceDay
	kindGeneration  = "n" // a generationRecord
	kindQuotaDate   = "o" // operator ID: the Unix time, in milliseconds, at which its quota was overruled
	kindProved      = "p" // the Unix time, in milliseconds, through which every shelf has been proved
	kindQuota       = "q" // operator ID: the bytes that overrule the quota in its key
	kindRevocations = "r" // an identity.Revoked
	kindStarts      = "s" // keeper ID: the Unix times, in milliseconds, at which its last sessions began
	kindStanding    = "t" // a host's number: its standing. Written with each verdict, for other writes to depend on
	kindUsage       = "u" // operator ID, keeper ID: bytes that the one committed through the other
	kindHead        = "v" // owner ID, label: a NameHead
	kindOldSpares   = "w" // only until the migration
	kindUntrash     = "x" // an Untrash
	kindSpares      = "y" // group ID: a sparesRecord
)

func entriesPrefix(id group.ID) string { return kindEntries + string(id[:]) }
func groupKey(id group.ID) string      { return kindGroup + string(id[:]) }
func sparesKey(id group.ID) string     { return kindSpares + string(id[:]) }
func keeperKey(id identity.ID) string  { return kindKeeper + string(id[:]) }
func startsKey(id identity.ID) string  { return kindStarts + string(id[:]) }

func entriesKey(id group.ID, offset int64) string {
	return string(binary.BigEndian.AppendUint64([]byte(entriesPrefix(id)), uint64(offset)))
}

func hostKey(num group.HostNum) string {
	return string(binary.BigEndian.AppendUint32([]byte(kindHost), uint32(num)))
}

func standingKey(num group.HostNum) string { return kindStanding + hostKey(num)[len(kindHost):] }

// usageKey has a counter for each keeper, so that keepers never race for one.
func usageKey(operator, keeper identity.ID) string {
	return usagePrefix(operator) + string(keeper[:])
}

func usagePrefix(operator identity.ID) string { return kindUsage + string(operator[:]) }

// change is a key of etcd as it was last written.
type change struct {
	key      string
	value    []byte // empty if the key was deleted
	revision int64
	writes   int64 // of the key since it was made, by etcd's own count; not saved on disk
}

// damagedValue stands for a value that fails its checksum. It is no record's encoding.
var damagedValue = []byte{0xff}

func changeOf(kv *mvccpb.KeyValue) change {
	ch := change{key: string(kv.Key), value: damagedValue, revision: kv.ModRevision, writes: kv.Version}
	if Intact(kv.Key, kv.Value) {
		ch.value = kv.Value[:max(0, len(kv.Value)-crc32.Size)]
	}
	return ch
}

// WithChecksum returns a value as it is kept in etcd, whose own database has no checksums.
func WithChecksum(key string, value []byte) string {
	sum := crc32.Update(crc32.Checksum([]byte(key), castagnoli), castagnoli, value)
	return string(value) + string(binary.BigEndian.AppendUint32(nil, sum))
}

// Intact reports whether a key of etcd and its value are as they were written. A deleted key has no value.
func Intact(key, value []byte) bool {
	end := len(value) - crc32.Size
	return len(value) == 0 || end > 0 && binary.BigEndian.Uint32(value[end:]) == crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, value[:end])
}

// split returns the key's kind and what follows it.
func (ch change) split() (kind, name string) {
	n := min(1, len(ch.key))
	return ch.key[:n], ch.key[n:]
}

func (ch change) deleted() bool { return len(ch.value) == 0 }

func put(key string, value any, opts ...clientv3.OpOption) clientv3.Op {
	return clientv3.OpPut(key, WithChecksum(key, codec.MustMarshal(value)), opts...)
}

// stillAt holds if key was last written at revision; at zero, if it is absent.
func stillAt(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}
