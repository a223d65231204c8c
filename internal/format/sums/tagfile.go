package sums

import (
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// tagFile says where the content of a tag file has its tags.
type tagFile struct{ code erasure.Code }

// perStripe returns how many stripes have their tags in a full one of the tag file: as many as fit
// in its last data symbol, ahead of the padding. At 8 of 24 that is 296. Under some codes it is none.
func (f tagFile) perStripe() int64 {
	return int64(erasure.StripeSize-(f.code.DataSymbols()-1)*f.code.Symbol) / tagSize
}

// size returns the length of the tag file of so many stripes.
func (f tagFile) size(stripes int64) int64 {
	full, rest := stripes/f.perStripe(), int(stripes%f.perStripe())
	return full*erasure.StripeSize + int64(f.code.Padded(rest*tagSize*f.code.DataSymbols()))
}

// locate returns the stripe that has the tags of the stripe with some number, and where in each of its symbols.
func (f tagFile) locate(number int64) (stripe int64, at int) {
	return number / f.perStripe(), int(number%f.perStripe()) * tagSize
}

// Supports reports whether groups under a code can be tagged. The tags must fill half of a tag file at least.
func Supports(code erasure.Code) bool {
	return code.Kind == erasure.Lanes && code.Validate() == nil && 2*tagSize*tagFile{code}.perStripe() >= int64(code.Symbol)
}

// Covers reports whether a sum may stand for an entry's Merkle proofs. It may not for:
//   - a version of a name, whose head has a signature that cannot be made again;
//   - a file so small that padding could be half of a slot, where a host that had dropped it could answer with zeros.
func Covers(e slot.Entry) bool {
	if e.Validate() != nil || !Supports(e.Code) || e.Kind == slot.Version {
		return false
	}
	last := int(e.Size % erasure.StripeSize)
	padding := max(e.Code.Padded(last)-last, e.Code.Padded(erasure.StripeSize)-erasure.StripeSize)
	return 2*int64(padding) < e.Layout().Body()
}
