package operator

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"

	"lukechampine.com/blake3"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/host/shelf"
)

// store makes one request, and records it as s with the rest filled in.
func store(ctx context.Context, out *record.Writer, endpoint Endpoint, file load.File, s record.Store, options ...client.PutOption) (ok bool) {
	began := record.Now()
	s.Term = termOf(endpoint).Duration()
	ack, err := endpoint.Put(ctx, file, options...)
	s.Span, s.Outcome, s.CID, s.Size, s.Acked = record.Since(began), Outcome(ctx, err), record.CID(file.CID, s.Term), file.Size, record.CID(ack.CID, s.Term)
	if err == nil {
		s.Copy = CopyOf(ack.Copy)
	}
	out.Write(record.Record{Stores: []record.Store{s}})
	return err == nil
}

// CopyOf returns an acknowledged copy in the record's terms.
func CopyOf(r client.Copy) record.Copy {
	c := record.Copy{Group: record.Name(r.Group[:]), Offset: shelf.SlotsAt + r.Offset}
	for _, host := range r.Hosts {
		c.Hosts = append(c.Hosts, record.Name(host[:]))
	}
	return c
}

// fetch asks for the range that f names, and records f with the rest filled in.
func fetch(ctx context.Context, out *record.Writer, endpoint Endpoint, file load.File, f record.Fetch) (ok bool) {
	got, want := newDigest(), newDigest()
	began := record.Now()
	err := endpoint.Get(ctx, file, f.Offset, f.Offset+f.Length, got)
	f.Span, f.Outcome, f.Via, f.CID = record.Since(began), Outcome(ctx, err), endpoint.String(), record.CID(file.CID, termOf(endpoint).Duration())
	if err != nil && f.Restore && ctx.Err() == context.Canceled {
		f.Code = record.Stopped
	}
	io.Copy(want, io.NewSectionReader(file.Reader(), f.Offset, got.size)) // Neither end can fail.
	f.Received, f.Got, f.Want = got.size, got.String(), want.String()
	out.Write(record.Record{Fetches: []record.Fetch{f}})
	return err == nil
}

// Outcome returns how a request that ran under ctx ended.
func Outcome(ctx context.Context, err error) record.Outcome {
	code := string(client.CodeOf(err))
	switch {
	case err == nil:
		return record.Outcome{}
	case ctx.Err() != nil && (code == string(client.Failed) || code == record.Unavailable):
		code = record.Timeout
	}
	return record.Outcome{Code: code, Error: fmt.Sprintf("%.400v", err)}
}

// digest hashes and counts what is written to it.
type digest struct {
	hash *blake3.Hasher
	size int64
}

func newDigest() *digest { return &digest{hash: blake3.New(16, nil)} }

func (d *digest) Write(p []byte) (int, error) {
	d.size += int64(len(p))
	return d.hash.Write(p)
}

func (d *digest) String() string { return hex.EncodeToString(d.hash.Sum(nil)) }
