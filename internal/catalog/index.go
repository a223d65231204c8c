package catalog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ferrowood/holdfast/internal/codec"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/merkle"
	"github.com/ferrowood/holdfast/internal/slot"
)

// A key on disk is one of these letters and then what the comment lists. Lists
// are numbered as they come, so that those gigabytes lie in key order from the
// start, and no compaction need write them again.
const (
	diskFile   = "f" // the start of a content ID: any number of leads
	diskHash   = "i" // a list's number: its group's ID, and its hash
	diskMirror = "m" // a key of etcd: a saved
	diskList   = "p" // a list's number: its group's ID, and the list, encoded
)

// A lead says where to look for a file: a list's number, and a position in it.
// Only that list says what is there, so a lead may be another file's. That lets
// a file cost 25 bytes, where its whole place would take 180.
const (
	leadSize   = 4 + 2
	leadPrefix = 8 // bytes of the content ID
	idSize     = len(group.ID{})
)

func numberKey(kind string, number uint32) string {
	return string(binary.BigEndian.AppendUint32([]byte(kind), number))
}

func leadKey(cid slot.ContentID) string { return diskFile + string(cid[:leadPrefix]) }

// cachedLists is how many decoded lists are kept: 32 MiB, if all are full. They
// serve a group's n shelves when those are sealed or moved together. Challenges
// come too far apart for any cache, and read the disk.
const cachedLists = 64

// index holds packing lists, finds files in them, and keeps a copy of the
// mirror. All of it can be had again, so its answer to any damage is to start
// empty. A list goes to disk in one batch with the keys that speak of it, so no
// crash leaves the index claiming a list that it lacks.
type index struct {
	disk  *disk
	log   *slog.Logger
	cache *lru.Cache[slot.Hash, group.List]
	wiped chan struct{} // has a token if the copy of the mirror must be made again

	mu     sync.Mutex
	held   map[group.ID]heldList
	next   uint32                 // list number
	wanted map[group.ID]slot.Hash // lists of rolled-up groups that are not held
}

// heldList is the last list that was added for a group.
type heldList struct {
	hash   slot.Hash
	number uint32
}

// saved is a change as it lies on disk.
type saved struct {
	_        struct{} `cbor:",toarray"`
	Revision int64
	Value    []byte
}

// openIndex also returns the saved copy of the mirror.
func openIndex(dir string, log *slog.Logger) (*index, *state, error) {
	disk, err := openDisk(dir, log)
	if err != nil {
		return nil, nil, err
	}
	cache, _ := lru.New[slot.Hash, group.List](cachedLists) // Fails only for a size of zero.
	x := &index{
		disk:   disk,
		log:    log,
		cache:  cache,
		wiped:  make(chan struct{}, 1),
		held:   make(map[group.ID]heldList),
		wanted: make(map[group.ID]slot.Hash),
	}
	s := newState()
	if x.check(x.load(s)) != nil {
		s = newState()
	}
	return x, s, nil
}

func (x *index) close() error { return x.disk.close() }

func (x *index) load(mirror *state) error {
	err := x.disk.scan(diskHash, func(key string, value []byte) error {
		if len(key) != 4 || len(value) != idSize+len(slot.Hash{}) {
			return errBadKey
		}
		number := binary.BigEndian.Uint32([]byte(key))
		x.held[group.ID(value)], x.next = heldList{slot.Hash(value[idSize:]), number}, number+1
		return nil
	})
	return errors.Join(err, x.disk.scan(diskMirror, func(key string, value []byte) error {
		var s saved
		err := codec.Unmarshal(value, &s)
		mirror.take(change{key, s.Value, s.Revision}, &news{}, x.log)
		return err
	}))
}

// check returns err, having emptied the index if there was one.
func (x *index) check(err error) error {
	if err == nil || errors.Is(err, errClosed) {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.log.Error("the index is damaged; it will be rebuilt from etcd and the shelves", "err", err)
	if err := x.disk.wipe(); err != nil {
		x.log.Error("the index cannot be made again; see to the keeper's disk and restart it", "err", err)
	}
	for id, list := range x.held {
		x.wanted[id] = list.hash
	}
	clear(x.held)
	signal(x.wiped)
	return err
}

// want notes that a list is missing.
func (x *index) want(id group.ID, hash slot.Hash) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.wanted[id] = hash
}

// wantOnly forgets about the missing lists for which keep returns false.
func (x *index) wantOnly(keep func(group.ID, slot.Hash) bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	maps.DeleteFunc(x.wanted, func(id group.ID, hash slot.Hash) bool { return !keep(id, hash) })
}

func (x *index) holds(id group.ID, hash slot.Hash) bool {
	_, ok := x.numberOf(id, hash)
	return ok
}

func (x *index) numberOf(id group.ID, hash slot.Hash) (uint32, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	list, ok := x.held[id]
	return list.number, ok && list.hash == hash
}

