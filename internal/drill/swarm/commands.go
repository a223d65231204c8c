package swarm

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"time"
)

// Command returns a holdfast command, set up as an operator of this swarm.
func (s *Swarm) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, s.Holdfast, args...)
	cmd.Env = append(os.Environ(), "HOLDFAST_CONFIG="+s.Config)
	return cmd
}

// FileReport is a line of `holdfast stat`.
type FileReport struct {
	CID   string       `json:"cid"`
	Size  int64        `json:"size"`
	K     int          `json:"k"`
	N     int          `json:"n"`
	State string       `json:"state"`
	Slots []SlotReport `json:"slots"`
}

// SlotReport is what the keepers say of one slot.
type SlotReport struct {
	Index     int       `json:"index"`
	Host      string    `json:"host"`
	State     string    `json:"state"`
	LastProof time.Time `json:"last_proof"`
}

// Held reports whether the keepers count on the slot.
func (s SlotReport) Held() bool { return s.State == "held" }

// Stat asks about files. Beside an error it returns the reports that it did get.
func (s *Swarm) Stat(ctx context.Context, cids ...string) ([]FileReport, error) {
	reports, err := StatAs[FileReport](ctx, s, cids)
	return slices.DeleteFunc(reports, func(r FileReport) bool { return r.State == "" }), err
}

// StatAs is [Swarm.Stat] with another type for its lines, those of errors included.
func StatAs[T any](ctx context.Context, s *Swarm, cids []string) ([]T, error) {
	const batch = 400 // fits Windows' command line of 32 KiB
	var reports []T
	var errs []error
	for some := range slices.Chunk(cids, batch) {
		lines, err := jsonLines[T](s.Command(ctx, append([]string{"stat", "--json"}, some...)...))
		reports, errs = append(reports, lines...), append(errs, err)
	}
	return reports, errors.Join(errs...)
}

// Status is what `holdfast status` prints.
type Status struct {
	Files         int64 `json:"files"`
	Bytes         int64 `json:"bytes"`
	SlotsLost     int64 `json:"slots_lost"`
	ProofsChecked int64 `json:"proofs_checked"`
	Hosts         []struct {
		ID       string `json:"id"`
		Region   string `json:"region"`
		Standing string `json:"standing"`
	} `json:"hosts"`
}

// Standing returns the IDs of the hosts that have this standing.
func (s Status) Standing(standing string) (ids []string) {
	for _, h := range s.Hosts {
		if h.Standing == standing {
			ids = append(ids, h.ID)
		}
	}
	return ids
}

// Status asks about the swarm.
func (s *Swarm) Status(ctx context.Context) (Status, error) { return StatusAs[Status](ctx, s) }

// StatusAs is [Swarm.Status] with another type for the answer.
func StatusAs[T any](ctx context.Context, s *Swarm) (status T, _ error) {
	lines, err := jsonLines[T](s.Command(ctx, "status", "--json"))
	if err != nil {
		return status, err
	} else if len(lines) != 1 {
		return status, fmt.Errorf("holdfast status printed %d objects, not one", len(lines))
	}
	return lines[0], nil
}

// StoredSlot is a line of `holdfast inspect`.
type StoredSlot struct {
	CID    string `json:"cid"`
	Index  int    `json:"index"`
	File   string `json:"file"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
	OK     bool   `json:"ok"`
	Group  string `json:"group"`
	Order  uint64 `json:"order"`
	Sealed bool   `json:"sealed"`
}

// Inspect lists the slots on a host's disk. Beside an error it returns those
// that it did get.
func (s *Swarm) Inspect(ctx context.Context, host *Node) ([]StoredSlot, error) {
	return jsonLines[StoredSlot](s.Command(ctx, "inspect", "--json", "--dir", host.Dir))
}

func jsonLines[T any](cmd *exec.Cmd) ([]T, error) {
	var stdout bytes.Buffer
	cmd.Stdout = &stdout
	_, ranErr := Run(cmd)
	var lines []T
	for decoder := json.NewDecoder(&stdout); ; {
		var line T
		if err := decoder.Decode(&line); err == io.EOF {
			return lines, ranErr
		} else if err != nil {
			return lines, errors.Join(ranErr, fmt.Errorf("read holdfast %s: %w", cmd.Args[1], err))
		}
		lines = append(lines, line)
	}
}

// Usage is what a command cost.
type Usage struct {
	Wall, CPU  time.Duration
	PeakMemory int64 // resident bytes; zero but on Linux
}

// Run runs a [Swarm.Command]. Its error wraps the [exec.ExitError], and quotes
// what the command said.
func Run(cmd *exec.Cmd) (Usage, error) {
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	start := time.Now()
	if err := cmd.Start(); err != nil {
		return Usage{}, err
	}
	p, peak := &process{Process: cmd.Process, exited: make(chan struct{})}, make(chan int64)
	go func() { peak <- p.watchPeakMemory() }()
	err := cmd.Wait()
	wall := time.Since(start)
	close(p.exited)
	usage := Usage{wall, cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime(), <-peak}
	if err != nil {
		err = fmt.Errorf("holdfast %s: %w: %.1000s", cmd.Args[1], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return usage, err
}

// watchPeakMemory samples the kernel's high-water mark until the process ends.
// The figure that comes with the exit status will not do: it starts from the
// memory of the parent.
func (p *process) watchPeakMemory() (peak int64) {
	for {
		select {
		case <-p.exited:
			return peak
		case <-time.After(pollEvery):
			peak = max(peak, p.peakMemory())
		}
	}
}
