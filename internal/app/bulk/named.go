package bulk

import (
	"context"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var errNoPath = rpc.Errorf(rpc.Failed, "the key is not a plain path within the folder, so it is not restored: read it through the gateway")

// ItemsOf yields, for a [Restore], the files of a version whose keys have a prefix. Each one's path is its whole key.
// Its errors are those of [client.Snapshot.List].
func ItemsOf(ctx context.Context, c *client.Client, version *client.Snapshot, prefix string) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		for object, err := range version.List(ctx, client.ListOptions{Prefix: prefix}) {
			content := object.Content
			if content.Size() == 0 && strings.HasSuffix(object.Key, "/") { // Clients of S3 mark a folder so.
				continue
			}
			file := &namedFile{client: c, Content: content, modified: object.Modified}
			if !yield(Item{Path: object.Key, CID: content.Sum(), Term: content.Stored().Term, Size: content.Size(), named: file}, err) {
				return
			}
		}
	}
}

// GroupByPack puts together the items whose bytes lie in one stored file, so that a restore fetches that only once.
func GroupByPack(items []Item) []Item {
	var groups [][]Item
	groupOf := map[client.Stored]int{}
	for _, item := range items {
		var pack client.Stored
		if pieces := item.pieces(); len(pieces) > 0 {
			pack = pieces[0].In
		}
		if _, known := groupOf[pack]; !known {
			groupOf[pack], groups = len(groups), append(groups, nil)
		}
		groups[groupOf[pack]] = append(groups[groupOf[pack]], item)
	}
	return slices.Concat(groups...)
}

// localName is [localName] for the item's path. A key is never tidied, since the result may be another key.
func (i Item) localName() (string, error) {
	if i.named != nil && !isPlainPath(i.Path) {
		return "", errNoPath
	} else if i.named != nil && i.named.misplaced != nil {
		return "", i.named.misplaced
	}
	return localName(i.Path)
}

func isPlainPath(key string) bool {
	name, err := localName(key)
	return err == nil && filepath.ToSlash(name) == key
}

// fetchedBy returns the content ID by which the item can be fetched, or zero.
func (i Item) fetchedBy() client.ContentID {
	if i.named != nil {
		return i.named.Content.Stored().CID
	}
	return i.CID
}

// storedIn returns the stored files that have the item's bytes.
func (i Item) storedIn() (cids []client.ContentID) {
	if i.named == nil {
		return []client.ContentID{i.CID}
	}
	for _, piece := range i.pieces() {
		cids = append(cids, piece.In.CID)
	}
	return cids
}

// pieces returns what [holds] needs besides the item's CID.
func (i Item) pieces() []client.Piece {
	if i.named == nil {
		return nil
	}
	return i.named.Pieces()
}

// CopyContent writes a file of a name to w. If ctx has a deadline, it tries until then.
func CopyContent(ctx context.Context, c *client.Client, content client.Content, w io.Writer, progress *Progress) error {
	_, err := Copy(ctx, Patient{&namedFile{client: c, Content: content}}, content.Sum(), w, progress)
	return err
}

// Find makes the file a [Source] of itself.
func (f *namedFile) Find(ctx context.Context, _ client.Stored) (File, error) { return f.find(ctx) }

// namedFile is a [File] of a name.
type namedFile struct {
	client *client.Client
	client.Content
	modified  time.Time
	misplaced error // why it has no path on the disk
}

// find reads a small file, as [Source.Find] does, and so leaves it in the client's cache.
func (f *namedFile) find(ctx context.Context) (File, error) {
	if f.Size() <= client.MaxPacked {
		return f, f.CopyRange(ctx, io.Discard, 0, f.Size())
	} else if large, err := f.client.FindInParts(ctx, f.Content); large != nil || err != nil {
		return large, err
	}
	return f, nil
}

func (f *namedFile) CopyRange(ctx context.Context, w io.Writer, from, to int64) error {
	return f.client.CopyContent(ctx, f.Content, w, from, to)
}
