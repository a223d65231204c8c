package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"

	"github.com/ferrowood/holdfast/internal/drill/load"
	"github.com/ferrowood/holdfast/internal/drill/operator"
	"github.com/ferrowood/holdfast/internal/drill/record"
)

// FloodCommand is the subcommand of `drill promises` that calls [ServeFlood].
const FloodCommand = "flood"

func flood(s *strike) error {
	waves := make([][]uint64, 3)
	for i := range waves {
		for range s.Flood {
			waves[i] = append(waves[i], s.rng.Uint64())
		}
	}
	f := s.clients.NewFlood(waves, s.grace()/2)
	return s.during(s.fault(nil, record.Overload), func() error { return s.swarm.flood(s.ctx, f, s.clients.Adopt) })
}

func (*simulated) flood(ctx context.Context, f operator.Flood, acked func(load.File)) error {
	return f.Run(ctx, acked)
}

// flood runs this program again, which appends to the same record.
func (p *processes) flood(ctx context.Context, f operator.Flood, acked func(load.File)) error {
	self, errSelf := os.Executable()
	order, errOrder := json.Marshal(f)
	cmd := exec.CommandContext(ctx, self, "promises", FloodCommand, "--record", filepath.Join(p.swarm.Dir, RecordFile))
	cmd.Stdin, cmd.Stderr = bytes.NewReader(order), os.Stderr
	out, errPipe := cmd.StdoutPipe()
	if err := errors.Join(errSelf, errOrder, errPipe); err != nil {
		return err
	} else if err := cmd.Start(); err != nil {
		return err
	}
	for files := json.NewDecoder(out); ; {
		var file load.File
		if err := files.Decode(&file); err == io.EOF {
			return cmd.Wait()
		} else if err != nil {
			return errors.Join(err, cmd.Process.Kill(), cmd.Wait())
		}
		acked(file)
	}
}

// ServeFlood reads a flood from in, runs it, and writes each acknowledged file to out.
func ServeFlood(ctx context.Context, in io.Reader, out io.Writer, w *record.Writer) error {
	var f operator.Flood
	if err := json.NewDecoder(in).Decode(&f); err != nil {
		return err
	}
	f.Config.Record = w
	var mu sync.Mutex
	var errOut error
	err := f.Run(ctx, func(file load.File) {
		mu.Lock()
		defer mu.Unlock()
		errOut = errors.Join(errOut, json.NewEncoder(out).Encode(file))
	})
	return errors.Join(err, errOut)
}
