package bulk

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/api"
	"github.com/ferrowood/holdfast/internal/rpc"
)

// maxLine bounds a line of a list: a path of 4 KiB, escaped at its worst, twice.
const maxLine = 64 << 10

// lineStart matches the start of a line in either form. Inside a path, it shows
// that the line was cut short and another was then written after it.
var lineStart = regexp.MustCompile(`bafkr4[a-z2-7]{53}  |\{"path":"`)

// A path with a line break in it is escaped, and its line starts with a
// backslash, as in the output of b3sum. So is a path that matches lineStart, and one
// that ends in a space or a tab, which would look like an editor's doing.
var (
	escaper   = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)
	unescaper = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r", `\x20`, " ", `\x22`, `"`, `\x09`, "\t")
)

// cutMark ends a line that had no line break, before another is added. The line is not erased, since it may be whole, and a file's
// only record. It stays bad until a later one begins as it does. No path has a bare carriage return.
// The mark has a [lineStart], so that earlier releases refuse the line too.
const cutMark = "\r(cut short) bafkr4aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa  -"

// unmarked returns an unfinished line without a mark that was itself cut short, or the zeros that a power cut can leave.
func unmarked(text string) string {
	text, _, _ = strings.Cut(text, "\r")
	return strings.TrimRight(text, "\x00")
}

// IDColumn returns a content ID as text, or as many characters that say that a file has none.
func IDColumn(cid client.ContentID) string {
	id := cid.String()
	if cid == (client.ContentID{}) {
		return fmt.Sprintf("%-*s", len(id), "(only in the name)")
	}
	return id
}

// Line returns a file's line in the plain form of a list.
func (r Result) Line() string {
	id := IDColumn(r.CID)
	if !strings.ContainsAny(r.Path, "\n\r") && !lineStart.MatchString(r.Path) && !endsInBlank(r.Path) {
		return id + "  " + r.Path
	}
	path := lineStart.ReplaceAllStringFunc(escaper.Replace(r.Path), strings.NewReplacer(" ", `\x20`, `"`, `\x22`).Replace)
	if last := len(path) - 1; endsInBlank(path) {
		path = fmt.Sprintf(`%s\x%02x`, path[:last], path[last])
	}
	return `\` + id + "  " + path
}

func endsInBlank(text string) bool {
	return strings.HasSuffix(text, " ") || strings.HasSuffix(text, "\t")
}

// record is a line in the JSON form of a list.
type record struct {
	Path    string            `json:"path"`
	RawPath []byte            `json:"raw_path,omitempty"`
	CID     *client.ContentID `json:"cid,omitempty"`
	Size    *int64            `json:"size,omitempty"`
	Root    client.Root       `json:"root,omitzero"`
	Term    client.Term       `json:"term,omitempty"`
	Ends    time.Time         `json:"ends,omitzero"`
	Had     bool              `json:"had,omitempty"`
	Code    client.Code       `json:"code,omitempty"`
	Error   string            `json:"error,omitempty"`
	Cause   string            `json:"cause,omitempty"`
	origin
	Position
	VerifyOnly bool `json:"verify_only,omitempty"`
}

// RawPath returns the bytes of a path that is not UTF-8, which JSON would spoil, or else nil.
func RawPath(path string) []byte {
	if utf8.ValidString(path) {
		return nil
	}
	return []byte(path)
}

// MarshalJSON returns a file's line in the JSON form of a list.
func (r Result) MarshalJSON() ([]byte, error) {
	line := record{Path: r.Path, RawPath: RawPath(r.Path), Root: r.Root, Had: r.Had, origin: r.origin, VerifyOnly: r.verifyOnly}
	if r.CID != (client.ContentID{}) {
		line.CID, line.Term, line.Ends = &r.CID, r.Term, r.Ends
	}
	if r.Err != nil {
		if line.Cause = api.PublicCause(r.Err); isUnderRepair(r.Err) {
			line.Cause = "under_repair"
		}
		if !line.Last {
			line.Folder = ""
		}
		line.Code, line.Error = client.CodeOf(r.Err), r.Err.Error()
	} else {
		line.Size, line.Unread = &r.Size, ""
	}
	return json.Marshal(line)
}

// Item is a file to restore.
type Item struct {
	Path string
	CID  client.ContentID
	Root client.Root // zero if the list does not say
	Term client.Term // likewise, or if it is kept for good
	Size int64       // a hint for showing progress; zero if the list does not say
	// VerifyOnly means that CID is something that a name needs, such as a pack, and not the file at Path.
	VerifyOnly bool

	ends     time.Time
	origin   origin
	position Position
	named    *namedFile // nil unless it is from [ItemsOf]. CID is then its [client.Content.Sum]
}

// Stored returns what finds or verifies the item.
func (i Item) Stored() client.Stored { return client.Stored{CID: i.CID, Root: i.Root, Term: i.Term} }

// List is what a list says.
type List struct {
	Items    []Item
	Unstored []string  // paths whose last line records a store that failed, in order
	Bad      []BadLine // lines that cannot be trusted
	// EndInBlanks numbers the lines whose paths end in a bare space or tab. The first release wrote such paths so.
	EndInBlanks []int
}

// Failed returns how many of a list's lines are failures before anything is tried.
func (l List) Failed() int64 { return int64(len(l.Unstored) + len(l.Bad)) }

// BadLine is a line that names no file, or may name one wrongly.
type BadLine struct {
	Number int
	Err    error
}

// ReadList reads a list in either form, or a mix of the two. A bad line spoils no other.
func ReadList(r io.Reader) (list List, err error) {
	lines := bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), maxLine)
	failed := unstored{map[string]string{}, map[string]string{}}
	var run numberedRun
	cut := map[int]string{} // how each bad line with a mark begins
	for n := 1; err == nil; n++ {
		var line []byte
		if line, err = lines.ReadSlice('\n'); err == bufio.ErrBufferFull {
			line = []byte("too long") // It stands for the line, and is as bad.
		}
		for err == bufio.ErrBufferFull {
			_, err = lines.ReadSlice('\n')
		}
		if err != nil && err != io.EOF {
			return List{}, rpc.Errorf(rpc.Usage, "read line %d of the list: %v", n, err)
		}
		text, whole := strings.CutSuffix(string(line), "\n")
		text, isMarked := strings.CutSuffix(strings.TrimSuffix(text, "\r"), cutMark)
		if isMarked {
			text, whole = unmarked(text), false
		}
		if strings.TrimSpace(text) == "" {
			continue
		}
		text = strings.TrimLeft(text, " \t")
		item, bad := parseLine(text)
		if bad == nil && !whole && text[0] != '{' { // A line of JSON shows its own end.
			bad = errCut
		}
		if bad == nil || errors.Is(bad, errUnstored) {
			list.Bad = append(list.Bad, run.advance(n, item.position)...)
		}
		switch {
		case bad == nil:
			list.Items = append(list.Items, item)
			for number, start := range cut {
				if strings.HasPrefix(text, start) {
					list.Bad = slices.DeleteFunc(list.Bad, func(b BadLine) bool { return b.Number == number })
					delete(cut, number)
				}
			}
			if failed.store(item); text[0] != '{' && endsInBlank(text) {
				list.EndInBlanks = append(list.EndInBlanks, n)
			}
		case errors.Is(bad, errUnstored):
			failed.fail(item)
		default:
			if isMarked {
				cut[n], _, _ = strings.Cut(text, `,"size":`) // What follows may differ from run to run.
			}
			list.Bad = append(list.Bad, BadLine{n, rpc.Errorf(rpc.Usage, "%v", bad)})
		}
	}
	if len(list.Items) > 0 && len(list.EndInBlanks) == len(list.Items) {
		return List{}, rpc.Errorf(rpc.Usage, "from line %d on, every line of the list ends in a space or a tab: %s", list.EndInBlanks[0], BlankAdvice)
	}
	list.Unstored, list.Bad = failed.paths(), append(list.Bad, run.advance(0, Position{})...)
	return list, nil
}

// BlankAdvice says what to do about [List.EndInBlanks].
const BlankAdvice = `if an editor has added that, remove it; if the file's name has it, begin the line with \ and write the space as \x20`

