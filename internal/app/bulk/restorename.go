package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// restoreBatch files of a name are restored together, which takes about 30 MB. Those of a few versions' packs fit.
const restoreBatch = 3 * versionFiles

// NameRestore is a [Restore] of the files of a version, a batch at a time.
type NameRestore struct {
	*Restore
	Client  *client.Client
	Version *client.Snapshot
	Prefix  string // of the keys to restore
	Strip   int    // folders to leave out at the start of each path
	Into    string
	Moved   func(Moved) // see [SeparateClashes]
	// LeftOver, unless it is nil, is told of each file of another version that keeps this one out of the folder.
	LeftOver func(path string)
	Batch    int // zero for [restoreBatch]

	putOff   []Item              // that failed in an earlier batch, and may pass later
	inGaps   map[string]bool     // the keys in gaps that have been listed all the same
	restored []restoredFile      // by earlier batches, if a later one could replace them
	stripped string              // the folders that every key loses, with their slashes, once that is known
	locks    map[string]*os.File // by their folders; nil for one that cannot be locked
}

// Run restores the files that can be listed, and only then waits for the gaps, if ctx has a deadline. It returns those that are left.
func (n *NameRestore) Run(ctx context.Context) (gaps client.Gaps, _ error) {
	n.locks = map[string]*os.File{}
	defer n.unlock()
	sure, err := UntilDeadline(ctx, func() (bool, error) { return n.prepare(ctx) })
	if err != nil {
		return nil, err
	}
	n.inGaps = map[string]bool{}
	defer n.failReplaced()
	_, err = UntilDeadline(ctx, func() (none struct{}, err error) {
		if len(gaps) == 0 || slices.ContainsFunc(gaps, func(g *client.Gap) bool { return !g.Persists(ctx) }) {
			found, err := n.pass(ctx, gaps)
			if err != nil {
				return none, err
			}
			gaps = found
		}
		return none, gaps.Err()
	})
	if len(gaps) > 0 && MayPassLater(err) || errors.As(err, new(client.Gaps)) {
		return gaps, nil
	} else if err == nil && !sure { // The gaps have closed.
		_, err = n.prepare(ctx)
	}
	return gaps, err
}

// prepare refuses a restore that would mix two folders or two versions. It reports false if a gap has hidden some of that.
func (n *NameRestore) prepare(ctx context.Context) (sure bool, _ error) {
	var gaps client.Gaps
	listed := false
	for object, err := range n.Version.List(ctx, client.ListOptions{Prefix: n.Prefix}) {
		if err := gaps.Note(err); err != nil {
			return false, err
		} else if listed = listed || object.Key != ""; isPlainPath(object.Key) {
			if _, err := n.strip(object.Key); errors.Unwrap(err) == errMerges {
				return false, err
			}
		}
		if listed && strings.Count(n.Prefix, "/") >= n.Strip && (n.Strip == 0 || n.stripped != "") { // All keys lose the same folders.
			break
		}
	}
	if !listed && n.Prefix != "" || listed && n.Strip > 0 && n.stripped == "" { // No file can be written yet.
		return false, nil
	}
	return n.claimFolder(ctx)
}

func anyHas(gaps client.Gaps, key string) bool {
	return slices.ContainsFunc(gaps, func(g *client.Gap) bool { return key >= g.First && (g.End == "" || key < g.End) })
}

// pass goes through the listing once. After an earlier pass, it restores only the keys that the gaps of that one hid.
func (n *NameRestore) pass(ctx context.Context, earlier client.Gaps) (gaps client.Gaps, failure error) {
	var batch []Item
	var wanted []bool
	first, listed := "", false // the key that the latest one may clash with
	for item, err := range ItemsOf(ctx, n.Client, n.Version, n.Prefix) {
		if failure = gaps.Note(err); failure != nil {
			break
		} else if err != nil {
			continue
		}
		if listed = true; !mayClash(first, item.Path) {
			if first = item.Path; len(batch) >= n.batchSize() {
				if err := n.restoreEarly(ctx, n.place(batch, wanted)); err != nil {
					return nil, err
				}
				batch, wanted = nil, nil
			}
		}
		batch, wanted = append(batch, item), append(wanted, (earlier == nil || anyHas(earlier, item.Path)) && !n.inGaps[item.Path])
		if anyHas(gaps, item.Path) {
			n.inGaps[item.Path] = true
		}
	}
	if failure == nil && !listed && len(gaps) == 0 {
		if err := CheckMatched(n.Version, n.Prefix, 0); err != nil {
			return nil, err
		}
	}
	last := slices.Concat(n.putOff, n.place(batch, wanted))
	if n.putOff = nil; len(last) > 0 || failure == nil && !listed && len(gaps) == 0 {
		return gaps, errors.Join(failure, n.restore(ctx, last, len(gaps) > 0))
	}
	return gaps, failure
}

