package front

import (
	"bufio"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/ferrowood/holdfast/client"
)

// body is a request's body, with its size and the checksum given in a header. versitygw's
// reader checks the signed SHA-256, Content-MD5 and any trailer, and fails in place of ending.
type body struct {
	io.Reader // reads from checked
	checked   *stickyReader
	hashed    *utils.HashReader
	size      int64
	algorithm types.ChecksumAlgorithm
}

func newBody(r io.Reader, size int64, algorithm types.ChecksumAlgorithm, given checksum) (body, error) {
	hashed, err := utils.NewHashReader(r, given.value, hashType(algorithm))
	if err != nil {
		return body{}, notImplemented("the checksum " + string(algorithm))
	}
	checked := &stickyReader{r: hashed}
	return body{checked, checked, hashed, size, types.ChecksumAlgorithm(strings.Clone(string(algorithm)))}, nil
}

// part describes the body once it has been read, unless it was not whole or reading it met err.
func (b body) part(size int64, etag string, err error) (*part, error) {
	if errors.Is(b.checked.err, io.ErrUnexpectedEOF) || err == nil && (b.checked.err != io.EOF || size != b.size) {
		return nil, s3err.GetAPIError(s3err.ErrIncompleteBody)
	} else if err != nil {
		return nil, err
	}
	return &part{size: size, etag: etag, arrived: time.Now(), checksum: checksum{b.algorithm, b.hashed.Sum()}}, nil
}

// refuse reads the rest of the body. A client whose body is cut off sees no answer, and tries again.
func (b body) refuse(why error) error {
	_, _ = io.Copy(io.Discard, b)
	return why
}

// receive uploads a body.
func (f *front) receive(b body, opts ...client.PutOption) (*part, error) {
	// The writer may delete its own copy after a 200, so one that the swarm already has is read back.
	content, err := f.client.Upload(f.life, b, append(opts, client.WithReadBack())...)
	if errors.Is(err, client.ErrSecret) {
		return nil, b.refuse(f.s3Error(err))
	}
	p, err := b.part(content.Size(), content.ETag(), err)
	if err != nil {
		return nil, f.s3Error(err)
	}
	p.content = content
	p.isStored.Store(true)
	return p, nil
}

var errSpoolDamaged = s3err.APIError{Code: "InvalidPart", Description: "a part was damaged in the front's TMPDIR; upload it again", HTTPStatusCode: http.StatusBadRequest}

// spool copies a body to a temporary file, for which room has been taken.
func (b body) spool(giveBack func()) (*part, error) {
	s, err := newSpool(giveBack)
	if err != nil {
		return nil, fmt.Errorf("spool the part (TMPDIR says where): %w", err)
	}
	sum := md5.New()
	size, err := io.CopyBuffer(io.MultiWriter(s, sum), io.LimitReader(b, b.size+1), make([]byte, 256<<10))
	p, err := b.part(size, fmt.Sprintf("%x", sum.Sum(nil)), err)
	if err != nil {
		s.discard()
		return nil, err
	}
	p.spool = s
	return p, nil
}

// stickyReader repeats its first error. A failed check may come with the last bytes, and [io.CopyN] drops such an error.
type stickyReader struct {
	r   io.Reader
	err error
}

func (s *stickyReader) Read(p []byte) (n int, _ error) {
	if s.err == nil {
		n, s.err = s.r.Read(p)
	}
	return n, s.err
}

// fetch returns a range of some content, which the caller must close. It waits for the first
// byte, so that an object that cannot be read gets a 503 rather than a 200 that breaks off.
func (f *front) fetch(content client.Content, from, length int64) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(f.life)
	r, w := io.Pipe()
	go func() { w.CloseWithError(f.client.CopyContent(ctx, content, w, from, from+length)) }()
	buffered := bufio.NewReaderSize(r, int(min(length, 256<<10)))
	d := download{buffered, r, cancel}
	if _, err := buffered.Peek(1); err != nil && err != io.EOF {
		d.Close()
		return nil, f.s3Error(err)
	}
	return d, nil
}

type download struct {
	io.Reader
	pipe   io.Closer
	cancel context.CancelFunc
}

func (d download) Close() error {
	d.cancel()
	return d.pipe.Close()
}
