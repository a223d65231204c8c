package locate

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/client/core"
	"github.com/ferrowood/holdfast/internal/client/errs"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// Terms asks the keepers whether the terms of some files are past. One keeper's word will do for a term that is running.
// That it is past is a denial, and takes as many keepers as any other. What they leave open for a moment is [api.TermUnknown].
func (f *Finder) Terms(ctx context.Context, files []api.TemporaryFile) ([]api.TermReport, error) {
	reports := make([]api.TermReport, len(files))
	asking, ctx := errgroup.WithContext(ctx)
	asking.SetLimit(maxBatches)
	for from := 0; from < len(files); from += api.MaxTerms {
		to := min(from+api.MaxTerms, len(files))
		asking.Go(func() error { return f.askTerms(ctx, files[from:to], reports[from:to]) })
	}
	return reports, asking.Wait()
}

func isUnknown(r api.TermReport) bool { return !r.State.IsRunning() && !r.State.IsPast() }

func (f *Finder) askTerms(ctx context.Context, files []api.TemporaryFile, reports []api.TermReport) error {
	for retry := core.UnlessHurried(ctx, f.core.Timing().Briefly()); ; {
		told, err := core.Ask(ctx, f.core, api.Terms, files)
		if code := errs.CodeOf(err); code == rpc.Failed || code == rpc.NotFound {
			return errs.Because(err, rpc.Unavailable, "the keepers do not answer questions about terms, and may need an upgrade")
		} else if err != nil {
			return err
		}
		needed := f.core.Keepers.DenialsNeeded()
		for i, r := range told[:min(len(told), len(reports))] {
			if r.State.IsRunning() || r.State.IsPast() && needed == 1 {
				reports[i] = r
			}
		}
		if needed > 1 && slices.ContainsFunc(reports, isUnknown) {
			f.askSeveralOfTerms(ctx, files, reports, needed)
		}
		if !slices.ContainsFunc(reports, isUnknown) || !retry(ctx) {
			return nil
		}
	}
}

// askSeveralOfTerms fills in the reports that are unknown, as far as the keepers agree.
func (f *Finder) askSeveralOfTerms(ctx context.Context, files []api.TemporaryFile, reports []api.TermReport, needed int) {
	ctx, cancel := context.WithTimeout(ctx, f.core.LookupTime())
	defer cancel()
	type reply struct {
		from identity.ID
		told []api.TermReport
	}
	keepers := firstKeepers(f.core.Keepers.Ranked(files[0].CID[:]))
	replies := make(chan reply, len(keepers))
	for _, keeper := range keepers {
		go func() {
			told, _ := api.Terms.Do(ctx, f.core.RPC, keeper, files) // A keeper that fails has no say.
			replies <- reply{keeper.ID, told}
		}()
	}
	heard, past := map[identity.ID]bool{}, make([]int, len(files))
	for left := len(keepers); left > 0 && slices.ContainsFunc(reports, isUnknown); left-- {
		r := <-replies
		if len(r.told) != len(files) || heard[r.from] {
			continue
		}
		heard[r.from] = true
		for i, told := range r.told {
			if told.State.IsPast() {
				past[i]++
			}
			if isUnknown(reports[i]) && (told.State.IsRunning() || past[i] >= needed) {
				reports[i] = told
			}
		}
	}
}
