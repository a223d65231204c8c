package bulk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/rpc"
	"github.com/ferrowood/holdfast/internal/system/pause"
)

// maxRoundPause is the longest wait before the files that failed are tried again.
const maxRoundPause = 10 * time.Second

const intoAdvice = "give --into a folder that you can write to"

// Restore is a job that fetches the files of a list into a folder. Run again
// after an interruption, it keeps the files that are right, and the start of a
// large one.
type Restore struct {
	Source Source
	// Received returns the bytes that the source has had from hosts so far. Without it, the link is taken to be idle.
	Received func() int64
	// Nearby reports whether the hosts are on our own network. Without it, they are taken to be far.
	Nearby func() bool
	// Echo waits for a keeper's answer. Without it, slow hosts are taken for a slow link.
	Echo func(context.Context) error
	// Keeper, unless it is nil, names the one that Echo would ask. Each is timed against its own best answer.
	Keeper func() string
	// Expect is told which files are about to be fetched, as [client.Client.Expect] is. It is optional.
	Expect   func([]client.ContentID) (done func())
	Report   func(Result) // is told of each file, one at a time
	Progress Progress
	// Latest accepts that a path's last line replaces its earlier ones. The last
	// is restored in any case, but without Latest the others are reported as failed.
	Latest bool
	// Replace allows a file to take the place of another. Without it, that one fails.
	Replace bool

	window     *fetchWindow
	memory     *semaphore.Weighted // see [restoreBudget]
	unanswered atomic.Int64        // look-ups in a row
}

type download struct {
	Item
	name  string // within the folder
	size  int64
	had   bool
	err   error // that makes it pointless to try, or that of the last try
	tally *tally

	before  fs.FileInfo // what had its name when the run began, if anything
	gaveWay bool        // in this round, in which it does so only once
}

// Run restores items under dir, and writes nothing outside it. Its error is
// about dir alone. What ctx cuts short is reported as failed. If it has a deadline,
// files that are unavailable are tried again until then.
func (r *Restore) Run(ctx context.Context, items []Item, dir string) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return fmt.Errorf("%w; %s", err, intoAdvice)
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return fmt.Errorf("%w; %s", err, intoAdvice)
	}
	defer root.Close()

	r.window, r.memory = newFetchWindow(ctx), semaphore.NewWeighted(restoreBudget)
	following, stop := context.WithCancel(ctx)
	defer stop()
	go r.window.follow(following, r.Received)
	go r.window.probe(following, r.Echo, r.Keeper, promptLimit(ctx, r.Echo))

	var reporting sync.Mutex
	finish := func(d *download) {
		defer d.tally.finish()
		reporting.Lock()
		defer reporting.Unlock()
		r.Report(Result{Path: d.Path, CID: d.fetchedBy(), Term: d.Term, Size: d.size, Had: d.had, Err: d.err, verifyOnly: d.VerifyOnly})
	}
	deadline, waits := ctx.Deadline()
	trying := ctx
	if waits {
		trying = client.WithoutRetries(noDeadline{ctx})
	}
	// Replaced files are reported before any other, since a path's last line counts in the list that is printed too.
	var left []*download
	downloads := r.plan(items)
	failAliases(ctx, root, downloads)
	for _, d := range downloads {
		if d.err != nil {
			finish(d)
		} else {
			left = append(left, d)
		}
	}
	rounds := &restoreRounds{ended: make(chan struct{})}
	settle := func(d *download) {
		if waits && MayPassLater(d.err) {
			rounds.putOff(d)
		} else {
			finish(d)
		}
	}
	for ; len(left) > 0; trying = client.WithoutRetries(ctx) {
		began := time.Now()
		r.unanswered.Store(0)
		r.window.waiting.Add(int64(len(left)))
		rounds.begin(trying, left, func(ctx context.Context, files []*download) { r.round(ctx, root, files, settle) })
		left = rounds.await(func() bool { return r.window.waiting.Load() == 0 })
		// The pause grows with the round, so that a long list of misses does not keep the keepers busy.
		// It shrinks towards the deadline, so that the last try is not made long before that.
		rest := min(time.Second+time.Since(began), maxRoundPause, max(time.Until(deadline)/2, time.Second))
		if len(left) > 0 && !pause.For(ctx, rest) {
			each(append(left, rounds.await(func() bool { return false })...), 1, finish)
			break
		}
	}
	return nil
}

// round tries each file, and then settles it. One that gives way goes to the end of the queue.
func (r *Restore) round(ctx context.Context, root *os.Root, files []*download, settle func(*download)) {
	queue := make(chan *download, len(files))
	var cids []client.ContentID
	for _, d := range files {
		d.gaveWay, cids = false, append(cids, d.storedIn()...)
		queue <- d
	}
	if r.Expect != nil {
		defer r.Expect(cids)()
	}
	eachWithin(files, r.window.places, func(*download) { // Each call ends one file's try, so the queue is never empty here.
		d := <-queue
		for !r.try(ctx, root, d) {
			queue <- d
			d = <-queue
		}
		settle(d)
	})
}

// try notes in d how a try at it ended. It reports false instead if the file gave way.
func (r *Restore) try(ctx context.Context, root *os.Root, d *download) bool {
	if !d.gaveWay {
		r.window.waiting.Add(-1)
	}
	size, had, err := r.restore(ctx, root, d)
	if err == errGaveWay {
		d.gaveWay = true
		return false
	}
	if d.size, d.had = size, had; d.err == nil || !errors.Is(err, context.Canceled) { // An interruption hides no worse failure.
		d.err = blameLink(root, d.name, err)
	}
	return true
}

