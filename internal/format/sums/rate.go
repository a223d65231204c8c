package sums

import "github.com/ferrowood/holdfast/internal/format/settings"

// Link is a keeper's download, in bytes a second. Under sums it may be far too slow for Merkle proofs, so the keeper
// paces those, and its reading for tags. A link that they filled would lose its pings and its lease too.
type Link float64

// UsualLink is a gigabit.
const UsualLink Link = 1e9 / 8

// MerkleBytes is about what one slot's routine Merkle proof takes of a link.
const MerkleBytes = 2800

// Budget is what proofs and reading may take together.
func (l Link) Budget() float64 { return 0.9 * float64(l) }

// ReadRate returns how many bytes of files the keeper reads in a second to tag them. Its Merkle proofs would take merkle bytes
// a second if nothing were tagged, and a share of them is not.
//
// It reads no faster than those proofs would come, since a small network's keepers may have slower links than they say. The least
// rate scales with the deadline, so that a network in fast motion is tagged as soon. Proofs go first if they fit. If they do not, only tags can end that.
func (l Link) ReadRate(d settings.Deadline, merkle, untagged float64) float64 {
	const least = 4e6
	rate := min(max(merkle, least*max(1, float64(settings.DefaultDeadline)/float64(d))), 0.4*float64(l))
	if left := l.Budget() - untagged*merkle; left >= 0 {
		return min(rate, max(left, l.Budget()/32))
	}
	return rate
}
