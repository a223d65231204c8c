package secrets

import (
	"bytes"
	"crypto/subtle"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
)

const (
	// A form of a secret is looked for by its first longestForm bytes. None is shorter than a raw key.
	shortestForm, longestForm = 32, 64
	// Seam is the most bytes of a client's own secret that can lie on one side of a cut, and not be known for one.
	Seam = longestForm - 1
	// One word is looked up in every stride bytes. So one lies wholly within the start of any form, wherever that is.
	wordSize = 8
	stride   = shortestForm - wordSize + 1
	// filterBits lets 1 word in 400 through to the map, and fits in a core's first cache.
	filterBits = 18
)

// Own has the secrets of the client that stores. No stranger knows those, so they alone can be looked for anywhere in any file.
// It never changes, and has no method that shows them.
type Own struct {
	filter [1 << filterBits / 64]uint64
	words  map[uint64][]formAt
}

// formAt is a form of a secret that has some word at an offset.
type formAt struct {
	kind   string
	form   []byte
	offset int
}

// NewOwn takes the seed of an Ed25519 key, and the secret key of its S3 front.
func NewOwn(seed [32]byte, s3Secret string) *Own {
	const key, s3 = "this config's own private key", "this config's own S3 secret"
	o := &Own{words: map[uint64][]formAt{}}
	o.add(key, seed[:])
	digits := hex.AppendEncode(nil, seed[:])
	for _, text := range append(inBase64(seed[:]), digits, bytes.ToUpper(digits)) { // A config has it in base64, within PEM.
		o.addText(key, text)
	}
	o.addText(s3, []byte(s3Secret))
	return o
}

// addText also adds a text as Windows and Kubernetes may save it: in UTF-16 of either order, and in base64.
func (o *Own) addText(kind string, text []byte) {
	o.add(kind, text)
	o.add(kind, bytes.Join(bytes.Split(text, nil), []byte{0}))
	for _, form := range inBase64(text) {
		o.add(kind, form)
	}
}

// inBase64 returns the characters that depend only on some bytes, for each place that those can have in a group of three.
func inBase64(b []byte) (forms [][]byte) {
	for before := range 3 {
		text := base64.RawStdEncoding.AppendEncode(nil, append(make([]byte, before), b...))
		forms = append(forms, text[(8*before+5)/6:8*(before+len(b))/6])
	}
	return forms
}

func (o *Own) add(kind string, form []byte) {
	form = form[:min(len(form), longestForm)]
	for offset := range stride {
		word := binary.LittleEndian.Uint64(form[offset:])
		bit := filterBit(word)
		o.filter[bit/64] |= 1 << (bit % 64)
		o.words[word] = append(o.words[word], formAt{kind, form, offset})
	}
}

func filterBit(word uint64) uint64 { return word * 0x9e3779b97f4a7c15 >> (64 - filterBits) }

// kindIn returns the kind of a secret that lies wholly in b, or "". A part of one counts for nothing, or it could be guessed byte by byte.
func (o *Own) kindIn(b []byte) string {
	for at := 0; at+wordSize <= len(b); at += stride {
		word := binary.LittleEndian.Uint64(b[at:])
		if bit := filterBit(word); o.filter[bit/64]&(1<<(bit%64)) == 0 {
			continue
		}
		for _, f := range o.words[word] {
			if from := at - f.offset; from >= 0 && from+len(f.form) <= len(b) && subtle.ConstantTimeCompare(b[from:from+len(f.form)], f.form) == 1 {
				return f.kind
			}
		}
	}
	return ""
}

// lookForOwn searches a file's next bytes, and the seam between them and those before.
func (s *Search) lookForOwn(p []byte) {
	s.tail = append(s.tail, p[:min(len(p), Seam)]...)
	kind := s.own.kindIn(s.tail)
	if len(p) > Seam {
		s.tail = append(s.tail[:0], p[len(p)-Seam:]...)
	} else {
		s.tail = s.tail[:copy(s.tail, s.tail[max(len(s.tail)-Seam, 0):])]
	}
	if kind == "" {
		kind = s.own.kindIn(p)
	}
	if kind != "" {
		s.found = &Found{Kind: kind, IsOwn: true}
		s.expect(over, 0, 0)
	}
}
