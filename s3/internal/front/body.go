package front

import (
	"bufio"
	"context"
	"errors"
	"io"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/ferrowood/holdfast/client"
)

// part is a body that has passed every check.
type part struct {
	content  client.Content
	checksum checksum
}

// receive uploads a body, and checks its size and the checksum given in a header. versitygw's
// reader checks the signed SHA-256, Content-MD5 and any trailer, and fails in place of ending.
func (f *front) receive(body io.Reader, size int64, algorithm types.ChecksumAlgorithm, given checksum, opts ...client.PutOption) (part, error) {
	hashed, err := utils.NewHashReader(body, given.value, hashType(algorithm))
	if err != nil {
		return part{}, notImplemented("the checksum " + string(algorithm))
	}
	checked := &stickyReader{r: hashed}
	// The writer may delete its own copy after a 200, so one that the swarm already has is read back.
	content, err := f.client.Upload(f.life, checked, append(opts, client.WithReadBack())...)
	if errors.Is(checked.err, io.ErrUnexpectedEOF) {
		return part{}, s3err.GetAPIError(s3err.ErrIncompleteBody)
	} else if err != nil {
		return part{}, f.s3Error(err)
	} else if checked.err != io.EOF || content.Size() != size {
		return part{}, s3err.GetAPIError(s3err.ErrIncompleteBody)
	}
	return part{content, checksum{types.ChecksumAlgorithm(strings.Clone(string(algorithm))), hashed.Sum()}}, nil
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
