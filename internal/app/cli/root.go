// Package cli is the holdfast command. Data goes to stdout and messages to
// stderr, and the exit status says what kind of failure there was.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Main runs the command that os.Args names, and returns its exit status.
// A first interrupt asks it to stop, and a second one kills it.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return unlessHung(ctx, execute)
}

func execute(ctx context.Context) int {
	root, understood := newRoot(), false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		understood = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	if !understood {
		err = usagef("%s; see `%s --help`", plainly(cmd, err), cmd.CommandPath())
	}
	// Parsing may have stopped short of the flag.
	complain(cmd, err, wantsJSON(cmd) || !understood && slices.Contains(os.Args, "--json"))
	return exitStatus[codeOf(err)]
}

// plainly rewords a complaint about the command line. One about the arguments
// becomes the form that they should have.
func plainly(cmd *cobra.Command, err error) string {
	text, args := strings.TrimSpace(err.Error()), cmd.Flags().Args()
	if wrong := cmd.ValidateArgs(args); wrong != nil && wrong.Error() == err.Error() && !cmd.HasSubCommands() {
		return "the form is `" + strings.TrimSuffix(cmd.UseLine(), " [flags]") + "`"
	}
	return strings.NewReplacer("\n\nDid you mean this?\n\t", "; perhaps you mean ", "\n\t", " or ").Replace(text)
}

// The headings of the help.
const (
	filesGroup = "files"
	nodesGroup = "nodes"
	undoGroup  = "undo"
)

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:     "holdfast",
		Short:   "Keep files alive on volunteers' machines",
		Version: describeRelease(),
		Long: `Holdfast keeps files alive on volunteers' machines.

Each file is erasure-coded into pieces, called slots, which lie on different hosts.
Keepers record where they are, check that they stay there, and order repairs.
A network's running nodes are its swarm. docs/design.md has a glossary.

Exit status: 0 done, 1 failed, 2 usage, 3 not_found, 4 unavailable, 5 busy, 6 denied.`,
		Example: `  holdfast dev --dir swarm &
  export HOLDFAST_CONFIG=swarm/network/operator.toml
  holdfast put block.dat`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetVersionTemplate("{{.Version}}\n")
	// --json gives output that a program can read, and lists with roots, which let verify read 256 KiB of a file and not all of
	// it. It is off because the plain line is fixed, and scripts parse it. Turn it on for lists that will be verified. See
	// journal/health-belongs-to-a-root.md.
	root.PersistentFlags().Bool("json", false, "print one JSON object a line")
	addLogFlag(root)
	addGroup(root, filesGroup, "Files:", newPut(), newGet(), newCat(), newLs(), newHistory(), newRm(), newUsage(), newVerify(), newStat(), newName(), newStatus(), newGateway())
	addGroup(root, nodesGroup, "Nodes and networks:", newDev(), newPlan(), newInit(), newKeeper(), newHost(), newInspect(), newOperator(), newInvitation(), newFailedJoins(), newCode(), newProofs(), newScope(), newTerms(), newEndWait())
	addGroup(root, undoGroup, "Undoing and purging:", newUnban(), newBan(), newUntrash(), newPurge())
	root.AddCommand(newVersion())
	return root
}

func addGroup(root *cobra.Command, id, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: id, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = id
		root.AddCommand(cmd)
	}
}

// exitStatus is part of the interface: scripts rely on it.
var exitStatus = map[rpc.Code]int{
	rpc.Failed: 1, rpc.Usage: 2, rpc.NotFound: 3, rpc.Unavailable: 4, rpc.Busy: 5, rpc.Denied: 6,
}

// codeOf returns the code of an error as scripts know it.
func codeOf(err error) rpc.Code {
	if code := rpc.CodeOf(err); exitStatus[code] != 0 {
		return code
	}
	return rpc.Failed
}

// usagef returns the error for bad arguments or a bad config.
func usagef(format string, args ...any) error { return rpc.Errorf(rpc.Usage, format, args...) }

// itemized is an error whose particulars a command has already printed, each
// on the JSON line of its file, so that it needs no line of its own.
type itemized struct{ error }

func (e itemized) Unwrap() error { return e.error }

// failure is an error in JSON. Embed it in the line of the item that failed.
type failure struct {
	Code  rpc.Code `json:"code"`
	Error string   `json:"error"`
	Cause string   `json:"cause,omitempty"`
}

func failureOf(err error) failure { return failure{codeOf(err), err.Error(), api.PublicCause(err)} }

// adviceFor returns a line on what to do, for errors that any command may meet.
func adviceFor(err error) string {
	_, reached := errors.AsType[api.KeeperRefusal](err)
	if errors.Is(err, api.ErrNoKeeper) && !reached && !errors.Is(err, context.Canceled) && !errors.Is(err, api.ErrCatalogFull) {
		return "\nCheck this machine's connection, and that most of the keepers in the config are running."
	} else if _, inGap := errors.AsType[*client.Gap](err); inGap {
		return gapAdvice
	}
	return ""
}

func complain(cmd *cobra.Command, err error, inJSON bool) {
	fmt.Fprintf(cmd.ErrOrStderr(), "holdfast: %v%s\n", err, adviceFor(err))
	if _, printed := errors.AsType[itemized](err); inJSON && !printed {
		printJSON(cmd, failureOf(err))
	}
}
