package host

import (
	"slices"
	"strings"
	"sync"

	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/host/shelf"
	"github.com/ferrowood/holdfast/internal/system/disk"
)

const (
	notesSuffix = ".commits"
	// maxNotesSize leaves room for a note of each of a group's files, and as many again that have rotted.
	maxNotesSize = 2 * group.MaxFiles * int64(slot.CommitNoteSize)
)

// noteFiles keeps the commit notes of each shelf end to end, in a file beside it. The file has no checksum, as
// whoever uses a note checks its signature. Losing it does little harm: the group's other hosts have the same notes.
type noteFiles struct {
	fs disk.FS
	mu sync.Mutex // held to create, extend or remove a file, but not to sync it
}

func notesName(id group.ShelfID) string { return shelf.Name(id) + notesSuffix }

func (n *noteFiles) read(id group.ShelfID) ([]slot.CommitNote, error) {
	data, err := disk.ReadFile(n.fs, notesName(id), maxNotesSize)
	if disk.IsMissing(err) {
		return nil, nil
	}
	notes := make([]slot.CommitNote, len(data)/slot.CommitNoteSize)
	for i := range notes {
		notes[i] = slot.CommitNote(data[i*slot.CommitNoteSize:])
	}
	return notes, err
}

// add appends the notes that missing returns, and returns once they and all earlier ones are on the disk.
// No other note is added meanwhile, so missing may read the file to leave out those that it has.
func (n *noteFiles) add(id group.ShelfID, missing func() []slot.CommitNote) error {
	f, err := n.extend(id, missing)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

func (n *noteFiles) extend(id group.ShelfID, missing func() []slot.CommitNote) (disk.File, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f, err := n.fs.Open(notesName(id))
	if disk.IsMissing(err) {
		f, err = n.fs.Create(notesName(id))
	}
	if err != nil {
		return nil, err
	}
	end, err := f.Size()
	if err == nil && end == 0 { // So a file that has a note has a durable name.
		err = n.fs.Sync()
	}
	var data []byte
	for _, note := range missing() {
		data = append(data, note[:]...)
	}
	if err == nil {
		_, err = f.WriteAt(data, end-end%int64(slot.CommitNoteSize)) // over any note that a crash has cut short
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

// prune removes the files of shelves that have gone, even from the trash. What it cannot remove waits for the next time.
func (n *noteFiles) prune(store *shelf.Store) {
	files, _ := n.fs.List()
	var names []string
	for name := range files {
		if strings.HasSuffix(name, notesSuffix) {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	trashed := store.InTrash() // before and after, as shelves move both ways
	shelves, err := store.Shelves()
	needed := map[string]bool{}
	for _, id := range slices.Concat(trashed, shelves, store.InTrash()) {
		needed[notesName(id)] = true
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if err == nil && !needed[name] {
			_ = n.fs.Remove(name)
		}
	}
}
