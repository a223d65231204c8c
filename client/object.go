package client

import (
	"fmt"
	"maps"
	"time"

	"github.com/ferrowood/holdfast/internal/client/names"
	"github.com/ferrowood/holdfast/internal/format/listing"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// MaxKey is the most bytes in a key.
const MaxKey = listing.MaxKey

// Object is what a name has under one key.
type Object struct {
	// Key is any 1 to [MaxKey] bytes. It need not be a path: "a", "a/" and "a/b" are three keys.
	Key      string
	Content  Content
	IsPrefix bool // see [ListOptions]
	HasEnded bool // see [Snapshot.ListRunning]
	Attributes

	listedMD5      [16]byte // with which it was read from a name
	listedChecksum string   // likewise

	writtenS, earlierS int64 // see [listing.Row]
	seenS              int64 // when the client first saw it under its key, if it has
}

// Written returns when the key got the object, to the second, or Modified if that is later.
func (o Object) Written() time.Time {
	if o.writtenS == 0 || o.writtenS <= o.Modified.Unix() {
		return o.Modified
	}
	return time.Unix(o.writtenS, 0)
}

// SharesDate reports whether an earlier object of the key may have had a date, to the second, as its Modified or its
// [Object.Written]. If so, a copy that has the date may be stale.
// That goes for any date if the object's row does not say when it was written, as its writer may have kept no record of the key's past.
func (o Object) SharesDate(date time.Time) bool {
	if o.earlierS == 0 {
		return o.writtenS == 0
	}
	return date.Unix() <= o.earlierS
}

// noteWritten records that the object now gets its key, whose dates so far go up to earlierS.
func (o *Object) noteWritten(earlierS int64) {
	o.writtenS, o.earlierS, o.seenS = time.Now().Unix(), 0, 0
	if earlierS >= o.Modified.Unix() {
		o.earlierS = earlierS
	}
}

// latestDateS returns the latest date that the key has had.
func (o Object) latestDateS() int64 { return max(o.Written().Unix(), o.earlierS) }

// Attributes are kept with an object for its readers. Nothing checks them against its bytes. But new bytes do not
// inherit the MD5 or Checksum of those that the object was read with, or that they replace.
type Attributes struct {
	Modified time.Time // [Name.Apply] sets it to the present if it is zero
	// MD5 is that of the bytes, or for content joined from Parts, that of their MD5s. If it is zero,
	// [Name.Apply] takes both from the content.
	MD5   [16]byte
	Parts int
	// These three are UTF-8, and have at most 16 KiB together.
	ContentType string
	Meta        map[string]string
	Checksum    string // an algorithm, a colon and a value
}

// dropSumsOf clears those of a's sums that it shares with the attributes of other bytes.
func (a *Attributes) dropSumsOf(other Attributes) {
	if a.MD5 == other.MD5 {
		a.MD5 = [16]byte{}
	}
	if a.Checksum == other.Checksum {
		a.Checksum = ""
	}
}

// ETag returns the object's entity tag as S3 has it, without quotes.
func (a Attributes) ETag() string {
	if a.Parts > 0 {
		return fmt.Sprintf("%x-%d", a.MD5, a.Parts)
	}
	return fmt.Sprintf("%x", a.MD5)
}

func objectOf(name *slot.Name, r listing.Row) Object {
	content := Content{pieces: names.ListedPieces(name, r), md5: r.MD5, parts: r.Parts}
	return Object{Key: string(r.Key), Content: content, listedMD5: r.MD5, listedChecksum: r.Checksum, writtenS: r.WrittenS, earlierS: r.EarlierS, Attributes: Attributes{
		Modified: time.Unix(0, r.ModifiedNS), MD5: r.MD5, Parts: r.Parts, ContentType: r.ContentType, Meta: maps.Clone(r.Meta), Checksum: r.Checksum,
	}}
}

// row returns the row of a change. Bytes that are not stored yet have extents that name no file, at offset zero.
func (c Change) row() listing.Row {
	if c.Delete {
		return listing.Row{Key: listing.Key(c.Key), Deleted: true}
	}
	r := listing.Row{
		Key: listing.Key(c.Key), ModifiedNS: c.Modified.UnixNano(), MD5: c.MD5, Parts: c.Parts, ContentType: c.ContentType, Meta: c.Meta, Checksum: c.Checksum,
		WrittenS: c.writtenS, EarlierS: c.earlierS,
	}
	for p := range c.Content.pieces.All() {
		if p.Length == 0 {
			r.Empty = &p.Extent
		} else {
			r.Extents = append(r.Extents, p.Extent)
		}
	}
	return r
}
