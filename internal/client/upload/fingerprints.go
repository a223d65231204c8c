package upload

import (
	"bytes"
	"context"
	"errors"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/format/slot"
	"github.com/ferrowood/holdfast/internal/rpc"
)

var errWrongFingerprint = errors.New("its fingerprint is not that of the slot that it was sent")

// explainMismatch finds out why the hosts' fingerprints disagree. The keeper cannot tell a wrong
// encoding from a host that lies, but the client has the slots. It returns the hosts whose
// fingerprints are wrong, which have then failed like those that give no first proof.
func (d *delivery) explainMismatch(ctx context.Context, m api.Mismatch) (failed map[int]error, _ error) {
	own, err := fingerprintsOf(ctx, d.files, m.Seed)
	if err != nil {
		return nil, err
	} else if !d.files[0].entry.Code.IsCodeword(own) {
		return nil, errMiscoded
	}
	failed = map[int]error{}
	for i := range min(len(own), len(m.Fingerprints)) {
		if !bytes.Equal(own[i], m.Fingerprints[i]) {
			failed[i] = errWrongFingerprint
		}
	}
	if len(failed) == 0 {
		return nil, d.doubt(d.keeper, rpc.Errorf(rpc.Unavailable, "keeper %s refused fingerprints that agree", d.keeper.Addr))
	}
	return failed, nil
}

// fingerprintsOf returns what each host of some files should answer, by index.
func fingerprintsOf(ctx context.Context, files []*encodedFile, seed slot.Seed) ([][]byte, error) {
	code := files[0].entry.Code
	slots := make([]*slot.Fingerprinter, code.N)
	for i := range slots {
		slots[i] = slot.NewFingerprinter(code, seed)
	}
	for _, file := range files {
		var stripe int64
		err := file.replay(ctx, func(blocks [][]byte) (err error) {
			for i, block := range blocks {
				err = errors.Join(err, slots[i].AddBlock(file.entry.Layout(), stripe, block))
			}
			stripe++
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	sums := make([][]byte, code.N)
	for i, f := range slots {
		sums[i] = f.Sum()
	}
	return sums, nil
}
