package operator

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// fetchesOfEach is how often each file in parts is read during a run.
const fetchesOfEach = 6

// useFilesInParts stores some files of two or three parts, and reads each now and then until the run is over.
func (o *Operators) useFilesInParts(ctx context.Context, length time.Duration, endpoints []Endpoint) {
	var files sync.WaitGroup
	defer files.Wait()
	for i := range o.config.InParts {
		rng := load.NewRand(o.config.Seed, partsStream+uint64(i))
		turn := length / 2 / time.Duration(o.config.InParts)
		files.Go(func() {
			wait := time.Duration(i)*turn + time.Duration(rng.Int64N(int64(turn)))
			if load.Sleep(ctx, wait) == nil {
				o.useFileInParts(ctx, rng, time.Now().Add(length-wait), endpoints)
			}
		})
	}
}

func (o *Operators) useFileInParts(ctx context.Context, rng *rand.Rand, end time.Time, endpoints []Endpoint) {
	part := o.partSize
	file := load.NewFile(rng.Uint64(), part+1+rng.Int64N(part+part/2))
	// A store that failed is run again, and so goes on from the parts that it left. One that passed is a duplicate.
	acked := false
	for try := 0; try < 2 || !acked && try < 4 && time.Now().Before(end); try++ {
		acked = o.Store(ctx, []Endpoint{o.veteran, o.novices}[rng.IntN(2)], record.InParts, file) || acked
	}
	for left := fetchesOfEach; left > 0 && acked; left-- {
		from, to := int64(0), file.Size
		if left%3 != 0 { // It spans the end of the first part.
			from, to = part-1-rng.Int64N(part/8), min(part+1+rng.Int64N(part/8), file.Size)
		}
		o.fetch(ctx, endpoints[rng.IntN(len(endpoints))], file, from, to)
		if left > 1 && load.Sleep(ctx, time.Until(end)/time.Duration(left)) != nil {
			return
		}
	}
}

// storeInParts makes one request, and records it as a store of each part and one of their list.
// A part may be acknowledged though the file is not. The endpoint must be a client, as a gateway does not tell of parts.
func (o *Operators) storeInParts(ctx context.Context, endpoint Endpoint, manner record.Manner, file load.File) (ok bool) {
	term := termOf(endpoint)
	list := record.Store{Manner: manner, PartSize: o.partSize}
	var parts []record.Store
	var ids []byte
	for start := int64(0); start < file.Size; start += o.partSize {
		head := o.encode(slot.PartAt(start), term, io.NewSectionReader(file.Reader(), start, min(o.partSize, file.Size-start)))
		cid := record.CID(head.CID.String(), term.Duration())
		parts = append(parts, record.Store{Manner: record.Part, Term: term.Duration(), CID: cid, Root: record.Name(head.Root[:]), Size: head.Size})
		list.Parts, ids = append(list.Parts, cid), append(ids, head.CID[:]...)
	}
	root := o.encode(slot.ListOfParts(o.partSize), term, io.NewSectionReader(bytes.NewReader(ids), 0, int64(len(ids)))).Root
	list.Root = record.Name(root[:])

	began := record.Now()
	ok = store(ctx, o.config.Record, endpoint, file, list, client.WithPartCopies(func(offset int64, acked client.Copy) {
		part := &parts[offset/o.partSize]
		part.Span, part.Acked, part.Copy = record.Since(began), part.CID, CopyOf(acked)
	}))
	for i := range parts {
		if part := &parts[i]; part.Acked == "" {
			part.Span, part.Outcome = record.Since(began), record.Outcome{Code: record.Stopped}
		} else if cid, err := slot.ParseContentID(part.CID); err == nil {
			o.Follow(cid)
		}
	}
	o.config.Record.Write(record.Record{Stores: parts})
	return ok
}

// encode returns the head that some bytes have under the network's code, as an entry of some kind.
func (o *Operators) encode(entry slot.Entry, term settings.Term, r *io.SectionReader) slot.Head {
	entry.Code, entry.Size, entry.Term = o.settings.Code, r.Size(), term
	head, err := slot.EncodeAs(entry, r, nil)
	if err != nil {
		panic(fmt.Sprintf("encode %v: %v", entry, err)) // It reads no disk, and the code is a keeper's.
	}
	return head
}
