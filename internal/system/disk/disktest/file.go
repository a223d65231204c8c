package disktest

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
)

// A page is never changed, only replaced, so contents can share pages. Nil is a hole.
type page [pageSize]byte

func (p *page) clone() *page {
	c := new(page)
	if p != nil {
		*c = *p
	}
	return c
}

type content struct {
	size  int64
	pages map[int64]*page
}

func (c content) clone() content {
	pages := map[int64]*page{}
	maps.Copy(pages, c.pages)
	return content{c.size, pages}
}

type inode struct {
	now, synced content
	version     uint64
}

func (n *inode) allocated() int64 { return int64(len(n.now.pages)) * pageSize }

func (n *inode) crash(rng *rand.Rand) *inode {
	after := n.synced.clone()
	if rng != nil {
		if rng.IntN(2) == 0 {
			after.size = n.now.size
		}
		both := n.synced.clone().pages
		maps.Copy(both, n.now.pages)
		for _, i := range slices.Sorted(maps.Keys(both)) {
			if after.pages[i] = tear(rng, n.synced.pages[i], n.now.pages[i]); after.pages[i] == nil || i*pageSize >= after.size {
				delete(after.pages, i)
			}
		}
	}
	return &inode{now: after, synced: after.clone(), version: lastVersion.Add(1)}
}

// tear returns what a page holds when the power fails on its way from old to next.
func tear(rng *rand.Rand, old, next *page) *page {
	if old == next {
		return old
	}
	switch cut := rng.IntN(pageSize); rng.IntN(4) {
	case 0:
		return old
	case 1:
		return next
	case 2:
		torn := old.clone()
		copy(torn[:cut], next.clone()[:])
		return torn
	default:
		return (*page)(bytes.Repeat([]byte{byte(cut), byte(cut >> 8), 0xde, 0xad}, pageSize/4))
	}
}

type file struct {
	fs   *FS
	name string
	*inode
}

func (f *file) ReadAt(p []byte, off int64) (n int, err error) {
	err = f.fs.do(Read, func() error {
		if f.fs.bad != nil && f.fs.bad(off) {
			return syscall.EIO
		}
		for n < len(p) && off < f.now.size {
			part := p[n:][:min(int64(len(p)-n), pageSize-off%pageSize, f.now.size-off)]
			if pg := f.now.pages[off/pageSize]; pg != nil {
				copy(part, pg[off%pageSize:])
			} else {
				clear(part)
			}
			n, off = n+len(part), off+int64(len(part))
		}
		if n < len(p) {
			return io.EOF
		}
		return nil
	})
	return n, err
}

func (f *file) write(change func() error) error {
	return f.fs.do(Write, func() error {
		f.version = lastVersion.Add(1)
		return change()
	})
}

func (f *file) WriteAt(p []byte, off int64) (n int, err error) {
	err = f.write(func() error {
		room := f.fs.capacity - f.fs.used()
		for n < len(p) {
			old := f.now.pages[off/pageSize]
			if old == nil {
				if room -= pageSize; room < 0 {
					return syscall.ENOSPC
				}
			}
			pg := old.clone()
			copied := copy(pg[off%pageSize:], p[n:])
			f.now.pages[off/pageSize] = pg
			n, off = n+copied, off+int64(copied)
			f.now.size = max(f.now.size, off)
		}
		return nil
	})
	return n, err
}

func (f *file) Sync() error {
	return f.fs.do(Sync, func() error {
		f.synced = f.now.clone()
		return nil
	})
}

func (f *file) Truncate(size int64) error {
	return f.write(func() error {
		f.zero(size, f.now.size+pageSize)
		f.now.size = size
		return nil
	})
}

func (f *file) Punch(off, n int64) error {
	return f.write(func() error {
		f.zero(off, off+n)
		return nil
	})
}

func (f *file) zero(from, to int64) {
	for i, pg := range f.now.pages {
		start, end := max(from-i*pageSize, 0), min(to-i*pageSize, pageSize)
		if end-start == pageSize {
			delete(f.now.pages, i)
		} else if start < end {
			f.now.pages[i] = pg.clone()
			clear(f.now.pages[i][start:end])
		}
	}
}

func (f *file) NextData(off int64) (next int64, err error) {
	err = f.fs.do(Read, func() error {
		next = f.now.size
		for i := range f.now.pages {
			if i >= off/pageSize {
				next = min(next, max(off, i*pageSize))
			}
		}
		if next >= f.now.size {
			return io.EOF
		}
		return nil
	})
	return next, err
}

func (f *file) StartSync(_, _ int64) {}

func (f *file) Extend(int64) {}

func (f *file) Scatter() {}

func (f *file) Prefetch(_, _ int64) {}

func (f *file) Size() (int64, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return f.now.size, nil
}

func (f *file) Allocated() (int64, error) {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	return f.allocated(), nil
}

func (f *file) Linked() error {
	f.fs.mu.Lock()
	defer f.fs.mu.Unlock()
	if f.fs.names[f.name] != f.inode {
		return fs.ErrNotExist
	}
	return nil
}

func (f *file) Close() error { return nil }
