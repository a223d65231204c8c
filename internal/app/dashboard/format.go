package dashboard

import (
	"fmt"
	"html/template"
	"strconv"
	"strings"
	"time"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

// formats is what the pages may call.
var formats = template.FuncMap{
	"count": count, "counted": counted, "brief": brief, "size": size, "rate": rate, "span": span, "ago": ago,
	"sentence": sentence, "shares": shares, "answering": answering,
	"float": func(n int64) float64 { return float64(n) },
	"text":  func(s *string) string { return *s },
	"known": func(id identity.ID) bool { return id != identity.ID{} },
}

// count writes a whole number of any type as 1,234,567.
func count(n any) string {
	text := fmt.Sprint(n)
	for i := len(text) - 3; i > 0 && text[i-1] != '-'; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}

// counted writes "1 file" or "2 files".
func counted(n any, noun string) string {
	if count(n) != "1" {
		noun += "s"
	}
	return count(n) + " " + noun
}

// brief writes a number in about four characters.
func brief(n float64) string { return scaled(n, 1000, "", "k", "M", "G") }

func size(bytes int64) string {
	return scaled(float64(bytes), 1024, " B", " KiB", " MiB", " GiB", " TiB", " PiB", " EiB")
}

func rate(bytesPerSecond int64) string {
	return scaled(8*float64(bytesPerSecond), 1000, " bit/s", " kbit/s", " Mbit/s", " Gbit/s")
}

// noBreak keeps a unit on the line of its number.
const noBreak = "\u00a0"

func scaled(n, step float64, units ...string) string {
	for n >= 999.5 && len(units) > 1 {
		n, units = n/step, units[1:]
	}
	decimals := 0
	if n < 10 {
		decimals = 1
	}
	return strings.TrimSuffix(strconv.FormatFloat(n, 'f', decimals, 64), ".0") + strings.ReplaceAll(units[0], " ", noBreak)
}

// span writes a time in the one unit that suits it.
func span(d time.Duration) string {
	switch {
	case d < 100*time.Second:
		return scaled(d.Seconds(), 1, " s")
	case d < 100*time.Minute:
		return scaled(d.Minutes(), 1, " min")
	case d < 48*time.Hour:
		return scaled(d.Hours(), 1, " h")
	}
	return scaled(d.Hours()/24, 1, " days")
}

// ago takes milliseconds since 1970, of which zero or less means never.
func ago(unixMS int64) string {
	switch since := time.Since(time.UnixMilli(unixMS)); {
	case unixMS <= 0:
		return "not seen"
	case since < time.Second:
		return "just now"
	default:
		return span(since.Truncate(time.Second)) + " ago"
	}
}

// sentence makes one of an error or a warning.
func sentence(text string) string {
	if text == "" {
		return ""
	}
	return strings.ToUpper(text[:1]) + text[1:] + "."
}
