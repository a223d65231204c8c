package intake

import (
	"slices"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/slot"
)

// A file has another root under each code, and a duplicate is known only by its root. So once a network
// has changed its code, a keeper tells the client under which code to offer each file. It gives
// tickets only under the newest. Under an earlier one it only says whether it has the file.

// askToRecode gives those files the outcome Recode that are not stored, and should be offered under another code.
func (s *Service) askToRecode(operator identity.ID, req api.OfferRequest, files []*offeredFile, reply *api.OfferReply) {
	set := s.Self.Trust().Set()
	if len(set.EarlierCodes) == 0 {
		return
	}
	for _, f := range files {
		code := set.Code
		if f.outcome != api.Stored && f.entry.Code == set.Code && !req.TriedEarlierCode {
			code = s.codeOfWholeCopy(set, operator, f.entry)
		}
		if f.outcome != api.Stored && code != f.entry.Code {
			f.outcome, reply.Codes, reply.Set = api.Recode, append(reply.Codes, code), s.Self.Trust().SignedSet()
		}
	}
}

// codeOfWholeCopy returns an earlier code under which a whole copy claims to be the same file, or else the newest.
// The claim may be false, which costs the client one more encoding.
func (s *Service) codeOfWholeCopy(set identity.Set, operator identity.ID, e slot.Entry) erasure.Code {
	if e.Kind == slot.Version { // Each is stored once, and is signed for with its root.
		return set.Code
	}
	for _, c := range s.Catalog.Find(e.CID) {
		other := c.Place.Entry
		if isRecoded(other, e) && set.HasHadCode(other.Code) && s.mayBeWhole(c) && s.mayShareCopy(c, operator) {
			return other.Code
		}
	}
	return set.Code
}

// isRecoded reports whether two entries of one content ID claim to be the same file under different codes.
func isRecoded(a, b slot.Entry) bool {
	return a.Code != b.Code && a.Kind == b.Kind && a.Param == b.Param && a.Size == b.Size && a.Term == b.Term
}

// HasWholeCopy reports whether any operator could count on a whole copy of a file, and how many index rows it has read. Anyone can
// store a false file under a content ID, so a copy under another code counts only once a keeper has read it. This has that done.
func (s *Service) HasWholeCopy(e slot.Entry) (_ bool, rows int) {
	all := s.Catalog.Find(e.CID)
	genuine := s.genuineAmong(all)
	for _, c := range all {
		other := c.Place.Entry
		if other != e && !isRecoded(other, e) || !s.mayShareCopy(c, identity.ID{}) || !s.SeemsWhole(c) {
			continue
		} else if other == e || slices.Contains(genuine, other) {
			return true, len(all)
		} else if s.contests.refuted.Get(other).IsZero() {
			s.queueToRead(identity.ID{}, c)
		}
	}
	return false, len(all)
}
