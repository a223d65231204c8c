package scale

import (
	"cmp"
	"encoding/binary"
	"io"
	"io/fs"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

const (
	pageSize = 4096
	// diskRoom is what every memDisk says that it has free: the target's share of one host.
	diskRoom = 150e9
)

// memDisk is a [disk.FS] in memory that leaves out the zeros of each page. A shelf of small files is mostly
// zeros, and takes a third or less of what a real disk gives it, so 24 million shelves fit a few machines.
type memDisk struct {
	// beforeWrite may be nil. It runs outside the lock.
	beforeWrite func(name string, offset int64)

	mu    sync.Mutex
	files map[string]*memFile
}

type memFile struct {
	size    int64
	padding int64     // counts as allocated, so that a small file can stand for a large one
	pages   []memPage // by rising index
}

type memPage struct {
	index int64
	runs  []byte // see [appendRuns]
}

func newMemDisk() *memDisk { return &memDisk{files: map[string]*memFile{}} }

func (d *memDisk) Open(name string) (disk.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return &openFile{d, name, d.files[name]}, nil
}

func (d *memDisk) Create(name string) (disk.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[name] = &memFile{}
	return &openFile{d, name, d.files[name]}, nil
}

func (d *memDisk) List() (map[string]int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	sizes := make(map[string]int64, len(d.files))
	for name, f := range d.files {
		sizes[name] = f.allocated()
	}
	return sizes, nil
}

func (d *memDisk) Rename(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	f := d.files[from]
	if f == nil {
		return fs.ErrNotExist
	}
	delete(d.files, from)
	d.files[to] = f
	return nil
}

func (d *memDisk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.files[name] == nil {
		return fs.ErrNotExist
	}
	delete(d.files, name)
	return nil
}

func (d *memDisk) Sync() error          { return nil }
func (d *memDisk) Free() (int64, error) { return diskRoom, nil }
func (d *memDisk) Uncache(string)       {}

func (f *memFile) allocated() int64 { return f.padding + int64(len(f.pages))*pageSize }

func (f *memFile) find(index int64) (at int, found bool) {
	return slices.BinarySearchFunc(f.pages, index, func(p memPage, index int64) int { return cmp.Compare(p.index, index) })
}

var pageBuffers = sync.Pool{New: func() any { return new([2 * pageSize]byte) }}

// appendRuns encodes a page as its runs of words that are not zero, each after its offset and length. A general
// compressor took a fifth of the hosts' time in a storm, to write out the zeros.
func appendRuns(runs, page []byte) []byte {
	const word = 8
	for at := 0; at < pageSize; at += word {
		from := at
		for at < pageSize && binary.LittleEndian.Uint64(page[at:]) != 0 {
			at += word
		}
		if at > from {
			runs = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(runs, uint16(from)), uint16(at-from))
			runs = append(runs, page[from:at]...)
		}
	}
	return runs
}

// load fills page, with zeros if it is a hole.
func (f *memFile) load(index int64, page []byte) {
	clear(page)
	if at, found := f.find(index); found {
		for runs := f.pages[at].runs; len(runs) > 0; {
			from, length := binary.LittleEndian.Uint16(runs), binary.LittleEndian.Uint16(runs[2:])
			runs = runs[4+copy(page[from:from+length], runs[4:]):]
		}
	}
}

func (f *memFile) edit(index int64, change func(page []byte)) {
	page, scratch := pageBuffers.Get().(*[2 * pageSize]byte), pageBuffers.Get().(*[2 * pageSize]byte)
	defer pageBuffers.Put(page)
	defer pageBuffers.Put(scratch)
	f.load(index, page[:pageSize])
	change(page[:pageSize])
	at, found := f.find(index)
	if !found {
		f.pages = slices.Insert(f.pages, at, memPage{index: index})
	}
	f.pages[at].runs = slices.Clone(appendRuns(scratch[:0], page[:pageSize]))
}

// zero makes a range read as zeros, and frees the pages that lie wholly in it.
func (f *memFile) zero(from, to int64) {
	f.pages = slices.DeleteFunc(f.pages, func(p memPage) bool { return from <= p.index*pageSize && (p.index+1)*pageSize <= to })
	for _, index := range []int64{from / pageSize, to / pageSize} {
		start, end := max(from-index*pageSize, 0), min(to-index*pageSize, pageSize)
		if _, found := f.find(index); found && start < end {
			f.edit(index, func(page []byte) { clear(page[start:end]) })
		}
	}
}

// openFile is a [disk.File]. Its disk's lock guards it.
type openFile struct {
	disk *memDisk
	name string
	*memFile
}

func (f *openFile) ReadAt(p []byte, offset int64) (n int, _ error) {
	page := pageBuffers.Get().(*[2 * pageSize]byte)
	defer pageBuffers.Put(page)
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	for at := offset; n < len(p); at = offset + int64(n) {
		if at >= f.size {
			return n, io.EOF
		}
		f.load(at/pageSize, page[:pageSize])
		n += copy(p[n:], page[at%pageSize:min(pageSize, f.size-at/pageSize*pageSize)])
	}
	return n, nil
}

func (f *openFile) WriteAt(p []byte, offset int64) (n int, _ error) {
	if f.disk.beforeWrite != nil {
		f.disk.beforeWrite(f.name, offset)
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	for at := offset; n < len(p); at = offset + int64(n) {
		f.edit(at/pageSize, func(page []byte) { n += copy(page[at%pageSize:], p[n:]) })
		f.size = max(f.size, offset+int64(n))
	}
	return n, nil
}

func (f *openFile) Truncate(size int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.zero(size, max(size, f.size)+pageSize)
	f.size = size
	return nil
}

func (f *openFile) Punch(offset, n int64) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.zero(offset, offset+n)
	return nil
}

func (f *openFile) NextData(offset int64) (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	at, _ := f.find(offset / pageSize)
	if at == len(f.pages) || offset >= f.size {
		return 0, io.EOF
	}
	return max(offset, f.pages[at].index*pageSize), nil
}

func (f *openFile) Size() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return f.size, nil
}

func (f *openFile) Allocated() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return f.allocated(), nil
}

func (f *openFile) Linked() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.disk.files[f.name] != f.memFile {
		return fs.ErrNotExist
	}
	return nil
}

func (f *openFile) Sync() error            { return nil }
func (f *openFile) Prefetch(_, _ int64)    {}
func (f *openFile) Extend(int64)           {}
func (f *openFile) Scatter()               {}
func (f *openFile) StartSync(int64, int64) {}
func (f *openFile) Close() error           { return nil }
