package quorum

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	bolt "go.etcd.io/bbolt"
)

// What must be known of bbolt's format, which is in the machine's byte order.
const (
	pageHead    = 16 // id (8 bytes), flags (2), count (2), further pages (4)
	elementSize = 16 // a branch's ends in a page's id; a leaf's is flags, position, key size, value size
	bucketHead  = 16 // the id of its root, or zero if a page follows inline; a sequence

	branchPage    = 1
	leafPage      = 2
	bucketElement = 1
)

// pages walks a database's pages. It panics on those that point outside themselves.
type pages struct {
	file     io.ReaderAt
	pageSize uint64
	count    uint64
	seen     map[uint64]bool
}

// checkPages makes sure that the pages form a tree. One flipped bit can make a
// loop, which bbolt would follow until memory ran out, at every start.
func checkPages(tx *bolt.Tx) error {
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	size := uint64(tx.DB().Info().PageSize)
	p := pages{file: file, pageSize: size, count: uint64(tx.Size()) / size, seen: map[uint64]bool{}}
	return p.visit(uint64(tx.Cursor().Bucket().Root()))
}

func (p pages) visit(id uint64) error {
	if id >= p.count || p.seen[id] {
		return fmt.Errorf("page %d is beyond the end, or is reached twice", id)
	}
	p.seen[id] = true
	var head [pageHead]byte
	if _, err := p.file.ReadAt(head[:], int64(id*p.pageSize)); err != nil {
		return err
	}
	length := 1 + uint64(binary.NativeEndian.Uint32(head[12:]))
	if id+length > p.count {
		return fmt.Errorf("page %d runs past the end", id)
	}
	page := make([]byte, length*p.pageSize)
	if _, err := p.file.ReadAt(page, int64(id*p.pageSize)); err != nil {
		return err
	}
	return p.descend(page, false)
}

func (p pages) descend(page []byte, inline bool) (err error) {
	order := binary.NativeEndian
	kind, count := order.Uint16(page[8:]), int(order.Uint16(page[10:]))
	if kind != leafPage && (kind != branchPage || inline || count == 0) {
		return errors.New("a page is neither a branch nor a leaf")
	}
	for i := 0; i < count && err == nil; i++ {
		element := page[pageHead+i*elementSize:]
		if kind == branchPage {
			err = p.visit(order.Uint64(element[8:]))
		} else if end := uint64(order.Uint32(element[4:])) + uint64(order.Uint32(element[8:])) + uint64(order.Uint32(element[12:])); end > uint64(len(element)) {
			err = errors.New("a key or value runs past its page")
		} else if order.Uint32(element)&bucketElement != 0 {
			err = p.enter(element[order.Uint32(element[4:])+order.Uint32(element[8:]):], inline)
		}
	}
	return err
}

func (p pages) enter(bucket []byte, withinInline bool) error {
	if withinInline {
		return errors.New("an inline bucket holds another")
	}
	if root := binary.NativeEndian.Uint64(bucket); root != 0 {
		return p.visit(root)
	}
	return p.descend(bucket[bucketHead:], true)
}