func (n *NameRestore) batchSize() int {
	if n.Batch > 0 {
		return n.Batch
	}
	return restoreBatch
}

// mayClash reports whether a key sorts among those that [SeparateClashes] must see together with an earlier one.
func mayClash(earlier, key string) bool {
	return earlier != "" && len(key) > len(earlier) && strings.HasPrefix(key, earlier) && key[len(earlier)] <= '/'
}

// CheckMatched keeps a mistyped prefix from passing for success.
func CheckMatched(version *client.Snapshot, prefix string, files int64) error {
	if files == 0 && prefix != "" {
		return rpc.Errorf(rpc.NotFound, "version %d has no file whose path begins with %q", version.Version(), prefix)
	}
	return nil
}

// place gives the items that are wanted their paths on the disk.
func (n *NameRestore) place(batch []Item, wanted []bool) (placed []Item) {
	if !slices.Contains(wanted, true) {
		return nil
	}
	for _, moved := range SeparateClashes(batch) {
		n.Moved(moved)
	}
	for i, item := range batch {
		if n.Strip > 0 && isPlainPath(item.Path) {
			item.Path, item.named.misplaced = n.strip(item.Path)
		}
		if wanted[i] {
			placed = append(placed, item)
		}
	}
	return GroupByPack(placed)
}

var errMerges error = rpc.Errorf(rpc.Usage, "give a prefix that matches only one, with its last slash")

// strip returns a key without its first folders, which must be those that all other keys lose. With an error it returns the key.
func (n *NameRestore) strip(key string) (string, error) {
	steps := strings.SplitN(key, "/", min(n.Strip, len(key))+1)
	if len(steps) <= n.Strip {
		return key, rpc.Errorf(rpc.Usage, "it lies in fewer than the %d folders that --strip leaves out: give a prefix that does not match it", n.Strip)
	}
	rest := steps[n.Strip]
	lost := strings.TrimSuffix(key, rest)
	if n.stripped = cmp.Or(n.stripped, lost); lost != n.stripped {
		return key, fmt.Errorf("--strip would merge the folders %.200q and %.200q: %w", n.stripped, lost, errMerges)
	}
	return rest, nil
}

// restoreEarly restores a batch that others follow. It waits for no file, but puts it off if there is a deadline to wait for.
func (n *NameRestore) restoreEarly(ctx context.Context, items []Item) error {
	_, waits := ctx.Deadline()
	report, later := n.Report, map[string]bool{}
	defer func() { n.Report = report }()
	n.Report = func(r Result) {
		if waits && MayPassLater(r.Err) && ctx.Err() == nil {
			later[r.Path] = true
			n.Progress.forget()
		} else {
			report(r)
		}
	}
	trying := ctx
	if waits {
		trying = client.WithoutRetries(noDeadline{ctx})
	}
	err := n.restore(trying, items, true)
	n.putOff = append(n.putOff, slices.DeleteFunc(items, func(item Item) bool { return !later[item.Path] || item.named.misplaced != nil })...)
	return err
}

// A [Restore] sees that the disk takes two paths for one only within its batch. With Replace, a later batch could so replace
// a file of an earlier one. Each of those is looked at again in the end.

type restoredFile struct {
	path  string
	stamp stamp
}

// restore restores a batch, and notes its files if it may be followed by another, in this pass or the next.
func (n *NameRestore) restore(ctx context.Context, items []Item, followed bool) error {
	if err := n.lock(ctx, ""); err != nil { // A gap may have kept it from claiming the folder.
		return err
	}
	report, from := n.Report, len(n.restored)
	defer func() { n.Report = report }()
	n.Report = func(r Result) {
		if r.Err == nil {
			n.mark(r.Path)
		}
		if followed && n.Replace && r.Err == nil {
			n.restored = append(n.restored, restoredFile{path: r.Path})
		}
		report(r)
	}
	err := n.Restore.Run(ctx, items, n.Into)
	n.stampRestored(ctx, n.restored[from:])
	return err
}

func (n *NameRestore) stampNow(path string) stamp {
	info, err := os.Lstat(within(n.Into, path))
	if err != nil {
		return stamp{}
	}
	return stampOf(info)
}

// stampRestored returns once any new file would have another stamp than these.
func (n *NameRestore) stampRestored(ctx context.Context, files []restoredFile) {
	tick := 2 * time.Second // as on FAT
	for i := range files {
		if files[i].stamp = n.stampNow(files[i].path); files[i].stamp.modifiedNS%int64(time.Second) != 0 {
			tick = 20 * time.Millisecond
		}
	}
	if len(files) > 0 {
		pause.For(ctx, tick)
	}
}

var errReplacedSince = errors.New("it was restored, and has been replaced since. If the disk takes another path for this one, restore that one elsewhere")

func (n *NameRestore) failReplaced() {
	for _, f := range n.restored {
		if n.stampNow(f.path) != f.stamp {
			n.Report(Result{Path: f.path, Err: errReplacedSince})
		}
	}
}
