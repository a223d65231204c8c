package front

import (
	"crypto/md5"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"slices"

	"github.com/ferrowood/holdfast/client"
)

// An upload is stored as the one file that it is, so that it has that file's content ID and is not charged for again. Its parts
// are *held* in spools until the Complete. Once one finds no room, it and all later ones are stored as parts, and at the Complete
// so are those that were held. Held parts are searched for secrets like any other. See journal/s3-uploads-as-one-file.md.

const (
	// DefaultHold has room for the ten uploads that aws-cli may have under way.
	DefaultHold = 10 * maxWhole
	// maxWhole bytes of one upload may be held: a GiB, and some parts that are sent again.
	maxWhole = 1<<30 + 64<<20
	// spareTemp bytes of TMPDIR are left for the bodies that are being stored.
	spareTemp = 1 << 30
)

// storeParts stores the parts that complete an upload, which have been searched. The caller holds the upload's lock.
func (f *front) storeParts(parts []*part, term client.Term) (client.Content, error) {
	if !slices.ContainsFunc(parts, func(p *part) bool { return !p.isHeld || p.isStored.Load() }) {
		whole, err := f.storeWhole(parts, term)
		if err == nil || client.CodeOf(err) != client.Failed || errors.Is(err, client.ErrTooSlow) {
			return whole, f.s3Error(err)
		}
		f.log.Warn("an upload could not be stored as one file, so its parts are tried", "err", err) // They need no more of TMPDIR.
	}
	if err := f.storeSpooled(parts, term); err != nil {
		return client.Content{}, err
	}
	contents := make([]client.Content, len(parts))
	for i, p := range parts {
		contents[i] = p.content
	}
	return client.Join(contents...), nil
}

// storeWhole leaves the parts in their spools, for a Complete that is tried again.
func (f *front) storeWhole(parts []*part, term client.Term) (client.Content, error) {
	var size int64
	readers, sums := make([]io.Reader, len(parts)), make([][md5.Size]byte, len(parts))
	for i, p := range parts {
		if _, err := hex.Decode(sums[i][:], []byte(p.etag)); err != nil {
			return client.Content{}, err
		}
		readers[i] = &checkedSpool{io.NewSectionReader(p.spool, 0, p.size), md5.New(), sums[i]}
		size += p.size
	}
	whole, err := f.client.Upload(f.life, io.MultiReader(readers...),
		client.WithExpectedSize(size), client.WithTerm(term), client.WithoutPacking(), client.WithoutSearch(), client.WithReadBack())
	return whole.SentInParts(sums...), err
}

// checkedSpool fails in place of ending, unless it has the bytes that were acknowledged.
type checkedSpool struct {
	r    io.Reader
	sum  hash.Hash
	want [md5.Size]byte
}

func (c *checkedSpool) Read(p []byte) (int, error) {
	n, err := c.r.Read(p)
	if c.sum.Write(p[:n]); err == io.EOF && [md5.Size]byte(c.sum.Sum(nil)) != c.want {
		err = errSpoolDamaged
	}
	return n, err
}
