package bulk

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/drill/knownbug"
)

// failsOnce is a context that seems to have ended at one look only. A walk looks once for each folder.
type failsOnce struct {
	context.Context
	looks chan error
}

func (f failsOnce) Err() error { return <-f.looks }

// B2285
func TestAFolderThatCouldNotBeReadFailsAListUntilItIsStored(t *testing.T) {
	t.Chdir(tree{"a/sub/1": "1", "b/sub/2": "2", "unmounted/3": "3"}.write(t))
	var printed bytes.Buffer
	put := func(folder string, walk []error, unstored ...string) {
		t.Helper()
		ctx := failsOnce{context.Background(), make(chan error, len(walk))}
		for _, err := range walk {
			ctx.looks <- err
		}
		close(ctx.looks)
		(&Store{Sink: &memory{}, Report: func(r Result) error { return json.NewEncoder(&printed).Encode(r) }}).Run(ctx, []string{folder})
		if list, err := ReadList(bytes.NewReader(printed.Bytes())); err != nil || !slices.Equal(list.Unstored, unstored) {
			t.Errorf("after %s the list lacks %q, want %q: %v", folder, list.Unstored, unstored, err)
		}
	}
	put("a", []error{nil, os.ErrPermission}, "sub/.")
	put("b", nil, "sub/.") // Its folder of that name is another.
	put("a", nil)
	put("a", []error{os.ErrPermission}, ".")
	put("b", []error{os.ErrPermission}, ".")
	put("a", nil, ".")
	put("b", nil)
	put("c", nil, "c")
	check(t, os.Rename("unmounted", "c"))
	put("c", nil)
}

func TestAListThatIsWrittenThroughAPipeClearsAFoldersFailure(t *testing.T) {
	t.Chdir(tree{"unmounted/1": "1"}.write(t))
	var printed bytes.Buffer
	put := func() {
		(&Store{Sink: &memory{}, Report: func(r Result) error { return json.NewEncoder(&printed).Encode(r) }}).Run(t.Context(), []string{"a"})
	}
	put()
	check(t, os.Rename("unmounted", "a"))
	put()
	list, err := ReadList(&printed)
	if check(t, err); len(list.Unstored) > 0 {
		t.Errorf("the list still lacks %q", list.Unstored)
	}
}

func TestAFolderThatTurnsOutToBeEmptyClearsItsFailure(t *testing.T) {
	t.Chdir(tree{"a/1": "1", "a/2": "2"}.write(t))
	check(t, os.Mkdir("a/lost+found", 0o700))
	ctx := failsOnce{t.Context(), make(chan error, 2)}
	ctx.looks <- nil
	ctx.looks <- os.ErrPermission
	close(ctx.looks)
	var printed bytes.Buffer
	for range 2 {
		(&Store{Sink: &memory{}, Report: func(r Result) error { return json.NewEncoder(&printed).Encode(r) }}).Run(ctx, []string{"a"})
	}
	lines := strings.SplitAfter(printed.String(), "\n")
	for count, want := range map[int][]string{3: {"lost+found/."}, 4: {"lost+found/."}, 5: nil} { // A run that is killed clears nothing.
		list, err := ReadList(strings.NewReader(strings.Join(lines[:count], "")))
		if check(t, err); !slices.Equal(list.Unstored, want) {
			t.Errorf("its first %d lines lack %q, want %q", count, list.Unstored, want)
		}
	}
}

func TestAFolderThatWasMissingAndIsEmptyClearsItsFailure(t *testing.T) {
	t.Chdir(t.TempDir())
	var printed bytes.Buffer
	for range 2 {
		(&Store{Sink: &memory{}, Report: func(r Result) error { return json.NewEncoder(&printed).Encode(r) }}).Run(t.Context(), []string{"a"})
		check(t, os.MkdirAll("a", 0o700))
	}
	list, err := ReadList(&printed)
	if check(t, err); len(list.Unstored) > 0 {
		err = fmt.Errorf("the list still lacks %q", list.Unstored)
	}
	knownbug.Shows(t, "B2285", err)
}
