package client

import (
	"github.com/ferrowood/holdfast/internal/client/upload"
	"github.com/ferrowood/holdfast/internal/format/group"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// A PutOption changes one store.
type PutOption func(*putOptions)

type putOptions struct {
	upload.Options
	unpacked bool
}

func putOptionsOf(opts []PutOption) putOptions {
	o := putOptions{Options: upload.NewOptions()}
	for _, opt := range opts {
		opt(&o)
	}
	return o
}

// WithProgress has f told now and then how much of the file has been sent. The
// count falls back when a store must start again. f must not block.
func WithProgress(f func(done, size int64)) PutOption {
	return func(o *putOptions) { o.Progress = f }
}

// WithSpareQuota has a new file refused unless it leaves some bytes of the quota free, as for the version that is to name it.
func WithSpareQuota(bytes int64) PutOption { return func(o *putOptions) { o.Spare = bytes } }

// WithRoot has root set once the file is acknowledged. Keep it with the content
// ID: it spares [Client.Verify] reading the whole file.
func WithRoot(root *Root) PutOption { return func(o *putOptions) { o.Root = root } }

// Copy is the copy of a file that an acknowledgement was for, as the swarm may
// have several. It is for logs and audits: fetching takes only the content ID.
type Copy struct {
	Group  group.ID      `json:"group"`
	Offset int64         `json:"offset"` // of the file's slots on the group's shelves
	Hosts  []identity.ID `json:"hosts"`  // by index: those that passed the client's challenge. Slots move later.
}

// WithCopy has acked set once the file is acknowledged. For a file in parts, that is the copy of their list.
func WithCopy(acked *Copy) PutOption { return func(o *putOptions) { o.Acked = (*upload.Copy)(acked) } }

// WithPartCopies has f told of each part of a large file once that is acknowledged, even
// if the store fails later. Calls may come at the same time, and in any order.
func WithPartCopies(f func(offset int64, acked Copy)) PutOption {
	return func(o *putOptions) { o.PartAcked = func(offset int64, acked upload.Copy) { f(offset, Copy(acked)) } }
}

// WithExpectedSize tells [Client.PutStream] how long its stream will be, so that it can begin while a
// fast one is still arriving. A wrong size costs only time.
func WithExpectedSize(size int64) PutOption { return func(o *putOptions) { o.Expected = size } }

// WithReadBack has a file that the swarm had already be read back in full before it is
// acknowledged, and sent again if that fails. It is off because that downloads the file. Turn it
// on before deleting the file: that hosts have checked all of their slots is only their word.
// See journal/bugs/b07-damaged-duplicate-acknowledged.md.
func WithReadBack() PutOption { return func(o *putOptions) { o.ReadBack = true } }
