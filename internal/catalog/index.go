package catalog

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/ferrowood/holdfast/internal/codec"
	"github.com/ferrowood/holdfast/internal/group"
	"github.com/ferrowood/holdfast/internal/slot"
)

// A key on disk is one of these letters and then what the comment lists.
const (
	diskFile   = "c" // content ID, group ID, offset: a row
	diskHash   = "h" // group ID: the hash of its list
	diskList   = "l" // group ID: its list, encoded
	diskMirror = "m" // a key of etcd: a saved
)

// cachedLists is how many decoded lists are kept: 32 MiB, if all are full.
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
	held   map[group.ID]slot.Hash
	wanted map[group.ID]slot.Hash // lists of rolled-up groups that are not held
}

// row is what the index knows of one file.
type row struct {
	_     struct{} `cbor:",toarray"`
	Group group.ID
	Place group.Place
	// List is the start of the hash of the list that the row came from. After
	// etcd has gone back in time, a group may be sealed with a different one.
	List [8]byte
}

func (r row) isIn(list slot.Hash) bool { return r.List == [8]byte(list[:]) }

// saved is a change as it lies on disk.
type saved struct {
	_        struct{} `cbor:",toarray"`
	Revision int64
	Value    []byte
}

// openIndex also returns the saved copy of the mirror.
func openIndex(dir string, log *slog.Logger) (*index, []change, error) {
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
		held:   make(map[group.ID]slot.Hash),
		wanted: make(map[group.ID]slot.Hash),
	}
	changes, err := x.load()
	if x.check(err) != nil {
		return x, nil, nil
	}
	return x, changes, nil
}

func (x *index) close() error { return x.disk.close() }

func (x *index) load() (changes []change, err error) {
	err = x.disk.scan(diskHash, func(id string, hash []byte) error {
		if len(id) != len(group.ID{}) || len(hash) != len(slot.Hash{}) {
			return errBadKey
		}
		x.held[group.ID([]byte(id))] = slot.Hash(hash)
		return nil
	})
	return changes, errors.Join(err, x.disk.scan(diskMirror, func(key string, value []byte) error {
		var s saved
		err := codec.Unmarshal(value, &s)
		changes = append(changes, change{key, s.Value, s.Revision})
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
	maps.Copy(x.wanted, x.held)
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
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.held[id] == hash
}

func (x *index) complete() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return len(x.wanted) == 0
}

func (x *index) lacking() []group.ID {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Collect(maps.Keys(x.wanted))
}

func (x *index) addList(id group.ID, list group.List) error {
	hash := list.Contents().List
	writes := []write{{diskList + string(id[:]), list.Encode()}, {diskHash + string(id[:]), hash[:]}}
	for _, p := range list {
		key := diskFile + string(p.Entry.CID[:]) + entriesKey(id, p.Offset)[len(kindEntries):]
		writes = append(writes, write{key, codec.MustMarshal(row{Group: id, Place: p, List: [8]byte(hash[:])})})
	}

	x.mu.Lock() // Across the write, so that no wipe falls between it and the claim.
	err := x.disk.apply(writes)
	if err == nil {
		x.held[id] = hash
		delete(x.wanted, id)
	}
	x.mu.Unlock()
	return x.check(err)
}

func (x *index) list(id group.ID, hash slot.Hash) (list group.List, ok bool) {
	if !x.holds(id, hash) {
		return nil, false
	}
	if list, ok := x.cache.Get(hash); ok {
		return list, true
	}
	err := x.disk.scan(diskList+string(id[:]), func(_ string, value []byte) (err error) {
		list, err = group.DecodeList(value)
		return err
	})
	if err == nil && list.Contents().List != hash && x.holds(id, hash) {
		err = fmt.Errorf("the packing list of group %v is not the one that was saved", id)
	}
	if x.check(err) != nil || !x.holds(id, hash) {
		return nil, false
	}
	x.cache.Add(hash, list)
	return list, true
}

func (x *index) find(cid slot.ContentID) (rows []row) {
	_ = x.check(x.disk.scan(diskFile+string(cid[:]), func(_ string, value []byte) error {
		var r row
		err := codec.Unmarshal(value, &r)
		rows = append(rows, r)
		return err
	}))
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

// replace starts the copy of the mirror afresh.
func (x *index) replace(changes []change) {
	if x.check(x.disk.clear(diskMirror)) == nil {
		x.save(changes)
	}
}
