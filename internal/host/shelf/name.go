package shelf

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/ferrowood/holdfast/internal/format/group"
)

const (
	shelfSuffix    = ".shelf"
	trashSuffix    = ".trash"
	purgedSuffix   = ".purged"
	transitPrefix  = ".moving-" // of a suffix that ends in a number
	unsyncedSuffix = ".unsynced"
	batchSuffix    = ".repair"
)

func stem(id group.ShelfID) string { return fmt.Sprintf("%x-%d", id.Group[:], id.Index) }

func fileName(id group.ShelfID) string { return stem(id) + shelfSuffix }

func unsyncedName(id group.ShelfID) string { return stem(id) + unsyncedSuffix }

func batchName(id group.ShelfID) string { return stem(id) + batchSuffix }

// parseSuffixed is [parseName] for a file that has another suffix after its shelf's stem.
func parseSuffixed(name, suffix string) (id group.ShelfID, ok bool) {
	id, ok = parseName(strings.TrimSuffix(name, suffix) + shelfSuffix)
	return id, ok && name == stem(id)+suffix
}

// freshName returns a name that says which shelf a file came from, and that no
// other file has.
func freshName(id group.ShelfID, suffix string) string {
	return stem(id) + "." + rand.Text() + suffix
}

// parseName is the inverse of fileName. It accepts no other spelling.
func parseName(name string) (id group.ShelfID, ok bool) {
	digits, index, _ := strings.Cut(strings.TrimSuffix(name, shelfSuffix), "-")
	raw, _ := hex.DecodeString(digits)
	copy(id.Group[:], raw)
	id.Index, _ = strconv.Atoi(index)
	return id, id.Index >= 0 && name == fileName(id)
}

// Name returns how a shelf is known to people: as its file is, less the suffix.
func Name(id group.ShelfID) string { return stem(id) }
