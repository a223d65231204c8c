package admin

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/identity"
)

// Init makes a network in dir, with a keeper at each address. The first
// members of them embed etcd; zero means as many as is of use. Most seats are for invited hosts.
// Writers may choose any of the terms. If it is cut off, it can be called again.
func Init(dir string, settings config.Settings, addrs []string, members int, terms ...Term) (*Network, error) {
	return create(dir, record{Settings: settings.Pinned(), Members: members, Terms: terms, Closed: true}, addrs)
}

// InitOpen is [Init] for a network in which guests may take any seat.
func InitOpen(dir string, settings config.Settings, addrs []string, members int, terms ...Term) (*Network, error) {
	return create(dir, record{Settings: settings.Pinned(), Members: members, Terms: terms}, addrs)
}

func create(dir string, r record, addrs []string) (*Network, error) {
	if r.Members == 0 {
		r.Members = usefulMembers(len(addrs))
	}
	r.NoSides = true
	asked := r
	for _, addr := range addrs {
		var k keeper
		k.Addr = config.WithPort(addr, config.KeeperPort)
		asked.Keepers = append(asked.Keepers, k)
	}
	n := &Network{dir: dir, record: r}
	if err := asked.validate(); err != nil {
		return nil, usagef("%v", err)
	} else if err := n.checkReplacesNothing(); err != nil {
		return nil, err
	} else if err := config.MakeDir(dir); err != nil {
		return nil, err
	}
	unlock, err := config.Lock(dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if Exists(dir) {
		return finishInit(dir, asked)
	} else if err := n.removeDraft(); err != nil {
		return nil, err
	} else if err := n.makeKeys(addrs); err != nil {
		return nil, err
	}
	return n, n.FinishWrites()
}

// draftFile has the record of a network whose keys are being written, and which nobody can have used.
// It shows whose those keys are, and is renamed once they are all there.
func (n *Network) draftFile() string { return filepath.Join(n.dir, "network.draft") }

// firstFiles are those that [Init] writes, but for the record and the keepers' folders.
func (n *Network) firstFiles() []string {
	return []string{config.KeyFile(n.dir), n.RecoveryKeyFile(), n.OperatorConfig(), n.ReaderConfig(), n.InvitationFile(), n.GuestInvitationFile(), observerFile(n.dir)}
}

func (n *Network) checkReplacesNothing() error {
	for _, path := range n.firstFiles() {
		if _, err := os.Lstat(path); err == nil && !exists(n.draftFile()) && !Exists(n.dir) {
			return usagef("%s exists, and would be replaced: choose another --dir", path)
		}
	}
	return nil
}

// removeDraft removes the keys of a network that was never finished, if there is one.
func (n *Network) removeDraft() error {
	var draft record
	if err := config.Load(n.draftFile(), &draft); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var err error
	for _, path := range n.firstFiles() {
		err = errors.Join(err, os.RemoveAll(path))
	}
	for _, k := range draft.Keepers {
		err = errors.Join(err, os.RemoveAll(filepath.Join(n.dir, k.folder())))
	}
	return err
}

// makeKeys writes all that cannot be made again from the record, and then the record.
func (n *Network) makeKeys(addrs []string) error {
	var recoveryKey []byte
	n.self, recoveryKey = identity.NewNetworkKeys()
	keys := map[string]*identity.Self{n.dir: n.self}
	for i, addr := range addrs {
		key := n.enrol(addr)
		keys[n.KeeperDir(i)] = key
	}
	if _, err := n.recordInvitation(FirstInvitation); err != nil {
		return err
	}
	n.signSet()
	operator := n.issueOperator(identity.Grant{Name: firstOperator})
	n.record.noteOperator(operator)
	n.record.Unwritten = true
	if err := config.Save(n.draftFile(), recordComment, n.record); err != nil {
		return err
	}
	for dir, key := range keys {
		if err := config.SaveKey(dir, key); err != nil {
			return err
		}
	}
	if err := errors.Join(config.WriteFile(n.RecoveryKeyFile(), recoveryKey), operator.Save(n.OperatorConfig()), n.noteUnfounded()); err != nil {
		return err
	}
	return os.Rename(n.draftFile(), recordFile(n.dir))
}

// finishInit writes the last files of a network whose [Init] was cut off, if that asked for the same.
func finishInit(dir string, asked record) (*Network, error) {
	if n, err := Open(dir); err == nil && n.record.Unwritten && n.SetNumber() == 1 && n.IsNew() {
		sameKeepers := slices.EqualFunc(n.record.Keepers, asked.Keepers, func(a, b keeper) bool { return a.Addr == b.Addr })
		if r := n.record; sameKeepers && r.Settings == asked.Settings && r.Members == asked.Members && r.Closed == asked.Closed && slices.Equal(r.Terms, asked.Terms) {
			return n, n.FinishWrites()
		}
	}
	return nil, usagef("%s already holds a network, whose key must not be lost: choose another --dir", dir)
}
