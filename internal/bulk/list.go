package bulk

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/ferrowood/holdfast/client"
	"github.com/ferrowood/holdfast/internal/wire"
)

// maxLine bounds a line of a list: a path of 4 KiB, escaped at its worst, twice.
const maxLine = 64 << 10

// A path with a line break in it is escaped, and its line starts with a
// backslash, as in the output of b3sum.
var (
	escaper   = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`)
	unescaper = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r")
)

// Line returns a file's line in the plain form of a list.
func (r Result) Line() string {
	if strings.ContainsAny(r.Path, "\n\r") {
		return `\` + r.CID.String() + "  " + escaper.Replace(r.Path)
	}
	return r.CID.String() + "  " + r.Path
}

// record is a line in the JSON form of a list.
type record struct {
	Path    string            `json:"path"`
	RawPath []byte            `json:"raw_path,omitempty"` // if it is not UTF-8, which JSON would spoil
	CID     *client.ContentID `json:"cid,omitempty"`
	Size    *int64            `json:"size,omitempty"`
	Had     bool              `json:"had,omitempty"`
	Code    client.Code       `json:"code,omitempty"`
	Error   string            `json:"error,omitempty"`
}

// MarshalJSON returns a file's line in the JSON form of a list.
func (r Result) MarshalJSON() ([]byte, error) {
	line := record{Path: r.Path, Had: r.Had}
	if !utf8.ValidString(r.Path) {
		line.RawPath = []byte(r.Path)
	}
	if r.CID != (client.ContentID{}) {
		line.CID = &r.CID
	}
	if r.Err != nil {
		line.Code, line.Error = client.CodeOf(r.Err), r.Err.Error()
	} else {
		line.Size = &r.Size
	}
	return json.Marshal(line)
}

// Item is a file to restore.
type Item struct {
	Path string
	CID  client.ContentID
	Size int64 // a hint for showing progress; zero if the list does not say
}

// ReadList reads a list in either form, or a mix of the two. It also returns the
// paths that the list only records as failures, so that there is nothing to fetch.
func ReadList(r io.Reader) (items []Item, unstored []string, err error) {
	lines := bufio.NewScanner(r)
	lines.Buffer(nil, maxLine)
	for n := 1; lines.Scan(); n++ {
		if strings.TrimSpace(lines.Text()) == "" {
			continue
		}
		switch item, err := parseLine(lines.Text()); {
		case errors.Is(err, errUnstored):
			unstored = append(unstored, item.Path)
		case err != nil:
			return nil, nil, wire.Errorf(wire.Usage, "line %d of the list: %v", n, err)
		default:
			items = append(items, item)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, nil, wire.Errorf(wire.Usage, "read the list: %v", err)
	}
	return items, unstored, nil
}

var (
	errUnstored = errors.New("the file was not stored")
	errNotALine = errors.New("it is not a content ID and a path, as `holdfast put` prints them")
)

func parseLine(line string) (item Item, err error) {
	if strings.HasPrefix(line, "{") {
		return parseRecord(line)
	}
	line, escaped := strings.CutPrefix(line, `\`)
	cid, path, _ := strings.Cut(line, "  ")
	if escaped {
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
	var r record
	if err := json.Unmarshal([]byte(line), &r); err != nil {
		return Item{}, err
	}
	item := Item{Path: r.Path}
	if len(r.RawPath) > 0 {
		item.Path = string(r.RawPath)
	}
	if r.Size != nil {
		item.Size = min(max(*r.Size, 0), client.MaxFileSize)
	}
	switch {
	case r.CID == nil && r.Code != "":
		return item, errUnstored
	case r.CID == nil || item.Path == "":
		return item, errNotALine
	}
	item.CID = *r.CID
	return item, nil
}