// plan gives each item its place, and drops those that repeat another.
func (r *Restore) plan(items []Item) []*download {
	type version struct {
		name string
		cid  client.ContentID
	}
	latest := make(map[string]client.ContentID, len(items))
	for _, item := range items {
		name, _ := item.localName() // The error is reported below.
		if !item.VerifyOnly {
			latest[name] = item.CID
		}
	}
	var downloads []*download
	seen := make(map[version]*download, len(items))
	for _, item := range items {
		d := &download{Item: item}
		d.name, d.err = item.localName()
		switch replaced := latest[d.name] != d.CID; {
		case d.err != nil:
		case d.VerifyOnly:
			d.err = rpc.Errorf(rpc.Usage, "this line is from `verify --name`, and its content ID is not the file's: use `holdfast get --name`")
		case replaced && r.Latest:
			continue
		case seen[version{d.name, d.CID}] != nil:
			if first := seen[version{d.name, d.CID}]; first.Term.IsTemporary() && (!item.Term.IsTemporary() || !item.ends.Before(first.ends)) {
				first.Item = item
			}
			continue
		case replaced:
			d.err = rpc.Errorf(rpc.Usage, "a later line gives this path to another file, which is the one restored: fetch %v with -o, or pass it over with --latest", d.CID)
		}
		seen[version{d.name, d.CID}] = d
		if d.tally = r.Progress.add(); item.Size > 0 {
			d.tally.setSize(item.Size)
		}
		downloads = append(downloads, d)
	}
	return downloads
}

// localName returns where in the folder a listed path goes. An absolute one
// loses its start, as with tar.
func localName(path string) (string, error) {
	name := filepath.FromSlash(path)
	name = filepath.Clean(strings.TrimLeft(name[len(filepath.VolumeName(name)):], string(filepath.Separator)))
	if name == "." || !filepath.IsLocal(name) {
		return "", rpc.Errorf(rpc.Usage, "the path leads out of the folder: change it in the list")
	}
	return name, nil
}

func (r *Restore) restore(ctx context.Context, root *os.Root, d *download) (size int64, had bool, err error) {
	p := part{root: root, name: d.name, cid: d.CID, pieces: d.pieces(), tally: d.tally, replace: r.Replace && d.before != nil, resumable: true}
	if d.before == nil {
		if _, err := root.Lstat(d.name); err == nil && ctx.Err() == nil { // An interrupted run may not have looked before.
			return 0, false, errTakenSince
		}
	} else if size, had = has(ctx, root, d.name, d.Item); had {
		_ = root.Remove(p.hiddenName()) // Mostly there is none, but a run that was killed may have left one.
		d.tally.setSize(size)
		return size, true, nil
	} else if ctx.Err() == nil && !r.Replace { // An interrupted look proves no difference.
		if _, err := root.Lstat(d.name); err == nil {
			return 0, false, errInTheWay
		}
	} else if info, err := root.Stat(d.name); err == nil && info.IsDir() {
		return 0, false, errFolderInTheWay // Other paths of the list may lead through it.
	}
	err = r.window.through(func() (err error) {
		defer func(began time.Time) { r.window.notePace(size, time.Since(began), r.Nearby != nil && r.Nearby(), err) }(time.Now())
		ctx := ctx
		if !d.gaveWay {
			var end func(error) error
			ctx, end = r.window.mayGiveWay(ctx)
			defer func() { err = end(err) }()
		}
		share := &memoryShare{budget: r.memory}
		defer share.release()
		file, err := share.find(ctx, d.Size, func(ctx context.Context) (File, error) { return r.find(ctx, d) })
		if err != nil {
			return err
		}
		if err := root.MkdirAll(filepath.Dir(d.name), 0o777); err != nil {
			return fmt.Errorf("make its folder: %w", err)
		}
		size = file.Size()
		return p.fetch(ctx, file)
	})
	if err == errInTheWay && d.before == nil {
		err = errTakenSince
	}
	return size, false, err
}

var errFolderInTheWay = errors.New("a folder, or a link to one, has this path, and is left as it is: move it away, or restore into another folder")

var errOutOfTime = rpc.Errorf(rpc.Unavailable, "the time had run out")

// find gives up on the rest of the list once as many fetches as may be in flight
// have waited for a keeper in vain, or the time is up.
func (r *Restore) find(ctx context.Context, d *download) (file File, err error) {
	if r.unanswered.Load() >= restoreWidth {
		return nil, fmt.Errorf("%w, since %w", ErrNotTried, client.ErrNoKeeper)
	} else if ctx.Err() == context.DeadlineExceeded && d.err == nil && !d.gaveWay {
		return nil, fmt.Errorf("%w, since %w", ErrNotTried, errOutOfTime)
	}
	began := time.Now()
	if d.named != nil {
		file, err = d.named.find(ctx)
	} else {
		file, err = r.Source.Find(ctx, d.Stored())
	}
	if err == nil && !d.gaveWay {
		r.window.noteFound(time.Since(began))
	}
	if errors.Is(err, client.ErrNoKeeper) {
		r.unanswered.Add(1)
	} else {
		r.unanswered.Store(0)
	}
	return file, err
}

// has reports whether the file is there already.
func has(ctx context.Context, root *os.Root, name string, item Item) (int64, bool) {
	if info, err := root.Lstat(name); err != nil || !info.Mode().IsRegular() {
		return 0, false // Opening a pipe would hang.
	}
	f, err := root.Open(name)
	if err != nil {
		return 0, false
	}
	defer f.Close()
	return holds(ctx, f, item.CID, item.pieces()...)
}
