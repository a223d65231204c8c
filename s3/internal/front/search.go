package front

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/client"
)

// A part is stored only once the search for secrets has cleared it, and the search goes through an upload from part 1 on. Until then
// it lies in a spool. It is cleared when those before it have been searched and the next too, since a secret may begin in its last bytes.
// Only a front that allows secrets stores the parts that are not held (whole.go) as they arrive.
//
// A part that is not cleared is acknowledged all the same, as its sender may send no other until then. It is stored by whichever
// request clears it, at the latest by the Complete. So a request waits only for room, or for requests that are under way.
//
// When a part is replaced with other bytes, those after it are *doubted*: they may be replaced too, and a search through a mix of two tars
// would lose its place and clear anything. It stops at a doubted part until that is sent again, the Complete lists it, or room runs out.
// A part is *suspect* if it would have some of a key, were others replaced or left out. It waits for the Complete, or until room runs out.
// See journal/keeping-secrets-out.md.

const (
	// maxPartWait is how long a part waits for room, and again for earlier parts. Twice that is within the minute that S3's clients wait.
	maxPartWait = 15 * time.Second
	// maxBehindDoubted bytes of later parts show that a sender means to keep those that it has not replaced.
	maxBehindDoubted = 1 << 30
	// maxSuspect bytes of an upload keep their room when it runs out. If more did, a stranger's bytes could keep a block out.
	maxSuspect = 1 << 30
	// spoolsStoredAtOnce is how many parts one request stores together.
	spoolsStoredAtOnce = 8
)

// partSearch is how far the search of an upload has come. The upload's lock guards it.
type partSearch struct {
	search   *client.SecretSearch // has been given the parts from 1 to searched
	scan     client.SecretScan    // likewise
	searched int32
	refusal  error // set for good once a secret is found

	arriving []int32 // the numbers of the parts whose requests have yet to set them
	changed  signal
}

// isCleared reports whether the search is done with a part that the upload has.
func (u *upload) isCleared(number int32) bool { return u.search.IsClear() || number <= u.lastCleared() }

func (u *upload) lastCleared() int32 {
	last := u.searched
	for undecided := int64(max(u.search.Undecided(), u.scan.Undecided())); undecided > 0; last-- {
		if p := u.parts[last]; p != nil {
			undecided -= p.size
		}
	}
	return last
}

// takePart receives a part, and returns once it is stored or must wait for others.
func (f *front) takePart(from caller, u *upload, number int32, b body) (*part, error) {
	arrived := u.noteArriving(number)
	p, err := f.receivePart(u, number, b)
	if err == nil {
		err = f.setPart(from, u, number, p)
	}
	if arrived(); err != nil {
		return nil, err
	}
	if err := u.awaitEarlierParts(number, p); err != nil {
		return nil, err
	}
	return p, f.storeCleared(u)
}

// update changes the search under the lock, and wakes those who wait for it.
func (u *upload) update(change func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	change()
	u.changed.fire()
}

func (u *upload) noteArriving(number int32) (undo func()) {
	u.update(func() { u.arriving = append(u.arriving, number) })
	return func() {
		u.update(func() {
			at := slices.Index(u.arriving, number)
			u.arriving = slices.Delete(u.arriving, at, at+1)
		})
	}
}

// receivePart holds a body if it can. If not, it stores one that is cleared, and spools any other.
func (f *front) receivePart(u *upload, number int32, b body) (*part, error) {
	for due, madeRoom := time.After(maxPartWait), false; ; {
		u.mu.Lock()
		closed, changed, isNext := u.checkOpen(), u.changed.awaited(), number <= u.searched+1
		isCleared := closed == nil && u.search.IsClear()
		u.mu.Unlock()
		if closed != nil {
			return nil, b.refuse(closed)
		} else if giveBack := f.room.hold(u, b.size); giveBack != nil {
			p, err := b.spool(giveBack)
			if err == nil {
				p.isHeld = true
			}
			return p, f.s3Error(err)
		} else if isCleared {
			return f.receive(b, client.WithTerm(u.term), client.WithoutPacking(), client.WithoutSearch())
		}
		giveBack, freed := f.room.spool(b.size, isNext)
		if giveBack != nil {
			p, err := b.spool(giveBack)
			return p, f.s3Error(err)
		} else if !madeRoom {
			if err := f.makeRoom(u); err != nil {
				return nil, b.refuse(err)
			}
			madeRoom = true
			continue
		}
		select {
		case <-changed:
		case <-freed:
		case <-due:
			return nil, b.refuse(slowDown("too many parts wait to be searched for secrets: send an upload's parts in order, numbered 1, 2, 3, and abort uploads that are not needed"))
		}
	}
}

