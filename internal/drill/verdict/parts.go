package verdict

import "github.com/ferrowood/holdfast/internal/drill/record"

// A file in parts is recorded as a store of each part and one of their list, so most rules hold for each without knowing
// of the others. These two join them: the file is acknowledged only after its parts, and a fetch needs several of them.

// wantPartsAcked demands that every part of a file was acknowledged within the file's own store.
func (h *history) wantPartsAcked(file ack, f *Finding) {
	for i, part := range file.Parts {
		if acks := h.acksBy(part, file.To); len(acks) == 0 || acks[len(acks)-1].To < file.From {
			f.violate(file.Span, "%s was acknowledged, though its part %d was not", file.CID, i+1)
		}
	}
}

// eachNeeded reports whether something holds for the acknowledgements of every entry that a fetch needs. acks are its
// file's own. One in parts also needs those that have the range, and the last, which proves the list.
func (h *history) eachNeeded(acks []ack, r record.Fetch, holds func([]ack) bool) bool {
	if len(acks) == 0 {
		return false
	}
	file := acks[0]
	for i, part := range file.Parts {
		start := int64(i) * file.PartSize
		needed := start < r.Offset+r.Length && r.Offset < start+file.PartSize || i == len(file.Parts)-1
		if needed && !holds(h.acksBy(part, r.From)) {
			return false
		}
	}
	return holds(acks)
}

func (h *history) isInParts(cid string) bool {
	acks := h.acksOf[cid]
	return len(acks) > 0 && len(acks[0].Parts) > 0
}
