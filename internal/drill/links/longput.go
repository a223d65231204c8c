package links

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/swarm"
	"github.com/ferrowood/holdfast/internal/format/unit"
)

// longPut is one `holdfast put` of more files than its link can carry before the case ends.
type longPut struct {
	swarm *swarm.Swarm
	dir   string
	files map[string]load.File // by the line that put must print
}

// pace is in files a second.
type pace struct {
	calm, struck float64
	longestGap   time.Duration // between two files, after the fault
}

func (s *stage) newLongPut() (*longPut, error) {
	perSecond := float64(s.OperatorLink.In(time.Second)) / float64(fileSize) // Through relays, each byte is sent only once.
	p := &longPut{swarm: s.swarm, dir: filepath.Join(s.swarm.Dir, "long-put"), files: map[string]load.File{}}
	if err := os.Mkdir(p.dir, 0o700); err != nil {
		return nil, err
	}
	for _, f := range sized(unit.Size(fileSize)).Files(s.rng, int(perSecond*(2*warmUp+s.Calm+s.For).Seconds())) {
		p.files[f.CID+"  "+f.CID] = f
		if err := f.WriteFile(filepath.Join(p.dir, f.CID)); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// run stores files until the end of the case, and then kills the command. Until then that must report no failure.
func (p *longPut) run(ctx context.Context, at phases, acked *ackedFiles) (got pace, err error) {
	ctx, cancel := context.WithDeadline(ctx, at.end)
	defer cancel()
	var complaints bytes.Buffer
	put := p.swarm.Command(ctx, "put", "--quiet", "--source", longPutIP.String(), p.dir)
	put.Stderr = &complaints
	list, err := put.StdoutPipe()
	if err != nil {
		return got, err
	} else if err := put.Start(); err != nil {
		return got, err
	}
	last := at.fault
	for lines := bufio.NewScanner(list); lines.Scan(); {
		f, ok := p.files[lines.Text()]
		if !ok {
			err = fmt.Errorf("%w: put listed %q", load.ErrWrongBytes, lines.Text())
			cancel()
			break
		}
		acked.add(f)
		if now := time.Now(); now.After(at.fault) {
			got.struck += 1 / at.end.Sub(at.fault).Seconds()
			got.longestGap, last = max(got.longestGap, now.Sub(last)), now
		} else if now.After(at.calm) {
			got.calm += 1 / at.fault.Sub(at.calm).Seconds()
		}
	}
	got.longestGap = max(got.longestGap, at.end.Sub(last))
	if exit := put.Wait(); err == nil && (ctx.Err() == nil || complaints.Len() > 0) {
		err = fmt.Errorf("the long put failed, or ended early (%v): %.1000s", exit, complaints.Bytes())
	}
	return got, err
}