// setPart keeps a part, and searches on, unless its caller has gone and may have sent that number again.
func (f *front) setPart(from caller, u *upload, number int32, p *part) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if err := cmp.Or(u.checkOpen(), from.checkWaiting()); err != nil {
		p.discard()
		return err
	}
	old := u.parts[number]
	u.keep(number, p)
	if old == nil && number <= u.searched { // The search has passed over its number.
		f.restartSearch(u)
	} else if old != nil && old.etag != p.etag {
		for later, other := range u.parts {
			other.isDoubted = other.isDoubted || later > number
		}
		if number <= u.searched {
			f.restartSearch(u)
		}
	}
	err := f.searchOn(u)
	p.isTended = err == nil
	return err
}

// searchOn searches the parts that come next. The caller holds the lock.
func (f *front) searchOn(u *upload) error {
	for p := u.parts[u.searched+1]; p != nil && !p.isDoubted && !u.search.IsClear(); p = u.parts[u.searched+1] {
		if err := cmp.Or(u.markSuspects(p), f.searchPart(u.search, p, u.searched == 0)); err != nil {
			f.restartSearch(u)
			return f.failSearch(u, err)
		}
		u.searched++
	}
	return nil
}

// markSuspects scans the part that is to be searched next. The caller holds the lock.
func (u *upload) markSuspects(next *part) error {
	next.mu.Lock()
	defer next.mu.Unlock()
	if next.isStored.Load() {
		u.scan = client.SecretScan{}
		return nil
	}
	first := u.lastCleared() + 1
	found, err := u.scan.Next(u.key, io.NewSectionReader(next.spool, 0, next.size))
	for number := first; found && number <= u.searched+1; number++ {
		if p := u.parts[number]; p != nil {
			p.isSuspect = true
		}
	}
	return err
}

// searchOverGaps is [front.searchOn] for a sender that leaves numbers out. A tar's search would lose its place, so that one stops at the first.
func (f *front) searchOverGaps(u *upload) error {
	err := f.searchOn(u)
	for _, number := range slices.Sorted(maps.Keys(u.spooled)) {
		isInGap := func(other int32) bool { return other > u.searched && other < number }
		if err != nil || !u.search.NeedsOnlySeams() || u.search.IsClear() || slices.ContainsFunc(u.arriving, isInGap) {
			break
		} else if number > u.searched {
			err = f.searchUpTo(u, number)
		}
	}
	return err
}

// searchUpTo searches whatever parts there are up to a number.
func (f *front) searchUpTo(u *upload, number int32) (err error) {
	for err == nil && u.searched < number {
		if u.parts[u.searched+1] == nil {
			u.searched++
		}
		err = f.searchOn(u)
	}
	return err
}

// makeRoom stores those of an upload's parts that it can: their store may have failed, or they may lie behind doubted parts that are to
// stay, or behind numbers that will never come, or too many may be suspect.
func (f *front) makeRoom(u *upload) (err error) {
	u.update(func() {
		if all, suspect := u.spoolRoomUsed(); u.checkOpen() == nil && all >= min(maxBehindDoubted, f.room.forEarly()/2) {
			for _, p := range u.parts {
				p.isDoubted, p.isSuspect = false, p.isSuspect && suspect <= maxSuspect
			}
			err = f.searchOverGaps(u)
		}
	})
	if err != nil {
		return err
	}
	return f.storeCleared(u)
}

// spoolRoomUsed returns the upload's share of the spools that are not held. The caller holds the lock.
func (u *upload) spoolRoomUsed() (all, suspect int64) {
	for _, p := range u.spooled {
		if size := max(p.size, leastSpooled); !p.isHeld {
			if all += size; p.isSuspect {
				suspect += size
			}
		}
	}
	return all, suspect
}

func (f *front) restartSearch(u *upload) {
	u.search, u.scan, u.searched = f.client.NewSecretSearch(u.key), client.SecretScan{}, 0
}

