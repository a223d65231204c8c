package bulk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/ferrowood/holdfast/internal/system/disk"
)

// A restore deletes nothing, so over another version it could leave a mix of two states, which a database may open as if it were one.
// So each folder has a record of the versions that have been restored into it. A file that one of those has, and the version at hand
// lacks, is *left over*. unrecorded.go judges any other file. The record is written before the first file, so it covers a run that is killed.

const (
	// The record is an attribute of the folder, so that the folder has only the version's files. Where it cannot be, it is a file.
	recordAttribute, recordFile = "user.holdfast.restored", ".holdfast-restored"
	// maxAttribute is the most bytes that Linux allows on any disk.
	maxAttribute = 64 << 10
)

// restoredFrom says that a folder may have the files of a version whose keys begin with Prefix, each without the folders in Stripped.
// A key need not be UTF-8.
type restoredFrom struct {
	Version  string `json:"version"` // see [client.Snapshot.String]
	Prefix   []byte `json:"prefix,omitempty"`
	Stripped []byte `json:"stripped,omitempty"`
}

func (r restoredFrom) name() string {
	name, _, _ := strings.Cut(r.Version, "@")
	return name
}

// scope returns how the paths of its files begin.
func (r restoredFrom) scope() string {
	return string(r.Prefix[min(len(r.Stripped), len(r.Prefix)):])
}

func (r restoredFrom) isSameState(other restoredFrom) bool {
	return r.Version == other.Version && bytes.Equal(r.Stripped, other.Stripped)
}

// ownRecordFile is for a folder such as /tmp, where the usual one may be another user's.
var ownRecordFile = fmt.Sprint(recordFile, "-", os.Getuid())

// recordFileIn returns "" if a folder has no record in a file.
func recordFileIn(dir string) string {
	for _, name := range []string{ownRecordFile, recordFile} {
		if info, err := os.Lstat(within(dir, name)); err == nil && info.Mode().IsRegular() {
			return name
		}
	}
	return ""
}

func readRecord(dir string) (record []restoredFrom, err error) {
	text := attribute(dir, recordAttribute, maxAttribute)
	if name := recordFileIn(dir); name != "" {
		text, err = os.ReadFile(within(dir, name))
	}
	if errors.Is(err, fs.ErrPermission) { // It is another user's.
		return nil, nil
	} else if err == nil && len(text) > 0 {
		err = json.Unmarshal(text, &record)
	}
	if err != nil {
		return nil, fmt.Errorf("read what has been restored into %s: %w; restore into an empty folder", dir, err)
	}
	return record, nil
}

func writeRecord(dir string, record []restoredFrom) error {
	text, err := json.Marshal(record)
	name := recordFileIn(dir)
	if err != nil {
		return err
	} else if name == "" && setAttribute(dir, recordAttribute, text) == nil {
		return syncFolder(dir)
	} else if err := disk.WriteFile(disk.Existing(dir), cmp.Or(name, recordFile), text); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return disk.WriteFile(disk.Existing(dir), ownRecordFile, text)
}

// restoring returns this restore as the record of one of its folders has it. That is "", or ends in a slash.
func (n *NameRestore) restoring(folder string) restoredFrom {
	return restoredFrom{n.Version.String(), []byte(max(n.Prefix, n.stripped+folder)), []byte(n.stripped + folder)}
}

// claimFolder refuses a folder with files that are left over, and otherwise records this restore. A gap may hide whether a
// file is left over. It then keeps the earlier record too, and reports false.
func (n *NameRestore) claimFolder(ctx context.Context) (sure bool, err error) {
	if err := n.lock(ctx, ""); err != nil {
		return false, err
	} else if sure, err = n.checkNoneLeftOver(ctx); err != nil {
		return false, err
	}
	return sure, n.record(ctx, "", sure)
}

// record adds this restore to the record of a folder. If it replaces those that it covers, none of their files may be left over.
func (n *NameRestore) record(ctx context.Context, folder string, replaces bool) error {
	dir, now := within(n.Into, folder), n.restoring(folder)
	old, err := readRecord(dir)
	if err != nil {
		return err
	}
	var record []restoredFrom
	for _, r := range old {
		if r.isSameState(now) {
			now.Prefix = commonStart(now.Prefix, r.Prefix)
		} else if !replaces || r.name() != now.name() || !strings.HasPrefix(r.scope(), n.restoring(folder).scope()) {
			record = append(record, r)
		}
	}
	record = append(record, now)
	if slices.EqualFunc(old, record, func(a, b restoredFrom) bool { return a.isSameState(b) && bytes.Equal(a.Prefix, b.Prefix) }) {
		return nil
	} else if err = writeRecord(dir, record); err == nil {
		return nil
	} else if !errors.Is(err, fs.ErrPermission) && !disk.IsReadOnly(err) {
		return fmt.Errorf("record what is restored: %w; %s", err, intoAdvice)
	}
	// No file can be written here either, but the folders that are there may be this user's.
	return n.eachWrittenIn(ctx, folder, func(below string) error { return n.record(ctx, below, replaces) })
}

// eachWrittenIn calls do for the folders within one that are on the disk, and that this restore may have files for.
func (n *NameRestore) eachWrittenIn(ctx context.Context, folder string, do func(below string) error) error {
	entries, err := os.ReadDir(within(n.Into, folder))
	for i := 0; err == nil && i < len(entries); i++ {
		if below := folder + entries[i].Name() + "/"; entries[i].IsDir() && n.writesInto(ctx, below) { // A link may lead out.
			err = do(below)
		}
	}
	return err
}

func commonStart(a, b []byte) []byte {
	for !bytes.HasPrefix(b, a) {
		a = a[:len(a)-1]
	}
	return a
}
