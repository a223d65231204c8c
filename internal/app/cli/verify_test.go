package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/client/clienttest"
	"github.com/ferrowood/holdfast/internal/drill/knownbug"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// verifyWithin has `verify --json` go through a thousand files.
func verifyWithin(t *testing.T, c *client.Client, timeout time.Duration, out, complaints io.Writer) error {
	cmd := new(cobra.Command)
	cmd.PersistentFlags().Bool("json", true, "")
	cmd.SetOut(out)
	cmd.SetErr(complaints)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	return verify(ctx, cmd, c, bulk.List{Items: make([]bulk.Item, 1000)}, client.ProofsOnly)
}

// B722. The JSON lines serve as a list, so none may be left out.
func TestFilesThatVerifyHadNoTimeForAreListedAndOnlyCounted(t *testing.T) {
	var out, complaints strings.Builder
	if err := verifyWithin(t, clienttest.Idle(t), 0, &out, &complaints); codeOf(err) != rpc.Unavailable || !strings.Contains(err.Error(), "1000 of 1000") {
		t.Errorf("it ended with %v", err)
	}
	if lines := strings.Count(out.String(), "\n"); lines != 1000 || complaints.Len() > 0 {
		t.Errorf("it printed %d lines, and %d complaints", lines, strings.Count(complaints.String(), "\n"))
	}
}

// B722
func TestAListThatATimeoutCutShortShowsIt(t *testing.T) {
	files, cmd := bulk.List{}, new(cobra.Command)
	for i := range 5 {
		files.Items = append(files.Items, bulk.Item{Path: fmt.Sprint(i), CID: client.ContentID{1}})
	}
	var out strings.Builder
	cmd.PersistentFlags().Bool("json", true, "")
	cmd.SetOut(&out)
	cmd.SetErr(io.Discard)
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	_ = verify(ctx, cmd, clienttest.Idle(t), files, client.ProofsOnly)
	lines := strings.SplitAfter(out.String(), "\n")
	for kept, wantBad := range map[string]int{"01234": 0, "0123401234": 0, "0": 1, "0123": 1, "0101234": 1, "0123401": 1, "13": 0, "02": 0, "34": 0} {
		var text string
		for _, digit := range kept {
			text += lines[digit-'0']
		}
		if list, err := bulk.ReadList(strings.NewReader(text)); err != nil || len(list.Items) != len(kept) || len(list.Bad) != wantBad {
			t.Errorf("the lines %s have %d files, and the faults %v (%v)", kept, len(list.Items), list.Bad, err)
		}
	}
}

// slowDisk takes that long over each write.
type slowDisk time.Duration

func (d slowDisk) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(d))
	return len(p), nil
}

func TestVerifyInJSONEndsAtItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 8 * time.Millisecond
		began := time.Now()
		if err := verifyWithin(t, clienttest.Idle(t), timeout, slowDisk(5*time.Microsecond), io.Discard); codeOf(err) != rpc.Unavailable || time.Since(began) > timeout {
			t.Errorf("it ended after %v with %v", time.Since(began), err)
		}
	})
}

// thinLink takes that long over each line, however many a write has.
type thinLink time.Duration

func (d thinLink) Write(p []byte) (int, error) {
	time.Sleep(time.Duration(d) * time.Duration(strings.Count(string(p), "\n")))
	return len(p), nil
}

// A write for each line would take half of the timeout, so there is time for them all.
func TestVerifyInJSONEndsAtItsTimeoutOnASlowDisk(t *testing.T) {
	if err := verifyWithNoKeeper(t, slowDisk(20*time.Millisecond)); err != nil {
		t.Error(err)
	}
	knownbug.Shows(t, "B722", verifyWithNoKeeper(t, thinLink(20*time.Millisecond)))
}

// verifyWithNoKeeper returns an error if the command ends late.
func verifyWithNoKeeper(t *testing.T, out io.Writer) (late error) {
	n := newTestNetwork(t)
	n.run(n.dir, "operator add alice")
	synctest.Test(t, func(t *testing.T) {
		const timeout = 40 * time.Second
		c, err := client.Open(n.ConfigOf("alice"), client.WithDialer(func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}))
		n.check(err)
		defer c.Close()
		began := time.Now()
		if err := verifyWithin(t, c, timeout, out, io.Discard); codeOf(err) != rpc.Unavailable {
			t.Fatalf("it ended with %v", err)
		}
		if over := time.Since(began) - timeout; over > outputGrace {
			late = fmt.Errorf("it ended %v after its timeout", over)
		}
	})
	return late
}
