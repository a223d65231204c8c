package cli

import (
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/ferrowood/holdfast/internal/app/bulk"
)

const (
	redrawEvery = 150 * time.Millisecond
	// speedWindow is how many redraws the speed is taken over: about ten seconds.
	speedWindow = 64
)

// progressBar shows a job on a terminal. A nil one shows nothing.
type progressBar struct {
	stop, stopped chan struct{}
}

// showProgress draws a bar on stderr if that is a terminal. Until it is closed,
// what the command prints to the terminal goes above the bar.
func showProgress(cmd *cobra.Command, job *bulk.Progress, quiet bool) *progressBar {
	stdout, stderr := cmd.OutOrStdout(), cmd.ErrOrStderr()
	if quiet || !isTerminal(stderr) {
		return nil
	}
	screen := mpb.New(mpb.WithOutput(stderr), mpb.WithRefreshRate(redrawEvery))
	var speed speedometer
	bar := screen.New(0, mpb.BarStyle(), mpb.BarRemoveOnComplete(),
		mpb.PrependDecorators(decor.Any(func(decor.Statistics) string { return amounts(job) })),
		mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return speed.read(time.Now(), job) })))
	cmd.SetErr(screen)
	if isTerminal(stdout) {
		cmd.SetOut(screen)
	}

	p := &progressBar{make(chan struct{}), make(chan struct{})}
	go func() {
		defer close(p.stopped)
		for tick := time.Tick(redrawEvery); ; {
			select {
			case <-tick:
				bar.SetTotal(job.Total(), false)
				bar.SetCurrent(job.BytesDone.Load())
			case <-p.stop:
				bar.SetTotal(-1, true)
				screen.Wait()
				cmd.SetOut(stdout)
				cmd.SetErr(stderr)
				return
			}
		}
	}()
	return p
}

func (p *progressBar) close() {
	if p != nil {
		close(p.stop)
		<-p.stopped
	}
}

func isTerminal(w io.Writer) bool {
	f, ok := w.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}

func amounts(job *bulk.Progress) string {
	text := fmt.Sprintf("% .1f of % .1f", decor.SizeB1024(job.BytesDone.Load()), decor.SizeB1024(job.Total()))
	if files := job.Files.Load(); files > 1 {
		text = fmt.Sprintf("%d of %d files, %s", job.FilesDone.Load(), files, text)
	}
	return text
}

// speedometer measures recent speed. It counts only bytes that crossed the
// network, so that skipped files do not promise too early an end.
type speedometer struct{ samples []speedSample }

type speedSample struct {
	at    time.Time
	moved int64
}

func (s *speedometer) read(now time.Time, job *bulk.Progress) string {
	last := speedSample{now, job.Moved.Load()}
	s.samples = append(s.samples[max(0, len(s.samples)-speedWindow):], last)
	first := s.samples[0]
	if last.moved == first.moved || !now.After(first.at) {
		return "waiting"
	}
	speed := float64(last.moved-first.moved) / now.Sub(first.at).Seconds()
	left := time.Duration(float64(max(job.Total()-job.BytesDone.Load(), 0))/speed+1) * time.Second
	return fmt.Sprintf("% .1f/s, %v left", decor.SizeB1024(speed), left)
}