var (
	errUnstored = errors.New("the file was not stored")
	errNotALine = errors.New("it is not a content ID and a path, as `holdfast put` prints them; if a long line has been wrapped, join it again")
	errCut      = errors.New("it has no line break of its own, so its path may be cut short: check it, and end the line there")
	errJoined   = errors.New("it was cut short, and the next line follows without a break: part them, and check the first one's path")
)

// idAndPath matches up to a path. It takes two spaces if it can, since a path may begin with more.
var idAndPath = regexp.MustCompile(`^(\S+)(?:  | |\t)`)

func parseLine(line string) (item Item, err error) {
	if strings.HasPrefix(line, "{") {
		return parseRecord(line)
	}
	line, escaped := strings.CutPrefix(line, `\`)
	parts := idAndPath.FindStringSubmatchIndex(line)
	if parts == nil {
		return item, errNotALine
	}
	cid, path := line[:parts[3]], line[parts[1]:]
	if lineStart.MatchString(path) {
		return item, errJoined
	} else if escaped {
		path = unescaper.Replace(path)
	}
	if path == "" {
		return item, errNotALine
	}
	item.Path = path
	item.CID, err = client.ParseContentID(cid)
	return item, err
}

func parseRecord(line string) (Item, error) {
	if !utf8.ValidString(line) { // The decoder would put U+FFFD in the path without a word.
		return Item{}, errors.New("it is not UTF-8, as JSON must be: if an editor has changed the list's encoding, save it as UTF-8")
	}
	var r record
	err := json.Unmarshal([]byte(line), &r)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return Item{}, fmt.Errorf("its %q is not as `holdfast put --json` prints it, but a JSON %s", wrong.Field, wrong.Value)
	} else if _, ok := errors.AsType[*json.SyntaxError](err); ok {
		return Item{}, fmt.Errorf("it is not one whole JSON object (%v); if it has been wrapped or indented, `jq -c .` joins it again", err)
	} else if err != nil {
		return Item{}, err
	}
	item := Item{Path: r.Path, Root: r.Root, Term: r.Term, VerifyOnly: r.VerifyOnly, ends: r.Ends, origin: r.origin, position: r.Position}
	if len(r.RawPath) > 0 {
		item.Path = string(r.RawPath)
	}
	if r.Size != nil {
		item.Size = min(max(*r.Size, 0), client.MaxFileSize)
	}
	switch {
	case r.Code != "" && item.Path == "":
		return item, fmt.Errorf("the command that printed the list failed, so files may be missing from it: %q", r.Error)
	case r.CID == nil && r.Code != "":
		return item, errUnstored
	case r.CID == nil || item.Path == "":
		return item, errNotALine
	}
	item.CID = *r.CID
	return item, nil
}
