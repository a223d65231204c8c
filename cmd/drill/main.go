package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/internal/drill/usage"
)

// cacheVar sets the size of every gateway's cache.
const cacheVar = "HOLDFAST_CACHE"

func main() {
	os.Setenv("HOLDFAST_UPNP", "off") // for every host that a drill starts
	os.Setenv(cacheVar, "0")          // or a gateway could hide that the swarm has lost a file
	usage.ProfileIfAsked("drill")
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRoot().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "drill:", err)
		os.Exit(1)
	}
}

// common holds the flags that every drill takes. They are settled before a
// subcommand runs.
type common struct {
	holdfast string // an absolute path
	dir      string
	seed     uint64
}

// withoutHoldfast marks a command that does not run the binary.
var withoutHoldfast = map[string]string{"holdfast": "unused"}

func newRoot() *cobra.Command {
	c := new(common)
	root := &cobra.Command{
		Use:               "drill",
		Short:             "Load a holdfast swarm, break it, and check and time what happens",
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return c.settle(cmd) },
	}
	flags := root.PersistentFlags()
	flags.StringVar(&c.holdfast, "holdfast", "", "the `binary` to drill (default: the one beside drill)")
	flags.StringVar(&c.dir, "dir", "", "keep the swarm in this `folder` (default: a temporary one)")
	flags.Uint64Var(&c.seed, "seed", 0, "decides the data, the traffic and the faults (default: a fresh one)")
	root.AddCommand(newDemo(c), newFiles(c), newLinks(c), newCrowd(c), newPeak(c), newStorm(c), newPromises(c), newSim(c), newModel(c), newScale(c))
	return root
}

// newLog returns the log of a command's progress.
func newLog(cmd *cobra.Command) *log.Logger { return log.New(cmd.ErrOrStderr(), "", log.Ltime) }

func (c *common) settle(cmd *cobra.Command) error {
	if !cmd.Flags().Changed("seed") {
		c.seed = rand.Uint64N(1e9) // short enough to type
	}
	if cmd.Name() == "help" || maps.Equal(cmd.Annotations, withoutHoldfast) {
		return nil
	}
	if c.holdfast == "" {
		self, err := os.Executable()
		if err != nil {
			return err
		}
		c.holdfast = filepath.Join(filepath.Dir(self), "holdfast")
	}
	path, err := exec.LookPath(c.holdfast)
	if err != nil {
		return fmt.Errorf("%w; run `make build`, or name a binary with --holdfast", err)
	}
	c.holdfast, err = filepath.Abs(path)
	return err
}
