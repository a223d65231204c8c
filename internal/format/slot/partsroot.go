package slot

import (
	"github.com/ferrowood/holdfast/internal/format/merkle"
)

// RootOfParts returns the root by which clients know a file in parts. No entry has it: the list's
// own root says nothing of how the parts were encoded, so it could not spare a verification reading them.
func RootOfParts(roots []Hash) Hash {
	all := []byte("holdfast root of parts v1")
	for _, root := range roots {
		all = append(all, root[:]...)
	}
	return merkle.Sum(all)
}