func (x *index) complete() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return len(x.wanted) == 0
}

func (x *index) lacks(id group.ID) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	_, wanted := x.wanted[id]
	return wanted
}

func (x *index) lacking() []group.ID {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Collect(maps.Keys(x.wanted))
}

func (x *index) addList(id group.ID, list group.List) error {
	encoded := list.Encode()
	hash := slot.Hash(merkle.Sum(encoded))

	x.mu.Lock()                  // Across the write, so that no wipe falls between it and the claim.
	if x.held[id].hash == hash { // A second copy would disown the rows that a look-up has in hand.
		delete(x.wanted, id)
		x.mu.Unlock()
		return nil
	}
	err := x.disk.apply(listWrites(x.next, id, list, encoded, hash))
	if err == nil {
		x.held[id] = heldList{hash, x.next}
		x.next++
		delete(x.wanted, id)
	}
	x.mu.Unlock()
	return x.check(err)
}

func listWrites(number uint32, id group.ID, list group.List, encoded []byte, hash slot.Hash) []write {
	writes := append(make([]write, 0, 2+len(list)),
		write{key: numberKey(diskList, number), value: slices.Concat(id[:], encoded)},
		write{key: numberKey(diskHash, number), value: slices.Concat(id[:], hash[:])})
	for i, p := range list {
		lead := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(nil, number), uint16(i))
		writes = append(writes, write{key: leadKey(p.Entry.CID), value: lead, add: true})
	}
	return writes
}

// read visits a list that is on the disk. It is good only during the visit.
func (x *index) read(number uint32, visit func(id group.ID, encoded []byte) error) error {
	return x.disk.get(numberKey(diskList, number), func(value []byte) error {
		if len(value) < idSize {
			return errBadKey
		}
		return visit(group.ID(value), value[idSize:])
	})
}

func (x *index) list(id group.ID, hash slot.Hash) (list group.List, ok bool) {
	number, held := x.numberOf(id, hash)
	if !held {
		return nil, false
	}
	if list, ok := x.cache.Get(hash); ok {
		return list, true
	}
	err := x.read(number, func(_ group.ID, encoded []byte) (err error) {
		if ok = merkle.Sum(encoded) == hash; ok {
			list, err = group.DecodeList(encoded)
		}
		return err
	})
	if now, held := x.numberOf(id, hash); err == nil && !ok && held && now == number {
		err = fmt.Errorf("the packing list of group %v is not the one that was saved", id)
	}
	if x.check(err) != nil || !ok {
		return nil, false
	}
	x.cache.Add(hash, list)
	return list, true
}

// row is a file's place in some list that the index has had.
type row struct {
	Found
	number uint32
}

// isIn reports whether a row is from the list that has a hash.
func (x *index) isIn(r row, hash slot.Hash) bool {
	number, held := x.numberOf(r.Group, hash)
	return held && number == r.number
}

func (x *index) find(cid slot.ContentID) (rows []row) {
	var leads []byte
	err := x.disk.get(leadKey(cid), func(value []byte) error {
		if leads = slices.Clone(value); len(leads)%leadSize != 0 {
			return errBadKey
		}
		return nil
	})
	for ; err == nil && len(leads) > 0; leads = leads[leadSize:] {
		number, position := binary.BigEndian.Uint32(leads), int(binary.BigEndian.Uint16(leads[4:]))
		err = x.read(number, func(id group.ID, encoded []byte) error {
			place, ok, err := group.DecodePlace(encoded, position)
			if ok && place.Entry.CID == cid {
				rows = append(rows, row{Found{id, place}, number})
			}
			return err
		})
	}
	_ = x.check(err)
	return rows
}

// save brings the copy of the mirror up to date. Who is alive is not saved:
// that is no use after a restart.
func (x *index) save(changes []change) {
	const perBatch = 4096
	for chunk := range slices.Chunk(changes, perBatch) {
		var writes []write
		for _, ch := range chunk {
			if kind, _ := ch.split(); kind == kindKeeper {
				continue
			}
			w := write{key: diskMirror + ch.key}
			if !ch.deleted() {
				w.value = codec.MustMarshal(saved{Revision: ch.revision, Value: ch.value})
			}
			writes = append(writes, w)
		}
		if x.check(x.disk.apply(writes)) != nil {
			return
		}
	}
}

// replace starts the copy of the mirror afresh, but for its groups. Those are
// too many to write again, so they stay unless changes say otherwise.
func (x *index) replace(changes []change) {
	from, to := diskMirror+kindGroup, clientv3.GetPrefixRangeEnd(diskMirror+kindGroup)
	if x.check(errors.Join(x.disk.clear(diskMirror, from), x.disk.clear(to, clientv3.GetPrefixRangeEnd(diskMirror)))) == nil {
		x.save(changes)
	}
}