// failSearch refuses all of an upload if err is a secret. The caller holds its lock.
func (f *front) failSearch(u *upload, err error) error {
	if err = client.Refusal(err); !errors.Is(err, client.ErrSecret) {
		return f.s3Error(err)
	}
	u.refusal = f.s3Error(err)
	u.dropParts()
	return u.refusal
}

// searchPart gives a search its next part. The caller holds the upload's lock.
func (f *front) searchPart(search *client.SecretSearch, p *part, isFirst bool) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case search.IsClear():
	case isFirst && p.asFirst != nil:
		*search = *p.asFirst.Clone()
	case p.isStored.Load():
		err = f.searchStored(search, p)
	default:
		if p.seams, err = seamsOf(p); err == nil {
			err = search.WriteFrom(p.spool, p.size)
		}
		if isFirst && err == nil && search.NeedsOnlySeams() {
			p.asFirst = search.Clone()
		}
	}
	return err
}

// seamsOf returns all of a part that is too short to have two.
func seamsOf(p *part) ([]byte, error) {
	seams := make([]byte, min(p.size, 2*client.SecretSeam))
	head, tail := seams[:len(seams)/2], seams[len(seams)/2:]
	_, headErr := p.spool.ReadAt(head, 0)
	_, tailErr := p.spool.ReadAt(tail, p.size-int64(len(tail)))
	return seams, cmp.Or(headErr, tailErr)
}

// searchStored reads back from the hosts what it must of a part. Only one that is replaced or left out makes that necessary.
func (f *front) searchStored(search *client.SecretSearch, p *part) error {
	for from, step := int64(0), int64(client.SecretWindow); from < p.size; from, step = from+step, p.size {
		if search.NeedsOnlySeams() {
			_, err := search.Write(p.seams)
			return err
		} else if err := f.client.CopyContent(f.life, p.content, search, from, min(from+step, p.size)); err != nil {
			return err
		}
	}
	return nil
}

// awaitEarlierParts keeps a sender from running ahead of a part that is slow.
func (u *upload) awaitEarlierParts(number int32, p *part) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	waiting, stop := context.WithTimeout(context.Background(), maxPartWait)
	defer stop()
	isEarlier := func(other int32) bool { return other < number }
	for waiting.Err() == nil && u.checkOpen() == nil && !p.isStored.Load() && !u.isCleared(number) && slices.ContainsFunc(u.arriving, isEarlier) {
		changed := u.changed.awaited()
		u.mu.Unlock()
		select {
		case <-changed:
		case <-waiting.Done():
		}
		u.mu.Lock()
	}
	p.isTended = false
	return u.refusal
}

// storeCleared stores the parts that are cleared, are neither held nor suspect, and that no other request is seeing to.
func (f *front) storeCleared(u *upload) error {
	var parts []*part
	u.mu.Lock()
	for number, p := range u.spooled {
		if !p.isHeld && !p.isSuspect && !p.isTended && u.isCleared(number) {
			parts, p.isTended = append(parts, p), true
		}
	}
	u.mu.Unlock()
	err := f.storeSpooled(parts, u.term)
	u.update(func() {
		for _, p := range parts {
			p.isTended = false
		}
		for number, p := range u.spooled {
			if p.isStored.Load() {
				u.unlistSpool(number)
			}
		}
	})
	return err
}

// storeSpooled leaves a part in its spool if its store fails, so the sender need not send an acknowledged part again.
func (f *front) storeSpooled(parts []*part, term client.Term) error {
	stores, ctx := errgroup.WithContext(f.life)
	stores.SetLimit(spoolsStoredAtOnce)
	for _, p := range parts {
		if !p.isStored.Load() && ctx.Err() == nil {
			stores.Go(func() error { return p.store(f.life, f.client, term) })
		}
	}
	return f.s3Error(cmp.Or(stores.Wait(), f.life.Err()))
}

// searchChosen searches what is left of the parts that complete an upload. The caller holds its lock.
func (f *front) searchChosen(u *upload, parts []*part) error {
	search, rest := f.client.NewSecretSearch(u.key), parts
	if n := int(u.searched); n > 0 && n <= len(parts) && parts[n-1] == u.parts[u.searched] { // Numbers ascend, so those are all from 1 on.
		search, rest = u.search.Clone(), parts[n:]
	}
	for _, p := range rest {
		if err := f.searchPart(search, p, p == parts[0]); err != nil {
			return f.failSearch(u, err)
		}
	}
	if err := search.End(); err != nil {
		return f.failSearch(u, err)
	}
	return nil
}
