//go:build unix

package bulk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/ferrowood/holdfast/client"
)

// B2284
func TestASlowStoreDoesNotEndTheListWithOldBytes(t *testing.T) {
	for name, c := range map[string]struct {
		seesList, secondRuns, secondRemoves bool
		last                                string
		err                                 error
	}{
		"a second run":                 {true, true, false, "new", client.ErrChanged},
		"a second run removes it":      {true, true, true, "new", client.ErrChanged},
		"the list is only printed":     {false, true, false, "new", client.ErrChanged},
		"nobody has listed a new file": {true, false, false, "old", nil},
	} {
		dir, listPath := tree{"checkpoint": "old"}.write(t), filepath.Join(t.TempDir(), "list")
		open := func() *ListFile {
			list, err := OpenListFile(listPath)
			check(t, err)
			t.Cleanup(func() { list.Close() })
			return list
		}
		run := func(job *Store) (err error) {
			list := open()
			if c.seesList {
				job.List = list
			}
			job.Report = func(r Result) error {
				if err = r.Err; err != nil {
					return nil
				}
				return list.Append(r.Line())
			}
			job.Run(t.Context(), []string{dir})
			return err
		}
		err := run(&Store{Sink: sinkFunc{&memory{}, func(string) {
			check(t, os.Rename(filepath.Join(tree{"next": "new"}.write(t), "next"), filepath.Join(dir, "checkpoint")))
			if c.secondRuns {
				check(t, run(&Store{Sink: &memory{}, Remove: c.secondRemoves}))
			}
		}}})
		list, unread := open().Read()
		if check(t, unread); !errors.Is(err, c.err) || len(list.Items) != 1 || list.Items[0].CID != cidOf(c.last) {
			t.Errorf("%s: the list has %d lines, and the slow store gave %v", name, len(list.Items), err)
		}
	}
}

// B2284
func TestARunThatIsStoppedJustBeforeItsLineFails(t *testing.T) {
	dir := tree{"checkpoint": "old"}.write(t)
	list, err := OpenListFile(filepath.Join(t.TempDir(), "list"))
	check(t, err)
	defer list.Close()
	stopped := Store{Sink: &memory{}, List: list, Report: func(r Result) error {
		if err = r.Err; err != nil {
			return nil
		}
		check(t, os.Rename(filepath.Join(tree{"next": "new"}.write(t), "next"), filepath.Join(dir, "checkpoint")))
		(&Store{Sink: &memory{}, List: list, Report: func(r Result) error { return list.Append(r.Line()) }}).Run(t.Context(), []string{dir})
		return list.Append(r.Line())
	}}
	if stopped.Run(t.Context(), []string{dir}); !errors.Is(err, client.ErrChanged) {
		t.Errorf("the list ends with the old bytes, and their store gave %v", err)
	}
}
