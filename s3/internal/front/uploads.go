package front

import (
	"crypto/rand"
	"maps"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"

	"github.com/ferrowood/holdfast/client"
)

const (
	// maxUploads may be unfinished at once. Another is refused with SlowDown.
	maxUploads = 10_000
	// uploadTimeout after its last request, an unfinished upload may be forgotten.
	uploadTimeout = 24 * time.Hour
)

// upload is an unfinished multipart upload. Only the memory of the front that began it lists its parts.
type upload struct {
	bucket, key string
	attributes  client.Attributes
	algorithm   types.ChecksumAlgorithm
	kind        types.ChecksumType
	parts       sync.Map  // from an int32 to a part
	used        time.Time // guarded by the lock of uploads
}

type uploads struct {
	mu   sync.Mutex
	byID map[string]*upload
}

func (s *uploads) add(u *upload) (id string, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.byID, func(_ string, u *upload) bool { return time.Since(u.used) > uploadTimeout })
	if len(s.byID) >= maxUploads {
		return "", s3err.APIError{Code: "SlowDown", Description: "too many multipart uploads are unfinished", HTTPStatusCode: http.StatusServiceUnavailable}
	} else if s.byID == nil {
		s.byID = map[string]*upload{}
	}
	id, u.used = rand.Text(), time.Now()
	s.byID[id] = u
	return id, nil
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

func (s *uploads) remove(id string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byID, id)
}
