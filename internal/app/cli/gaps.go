package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/app/bulk"
	"github.com/ferrowood/holdfast/internal/rpc"
)

const gapAdvice = "\nThose keys return with their hosts. If the hosts are gone for good, the name's owner can fill or delete the gap: see `holdfast name mend --help`."

// keyRange is a gap's range in JSON. The raw keys are given only if they are not text.
type keyRange struct {
	First    string `json:"first"`
	End      string `json:"end,omitempty"`
	RawFirst []byte `json:"raw_first,omitempty"`
	RawEnd   []byte `json:"raw_end,omitempty"`
}

func rangeOf(gap *client.Gap) keyRange {
	return keyRange{gap.First, gap.End, bulk.RawPath(gap.First), bulk.RawPath(gap.End)}
}

// splitGaps takes the error of a call that goes on past gaps.
func splitGaps(err error) (client.Gaps, error) {
	if gaps, ok := errors.AsType[client.Gaps](err); ok {
		return gaps, nil
	}
	return nil, err
}

// afterGaps reports the gaps that a command went past, and returns its error, which is never nil if there were any.
func afterGaps(cmd *cobra.Command, gaps client.Gaps, err error) error {
	if len(gaps) == 0 {
		return err
	}
	for _, gap := range gaps {
		if fmt.Fprintf(cmd.ErrOrStderr(), "holdfast: %v\n", gap); wantsJSON(cmd) {
			_ = printJSON(cmd, struct { // The command fails anyway.
				failure
				Gap keyRange `json:"gap"`
			}{failureOf(gap), rangeOf(gap)})
		}
	}
	incomplete := rpc.Errorf(codeOf(gaps), "the name's listing cannot be read in full, so it may have other files than these.%s", gapAdvice)
	if err == nil {
		return itemized{incomplete}
	} else if rank(incomplete) < rank(err) {
		return fmt.Errorf("%w\nBesides, %v", incomplete, err)
	}
	return fmt.Errorf("%w\nBesides, %v", err, incomplete)
}
