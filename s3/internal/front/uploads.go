package front

import (
	"crypto/rand"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"

	"github.com/ferrowood/holdfast/client"
)

const (
	// maxUploads may be unfinished at once. Another is refused with SlowDown.
	maxUploads = 10_000
	// maxListedParts may be in all unfinished uploads together, at about 300 bytes of memory each.
	maxListedParts = 250_000
	// uploadTimeout after its last request, an upload may be forgotten. One that has ended also makes way for a new one.
	uploadTimeout = 24 * time.Hour
)

// upload is a multipart upload. Only the memory of the front that began it lists its parts.
type upload struct {
	id          string
	bucket, key string
	attributes  client.Attributes
	term        client.Term
	algorithm   types.ChecksumAlgorithm
	kind        types.ChecksumType
	began       time.Time
	used        time.Time // guarded by the lock of uploads

	// The lock of [tempRoom] guards these.
	held    int64 // bytes, in parts that are held or on their way to that
	isSplit bool  // a part could not be held

	mu        sync.Mutex   // held throughout a Complete or an Abort, so that one of them wins
	ended     atomic.Bool  // set under mu
	listed    atomic.Int64 // len(parts), for those who cannot wait for mu
	received  atomic.Int64 // bytes, in all parts
	unstored  atomic.Int64 // bytes, in spooled
	parts     map[int32]*part
	spooled   map[int32]*part // those of parts that may not be stored yet
	inDoubt   *completion     // one that failed after its version may have been offered
	completed *completion
	partSearch
}

// checkOpen returns the answer to a part, if the upload takes no more. The caller holds its lock.
func (u *upload) checkOpen() error {
	if u.ended.Load() {
		return s3err.GetNoSuchUploadErr(u.id)
	}
	return u.refusal
}

// keep adds or replaces a part. The caller holds the lock.
func (u *upload) keep(number int32, p *part) {
	if old := u.parts[number]; old != nil {
		old.discard()
	}
	if u.unlistSpool(number); !p.isStored.Load() {
		u.spooled[number] = p
		u.unstored.Add(p.size)
	}
	u.parts[number] = p
	u.received.Add(p.size)
	u.listed.Store(int64(len(u.parts)))
}

// unlistSpool needs the lock.
func (u *upload) unlistSpool(number int32) {
	if p := u.spooled[number]; p != nil {
		u.unstored.Add(-p.size)
		delete(u.spooled, number)
	}
}

// dropParts needs the lock.
func (u *upload) dropParts() {
	for _, p := range u.spooled {
		p.discard()
	}
	u.parts, u.spooled, u.search, u.scan = nil, nil, nil, client.SecretScan{}
	u.listed.Store(0)
	u.changed.fire()
}

// end records how the upload was completed, or with nil, that it never will be. The caller holds its lock.
func (u *upload) end(how *completion) {
	u.dropParts()
	u.completed = how
	u.ended.Store(true)
}

type uploads struct {
	mu   sync.Mutex
	byID map[string]*upload
}

func (s *uploads) add(u *upload) (id string, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetAbandoned()
	if len(s.byID) >= maxUploads && !s.forgetOldestEnded() {
		return "", slowDown("too many multipart uploads are unfinished")
	} else if s.byID == nil {
		s.byID = map[string]*upload{}
	}
	u.began = time.Now()
	u.id, u.used = fmt.Sprintf("%016X%s", u.began.UnixNano(), rand.Text()), u.began
	s.byID[u.id] = u
	return u.id, nil
}

func (s *uploads) get(id, bucket, key string) (*upload, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.byID[id]
	if u == nil || u.bucket != bucket || u.key != key {
		return nil, s3err.GetNoSuchUploadErr(id)
	}
	u.used = time.Now()
	return u, nil
}

// unfinished is [uploads.get] for an upload that still takes parts.
func (s *uploads) unfinished(id, bucket, key string) (*upload, error) {
	u, err := s.get(id, bucket, key)
	if err == nil && u.ended.Load() {
		return nil, s3err.GetNoSuchUploadErr(id)
	} else if err == nil && !s.hasRoomForPart(u) {
		return nil, slowDown("unfinished multipart uploads have too many parts; complete or abort some")
	}
	return u, err
}

// hasRoomForPart always has some for the upload with the most parts, or uploads that filled it together could never end.
func (s *uploads) hasRoomForPart(u *upload) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.forgetAbandoned()
	var all, most int64
	for _, other := range s.byID {
		listed := other.listed.Load()
		all, most = all+listed, max(most, listed)
	}
	return all < maxListedParts || u.listed.Load() >= most && all < maxListedParts+maxParts
}

// forgetAbandoned needs the lock.
func (s *uploads) forgetAbandoned() {
	maps.DeleteFunc(s.byID, func(_ string, u *upload) bool {
		if time.Since(u.used) <= uploadTimeout || !u.mu.TryLock() {
			return false
		}
		defer u.mu.Unlock()
		u.end(u.completed) // That frees its spools.
		return true
	})
}

// forgetOldestEnded reports whether any upload had ended. The caller holds the lock.
func (s *uploads) forgetOldestEnded() bool {
	var oldest *upload
	for _, u := range s.byID {
		if u.ended.Load() && (oldest == nil || u.used.Before(oldest.used)) {
			oldest = u
		}
	}
	if oldest != nil {
		delete(s.byID, oldest.id)
	}
	return oldest != nil
}
