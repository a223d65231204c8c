package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ferrowood/holdfast/client"
)

func TestAListAsPeopleSaveItIsReadRightlyOrRefusedWithTheCause(t *testing.T) {
	paths := []string{"era/é 1", " begins", "ends ", "tab\t"}
	var clean string
	for i, path := range paths {
		clean += Result{Path: path, CID: client.ContentID{byte(i + 1)}}.Line() + "\n"
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, "\n", "\r\n"))
	id := client.ContentID{1}.String()

	for name, c := range map[string]struct{ text, problem string }{
		"clean":             {clean, ""},
		"a byte-order mark": {"\ufeff" + clean, ""},
		"from PowerShell":   {utf16, ""},
		"indented":          {"  " + strings.ReplaceAll(clean, "\n", "\n\t"), ""},
		"a tab":             {strings.Replace(clean, "  ", "\t", 1), ""},
		"one space":         {strings.Replace(clean, "  ", " ", 1), ""},
		"trailing spaces":   {strings.ReplaceAll(clean, "\n", " \n"), "from line 1 on, every line of the list ends in a space"},
		"wrapped":           {strings.Replace(clean, " 1\n", "\n1\n", 1), "line 2: it is not a content ID and a path"},
		"a decimal size":    {`{"path":"a","cid":"` + id + `","size":18.0}`, `line 1: its "size" is not as`},
		"Windows-1252":      {"{\"path\":\"M\xe4rz\",\"cid\":\"" + id + "\"}\n", "line 1: it is not UTF-8"},
		"pretty JSON":       {"{\n  \"path\": \"a\"\n}\n", "line 1: it is not one whole JSON object"},
	} {
		list, err := ReadList(strings.NewReader(c.text))
		if len(list.Bad) > 0 {
			err = fmt.Errorf("line %d: %w", list.Bad[0].Number, list.Bad[0].Err)
		}
		same := slices.EqualFunc(list.Items, paths, func(item Item, path string) bool { return item.Path == path })
		if c.problem == "" && (err != nil || !same || len(list.EndInBlanks) > 0) || c.problem != "" && !strings.Contains(fmt.Sprint(err), c.problem) {
			t.Errorf("%s: got %+v, %v", name, list, err)
		}
	}

	released, err := ReadList(strings.NewReader(id + "  a\n" + id + "  ends \n"))
	if err != nil || released.Items[1].Path != "ends " || !slices.Equal(released.EndInBlanks, []int{2}) {
		t.Errorf("a list of the first release: got %+v, %v", released, err)
	}

	file := filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(file, []byte(utf16), 0o600); err != nil {
		t.Fatal(err)
	} else if _, err := OpenListFile(file); !strings.Contains(fmt.Sprint(err), "UTF-16") {
		t.Errorf("appending to a list in UTF-16: %v", err)
	}
}
