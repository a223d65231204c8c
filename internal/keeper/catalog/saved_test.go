package catalog

import (
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/ferrowood/holdfast/internal/system/disk"
	"github.com/ferrowood/holdfast/internal/system/disk/disktest"
)

var quiet = slog.New(slog.DiscardHandler)

func nothingFirst() error { return nil }

// valuesIn returns what a keeper that started now would read from a folder.
func valuesIn(t testing.TB, fs disk.FS) map[string]string {
	values := map[string]string{}
	_, err := (&saved{fs: fs}).eachLive(func(ch change, _ int64) error {
		values[ch.key] = string(ch.value)
		return nil
	})
	if err != nil && !disk.IsMissing(err) {
		t.Fatal(err)
	}
	return values
}

// The values are large, so that the log is rewritten many times.
func TestWhatWasFlushedSurvivesFailedWritesRewritesAndPowerCuts(t *testing.T) {
	rng, fs, want := rand.New(rand.NewPCG(1, 2)), disktest.New(), map[string]string{}
	s, _ := openSaved(fs, quiet)
	failures, rewrites := 0, 0
	for range 300 {
		ch := change{key: []string{kindGroup, kindHost}[rng.IntN(2)] + string(rune('a'+rng.IntN(4)))}
		if rng.IntN(8) == 0 {
			keepOnlyGroups(want)
			s.replace(nil)
		}
		if delete(want, ch.key); rng.IntN(4) > 0 {
			want[ch.key] = strings.Repeat(string(rune('a'+rng.IntN(26))), rng.IntN(64<<10)+1)
			ch.value = []byte(want[ch.key])
		}
		s.save([]change{ch})

		fs.SetHook(func(disktest.Op) error {
			if rng.IntN(100) == 0 {
				return errors.New("the disk fails")
			}
			return nil
		})
		before := s.end
		err := s.flush(nothingFirst)
		if s.end < before {
			rewrites++
		}
		if fs.SetHook(nil); err != nil {
			failures++
		} else if got := valuesIn(t, fs); !maps.Equal(got, want) {
			t.Fatalf("%d keys were saved, and %d or other values read", len(want), len(got))
		} else if rng.IntN(10) == 0 {
			fs = fs.Crash(rng)
			s, _ = openSaved(fs, quiet)
		}
	}
	if failures == 0 || rewrites == 0 {
		t.Errorf("%d flushes failed, and %d rewrote the log", failures, rewrites)
	}
}

func TestRecordsBeyondADamagedOneNeverComeBack(t *testing.T) {
	fs := disktest.New()
	set := func(value string) []change { return []change{{key: kindHost + "a", value: []byte(value)}} }
	log := append(append(encodeRecord(set("1")[0]), encodeRecord(set("2")[0])...), encodeRecord(set("3")[0])...)
	log[len(log)/2] ^= 1
	if err := disk.WriteFile(fs, savedFile, log); err != nil {
		t.Fatal(err)
	}
	s, _ := openSaved(fs, quiet)
	before := valuesIn(t, fs)[kindHost+"a"]
	s.save(set("4"))
	if err := s.flush(nothingFirst); err != nil || before != "1" || valuesIn(t, fs)[kindHost+"a"] != "4" {
		t.Errorf("read %q, and after a change %q (%v)", before, valuesIn(t, fs), err)
	}
}

// FuzzSaved checks that any log can be opened, and rewritten with the same contents.
func FuzzSaved(f *testing.F) {
	f.Add(append(encodeRecord(change{key: hostKey(1), value: []byte("no host"), revision: 1}), encodeRecord(change{})...))
	f.Add(append(encodeRecord(change{key: kindGroup, value: []byte("no group"), revision: 1}), "damage"...))
	f.Fuzz(func(t *testing.T, log []byte) {
		fs := disktest.New()
		if err := disk.WriteFile(fs, savedFile, log); err != nil {
			t.Fatal(err)
		}
		s, _ := openSaved(fs, quiet)
		before := valuesIn(t, fs)
		if err := s.rewrite(); err != nil || !reflect.DeepEqual(valuesIn(t, fs), before) {
			t.Errorf("%q became %q (%v)", before, valuesIn(t, fs), err)
		}
	})
}

// A full disk or a power cut can end the log anywhere.
func TestAFlushThatIsCutShortChangesNothing(t *testing.T) {
	fs := disktest.New()
	s, _ := openSaved(fs, quiet)
	flush := func(value string) map[string]string {
		s.replace([]change{{key: kindEntries + value, value: []byte(value)}, {key: kindHost + "a", value: []byte(value)}})
		if err := s.flush(nothingFirst); err != nil {
			t.Fatal(err)
		}
		return valuesIn(t, fs)
	}
	before, begin := flush("1"), s.end
	flush("2")
	log, err := disk.ReadFile(fs, savedFile, minRewrite)
	for end := begin; end < s.end; end++ {
		if err := errors.Join(err, disk.WriteFile(fs, savedFile, log[:end])); err != nil {
			t.Fatal(err)
		} else if got := valuesIn(t, fs); !maps.Equal(got, before) {
			t.Fatalf("with %d bytes of the flush, %q became %q", end-begin, before, got)
		}
	}
}
