//go:build unix

package bulk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestALinkMadeAfterTheWalkDoesNotLeadOutOfTheFolder(t *testing.T) {
	for _, swapped := range []string{"z", "z/key"} {
		dir := tree{"blocks/z/key": "a block", "private/z/key": "a secret", "config": ""}.write(t)
		t.Chdir(dir)
		config, err := os.Stat("config")
		check(t, err)
		sink := &memory{}
		job := &Store{Sink: sink, Remove: true, Except: []os.FileInfo{config}, Skipped: func(string) { swapForLink(t, dir, swapped) }}
		job.Report = func(r Result) error {
			if r.Err == nil {
				t.Errorf("with a link at %s, %s was acknowledged", swapped, r.Path)
			}
			return nil
		}
		job.Run(t.Context(), []string{"blocks", "config"}) // The second is passed over once the first has been walked.
		if _, stored := sink.files.Load(cidOf("a secret")); stored {
			t.Errorf("a link at %s had a file from outside stored", swapped)
		}
		wantTree(t, "private", tree{"z/key": "a secret"})
	}
}

func TestALinkMadeAfterTheStoreDoesNotLeadTheRemovalOutOfTheFolder(t *testing.T) {
	dir := tree{"blocks/z/key": "alike", "private/z/key": "alike"}.write(t)
	job := &Store{Sink: sinkFunc{&memory{}, func(string) { swapForLink(t, dir, "z") }}, Remove: true}
	if _, failed := store(t, job, filepath.Join(dir, "blocks")); len(failed) != 1 {
		t.Errorf("these failed: %v", failed)
	}
	wantTree(t, filepath.Join(dir, "private"), tree{"z/key": "alike"})
}

// swapForLink has a name in dir/blocks lead to the same name in dir/private.
func swapForLink(t *testing.T, dir, name string) {
	path := filepath.Join(dir, "blocks", name)
	if err := errors.Join(os.RemoveAll(path), os.Symlink(filepath.Join(dir, "private", name), path)); err != nil {
		t.Error(err)
	}
}

func TestALinkMadeAfterTheWalkDoesNotLeadToTheConfig(t *testing.T) {
	for link, target := range map[string]string{"z": "own", "z/key": "../own/key"} {
		dir := tree{"own/key": "a secret", "z/key": "a block"}.write(t)
		config, err := os.Stat(filepath.Join(dir, "own/key"))
		check(t, err)
		sink := &memory{}
		job := &Store{Sink: sink, Remove: true, Except: []os.FileInfo{config}, Skipped: func(string) {}, Report: func(Result) error { return nil }}
		uploads := job.expand(t.Context(), dir, true)
		check(t, os.RemoveAll(filepath.Join(dir, link)))
		check(t, os.Symlink(target, filepath.Join(dir, link)))
		job.storeAll(t.Context(), uploads, false)
		if _, stored := sink.files.Load(cidOf("a secret")); stored {
			t.Errorf("a link at %s had the config stored", link)
		}
		wantTree(t, filepath.Join(dir, "own"), tree{"key": "a secret"})
	}
}

// The folder that is named, or that a named file is in, is swapped for a link once the run has begun.
func TestALinkInPlaceOfTheNamedFolderLeadsNoRemovalElsewhere(t *testing.T) {
	for _, named := range []string{"blocks/z", "blocks/z/key"} {
		dir := tree{"blocks/z/key": "a block", "private/z/key": "a secret"}.write(t)
		sink := &memory{}
		job := &Store{Sink: sink, Remove: true, Report: func(Result) error { return nil }}
		uploads := job.expand(t.Context(), filepath.Join(dir, named), true)
		swapForLink(t, dir, "z")
		job.storeAll(t.Context(), uploads, false)
		if _, stored := sink.files.Load(cidOf("a secret")); stored {
			t.Errorf("%s: a file from another folder was stored", named)
		}
		wantTree(t, filepath.Join(dir, "private"), tree{"z/key": "a secret"})
	}
}

func TestTheConfigIsLeftAloneUnderANameThatItTakesAfterTheWalk(t *testing.T) {
	for named, give := range map[string]func(from, to string) error{"blocks": os.Rename, "blocks/key": os.Symlink} {
		dir := tree{"blocks/key": "a block", "config": "a secret"}.write(t)
		t.Chdir(dir)
		config, err := os.Stat("config")
		check(t, err)
		sink := &memory{}
		job := &Store{Sink: sink, Remove: true, Except: []os.FileInfo{config}, Report: func(Result) error { return nil }}
		uploads := job.expand(t.Context(), named, true)
		check(t, errors.Join(os.Remove("blocks/key"), give(filepath.Join(dir, "config"), "blocks/key")))
		job.storeAll(t.Context(), uploads, false)
		if _, stored := sink.files.Load(cidOf("a secret")); stored {
			t.Errorf("%s: the config was stored", named)
		}
		_, err = os.Stat("blocks/key")
		check(t, err)
	}
}

func TestALinkMadeAfterTheStoreOfANamedFileDoesNotLeadItsRemovalElsewhere(t *testing.T) {
	dir := tree{"blocks/z/key": "alike", "private/z/key": "alike"}.write(t)
	job := &Store{Sink: sinkFunc{&memory{}, func(string) { swapForLink(t, dir, "z") }}, Remove: true}
	if _, failed := store(t, job, filepath.Join(dir, "blocks/z/key")); len(failed) != 1 {
		t.Errorf("these failed: %v", failed)
	}
	wantTree(t, filepath.Join(dir, "private"), tree{"z/key": "alike"})
}

func TestTheConfigIsNotStoredFromStandardInput(t *testing.T) {
	t.Chdir(tree{"block": "a block", "config": "a secret"}.write(t))
	config, err := os.Stat("config")
	check(t, err)
	for name, refused := range map[string]bool{"block": false, "config": true} {
		stdin, err := os.Open(name)
		check(t, err)
		defer stdin.Close()
		if _, failed := store(t, &Store{Sink: &memory{}, Stdin: stdin, Except: []os.FileInfo{config}}, Stdin); len(failed) > 0 != refused {
			t.Errorf("%s: these failed: %v", name, failed)
		}
	}
}
