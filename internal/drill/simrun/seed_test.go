//go:build seeded

package simrun

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime/pprof"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/ferrowood/holdfast/internal/drill/promises"
	"github.com/ferrowood/holdfast/internal/drill/record"
	"github.com/ferrowood/holdfast/internal/sim/seeded"
)

var (
	seed     = flag.Uint64("seed", 1, "what to run")
	dir      = flag.String("dir", "", "a folder that has the plan, and gets the trace, the record and the verdict")
	schedule = flag.Uint64("schedule", 0, "which order of goroutines, and which keys")
	storm    = flag.String("storm", "", "play this storm, given in JSON, instead")
	profile  = flag.Bool("profile", false, "write a profile of the processor too")
)

// TestSeed is the program that a [Batch] runs for each seed. It is a test only
// because Go gives a fake clock and a seeded crypto/rand to nothing else.
func TestSeed(t *testing.T) {
	if *profile {
		f, err := os.Create(filepath.Join(*dir, "cpu.pprof"))
		if err != nil || pprof.StartCPUProfile(f) != nil {
			t.Fatal("cannot profile:", err)
		}
	}
	ended := make(chan error)
	go func() {
		// The bubble never ends, as that would wait for every goroutine in it.
		err := <-ended
		pprof.StopCPUProfile()
		if err != nil {
			fmt.Printf("seed %d FAILED %v\n", *seed, err)
			syscall.Exit(1)
		}
		syscall.Exit(0)
	}()
	random := *seed + *schedule<<48
	cryptotest.SetGlobalRandom(t, random)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Second) // so that the bubble's own goroutine is waiting
		seeded.Start(random)
		if *storm != "" {
			ended <- runStorm()
		} else {
			ended <- runSeed()
		}
		<-ended
	})
}

func runSeed() error {
	saved, err := LoadPlan(filepath.Join(*dir, PlanFile))
	if err != nil {
		return err
	}
	s := saved.Simulation
	trace, err := os.Create(filepath.Join(*dir, TraceFile))
	if err != nil {
		return err
	}
	defer trace.Close()
	fmt.Fprintf(trace, "seed %d: %v\n", *seed, s)
	out, err := record.Append(filepath.Join(*dir, promises.RecordFile))
	if err != nil {
		return err
	}
	checksum, err := s.Run(context.Background(), *dir, out, trace)
	if err := errors.Join(err, out.Close()); err != nil {
		return err
	}
	v, err := promises.JudgeFolder(*dir)
	if err != nil {
		return err
	} else if len(v.Broken()) > 0 {
		return fmt.Errorf("%08x %s", checksum, v.Summary())
	}
	fmt.Printf("seed %d ok %08x\n", *seed, checksum)
	return nil
}

func runStorm() error {
	var p promises.Storm
	if err := json.Unmarshal([]byte(*storm), &p); err != nil {
		return err
	}
	trace, err := os.Create(filepath.Join(*dir, TraceFile))
	if err != nil {
		return err
	}
	defer trace.Close()
	p.Dir = *dir
	figures, err := p.Simulate(context.Background(), trace, log.New(os.Stderr, "", log.Ltime))
	if figures != nil {
		figures.Print(os.Stdout)
	}
	return err
}
