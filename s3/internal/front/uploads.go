package front

import (
	"crypto/rand"
	"maps"
	"net/http"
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
	// uploadTimeout after its last request, an upload may be forgotten. One that has ended also makes way for a new one.
	uploadTimeout = 24 * time.Hour
)

// upload is a multipart upload. Only the memory of the front that began it lists its parts.
type upload struct {
	id          string
	bucket, key string
	attributes  client.Attributes
	algorithm   types.ChecksumAlgorithm
	kind        types.ChecksumType
	used        time.Time // guarded by the lock of uploads

	mu        sync.Mutex  // held throughout a Complete or an Abort, so that one of them wins
	ended     atomic.Bool // set under mu
	parts     map[int32]part
	inDoubt   *completion // the first that failed after its version may have been offered
	completed *completion
}

// setPart keeps a part unless its caller has gone, and may have sent that number again.
func (u *upload) setPart(from caller, number int32, p part) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.ended.Load() {
		return s3err.GetNoSuchUploadErr(u.id)
	} else if err := from.checkWaiting(); err != nil {
		return err
	}
	u.parts[number] = p
	return nil
}

// end records how the upload was completed, or with nil, that it never will be. The caller holds its lock.
func (u *upload) end(how *completion) {
	u.parts, u.completed = nil, how
	u.ended.Store(true)
}

type uploads struct {
	mu   sync.Mutex
	byID map[string]*upload
}

func (s *uploads) add(u *upload) (id string, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.byID, func(_ string, u *upload) bool { return time.Since(u.used) > uploadTimeout })
	if len(s.byID) >= maxUploads && !s.forgetOldestEnded() {
		return "", s3err.APIError{Code: "SlowDown", Description: "too many multipart uploads are unfinished", HTTPStatusCode: http.StatusServiceUnavailable}
	} else if s.byID == nil {
		s.byID = map[string]*upload{}
	}
	u.id, u.used = rand.Text(), time.Now()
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
	}
	return u, err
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
