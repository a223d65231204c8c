package index

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/merkle"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

// pointer says where to look for a file. Only the row says what is there.
type pointer struct {
	key uint64 // the start of the content ID
	row uint32
}

func keyOf(cid slot.ContentID) uint64 { return binary.BigEndian.Uint64(cid[:]) }

// A run is read a block at a time, and memory holds the first key of each: 5 MiB
// for 60 million files. The last block is filled up with zeros.
const (
	leadSize         = 8 + 4
	blockSize        = 1 << 10
	pointersPerBlock = (blockSize - sumSize) / leadSize
	// blocksPerIO is how many blocks go to or from the disk at once, when all do.
	blocksPerIO = 256
)

// span is the rows that a run has the pointers to, one each. It is in the run's name,
// so a run from some other history is never taken for one of ours.
type span struct {
	from uint32
	to   position
}

const runName = "%d-%d-%x.run"

func (s span) name() string { return fmt.Sprintf(runName, s.from, s.to.rows, s.to.sum) }

func spanOf(name string) (s span, ok bool) {
	_, err := fmt.Sscanf(name, runName, &s.from, &s.to.rows, &s.to.sum)
	return s, err == nil && s.from < s.to.rows && s.name() == name
}

func (s span) pointers() int { return int(s.to.rows - s.from) }
func (s span) blocks() int   { return (s.pointers() + pointersPerBlock - 1) / pointersPerBlock }

func (s span) seed(block int) uint32 { return s.to.sum + s.from + uint32(block) }

// run is a file of pointers, by rising key.
type run struct {
	span
	file   disk.File
	firsts []uint64
}

// writeRun takes all of a span's pointers, in order. It does not sync.
func writeRun(fsys disk.FS, s span, pointers iter.Seq[pointer]) (*run, error) {
	file, err := fsys.Create(s.name())
	if err != nil {
		return nil, err
	}
	r := &run{span: s, file: file, firsts: make([]uint64, 0, s.blocks())}
	out, block, written := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), blocksPerIO*blockSize), make([]byte, 0, blockSize), 0
	for l := range pointers {
		if len(block) == 0 {
			r.firsts = append(r.firsts, l.key)
		}
		block = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(block, l.key), l.row)
		if written++; written%pointersPerBlock == 0 || written == s.pointers() {
			clear(block[len(block):blockSize])
			_, _ = out.Write(appendSum(block[:blockSize-sumSize], blockSize, s.seed(len(r.firsts)-1))) // Flush tells.
			block = block[:0]
		}
	}
	if err = out.Flush(); err == nil && written != s.pointers() {
		err = fmt.Errorf("%d pointers for %d rows", written, s.pointers())
	}
	if err != nil {
		return nil, errors.Join(err, r.remove(fsys))
	}
	return r, nil
}

// openRun reads all of it, so a run that was cut short or torn is found out now.
func openRun(fsys disk.FS, s span) (*run, error) {
	file, err := fsys.Open(s.name())
	if err != nil {
		return nil, err
	}
	r := &run{span: s, file: file}
	c := r.cursor(context.Background())
	for ; c.more(); c.pointers = nil {
		for block := range slices.Chunk(c.pointers, pointersPerBlock) {
			r.firsts = append(r.firsts, block[0].key)
		}
	}
	if c.err != nil {
		return nil, errors.Join(c.err, file.Close())
	}
	return r, nil
}

func (r *run) remove(fsys disk.FS) error { return errors.Join(r.file.Close(), fsys.Remove(r.name())) }

// read appends the pointers of as many blocks as fill buf.
func (r *run) read(pointers []pointer, buf []byte, number int) ([]pointer, error) {
	if err := merkle.ReadAt(r.file, buf, int64(number)*blockSize); err != nil {
		return nil, err
	}
	for block := range slices.Chunk(buf, blockSize) {
		if !intact(block, r.seed(number)) {
			return nil, errDamaged
		}
		for i := range min(pointersPerBlock, r.pointers()-number*pointersPerBlock) {
			b := block[i*leadSize:][:leadSize]
			pointers = append(pointers, pointer{binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint32(b[8:])})
		}
		number++
	}
	return pointers, nil
}

var blockBuffers = sync.Pool{New: func() any { return new([blockSize]byte) }}

// find appends the rows that a key points to. That is nearly always one read.
func (r *run) find(rows []uint32, key uint64) ([]uint32, error) {
	buf := blockBuffers.Get().(*[blockSize]byte)
	defer blockBuffers.Put(buf)
	after, _ := slices.BinarySearch(r.firsts, key)
	for number := max(0, after-1); number < len(r.firsts) && r.firsts[number] <= key; number++ {
		pointers, err := r.read(make([]pointer, 0, pointersPerBlock), buf[:], number)
		if err != nil {
			return nil, err
		}
		for _, l := range pointers {
			if l.key == key {
				rows = append(rows, l.row)
			}
		}
	}
	return rows, nil
}

// cursor goes through a whole run.
type cursor struct {
	ctx      context.Context
	run      *run
	pointers []pointer // read, and not yet taken
	err      error

	next   int // block
	buf    []byte
	buffer []pointer
}

func (r *run) cursor(ctx context.Context) *cursor {
	blocks := min(blocksPerIO, r.blocks())
	return &cursor{ctx: ctx, run: r, buf: make([]byte, blocks*blockSize), buffer: make([]pointer, 0, blocks*pointersPerBlock)}
}

// more reports whether there is a pointer to take.
func (c *cursor) more() bool {
	if left := c.run.blocks() - c.next; len(c.pointers) == 0 && left > 0 && c.err == nil && c.ctx.Err() == nil {
		c.pointers, c.err = c.run.read(c.buffer, c.buf[:min(left, blocksPerIO)*blockSize], c.next)
		c.next += blocksPerIO
	}
	return len(c.pointers) > 0
}

// interleave yields the pointers of two runs in order.
func interleave(a, b *cursor) iter.Seq[pointer] {
	return func(yield func(pointer) bool) {
		for {
			from := a
			if inA, inB := a.more(), b.more(); !inA && !inB {
				return
			} else if !inA || inB && b.pointers[0].key < a.pointers[0].key {
				from = b
			}
			if !yield(from.pointers[0]) {
				return
			}
			from.pointers = from.pointers[1:]
		}
	}
}
