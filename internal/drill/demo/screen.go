package demo

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"
)

// ANSI styles.
const (
	bold  = "1"
	faint = "2"
	red   = "31"
	green = "32"
	cyan  = "36"
)

// screen prints the story: with colour and a moving bar on a terminal, and as
// plain lines anywhere else.
type screen struct {
	out      io.Writer
	terminal bool
	steps    int
	tenths   int // of the progress last printed as a plain line
}

func newScreen(out io.Writer) screen {
	f, ok := out.(*os.File)
	terminal := ok && term.IsTerminal(int(f.Fd())) && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
	return screen{out: out, terminal: terminal, tenths: -1}
}

func (s *screen) step(format string, args ...any) {
	s.steps++
	s.line(s.styled(bold, fmt.Sprintf("\n%d. ", s.steps)+fmt.Sprintf(format, args...)))
}

func (s *screen) command(format string, args ...any) {
	s.line("   " + s.styled(cyan, "$ "+fmt.Sprintf(format, args...)))
}

func (s *screen) aside(format string, args ...any) {
	s.line("   " + s.styled(faint, fmt.Sprintf(format, args...)))
}

func (s *screen) good(format string, args ...any) {
	s.line("   " + s.styled(green, "✓ ") + fmt.Sprintf(format, args...))
}

func (s *screen) bad(format string, args ...any) {
	s.line("   " + s.styled(red, "✗ ") + fmt.Sprintf(format, args...))
}

func (s *screen) finish(text string) { s.line("\n" + s.styled(bold, text)) }

// progress shows a bar, which the next line overwrites until it is full.
func (s *screen) progress(done, total int, what string, elapsed time.Duration) {
	const width = 30
	filled := width * done / max(total, 1)
	bar := s.styled(green, strings.Repeat("█", filled)) + s.styled(red, strings.Repeat("░", width-filled))
	text := fmt.Sprintf("   %4.1f s  %s %d of %d %s", elapsed.Seconds(), bar, done, total, what)
	if tenths := 10 * filled / width; s.terminal && done < total {
		fmt.Fprint(s.out, clearLine, text)
	} else if tenths != s.tenths {
		s.tenths = tenths
		s.line(text)
	}
}

const clearLine = "\r\x1b[K"

func (s *screen) line(text string) {
	if s.terminal {
		text = clearLine + text
	}
	fmt.Fprintln(s.out, text)
}

func (s *screen) styled(style, text string) string {
	if !s.terminal {
		return text
	}
	return "\x1b[" + style + "m" + text + "\x1b[0m"
}
