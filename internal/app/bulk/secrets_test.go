package bulk

import (
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ferrowood/holdfast/internal/config"
	"github.com/ferrowood/holdfast/internal/format/erasure"
	"github.com/ferrowood/holdfast/internal/format/identity"
	"github.com/ferrowood/holdfast/internal/format/settings"
	"github.com/ferrowood/holdfast/internal/rpc/rpctest"
)

func TestKeysAndPrivateInvitationsAreNeitherStoredNorRemoved(t *testing.T) {
	network, dir := rpctest.NewNetwork(), t.TempDir()
	code, _ := erasure.NewCode(erasure.ReedSolomon, 2, 4)
	invitation := config.Invitation{Network: network.Admin.Network(), Set: network.Set(1, code, settings.DefaultDeadline)}
	secret, err := identity.NewInvitation(network.Admin, "friends")
	check(t, err)
	check(t, invitation.SavePrivate(filepath.Join(dir, "invitation"), secret))
	check(t, config.Client{Self: network.Operator(), Invitation: invitation}.Save(filepath.Join(dir, "operator")))
	secrets := readTree(t, dir)
	_, recovery := identity.NewNetworkKeys()
	keeper := network.Keeper()
	secrets["network/key"], secrets["recovery"] = string(network.Admin.EncodePEM()), string(recovery)
	secrets["etcd"] = string(keeper.KeyPEM()) + string(keeper.CertPEM())
	secrets["script"] = "holdfast host --join " + strings.Split(secrets["invitation"], "\n")[1] + " --dir host"
	secrets["utf-16"], _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(secrets["operator"])

	all := tree{"empty": "", "block": "\x00" + secrets["operator"], "guest": invitation.Encode(), "certificate": string(keeper.CertPEM())}
	maps.Copy(all, secrets)
	dir, m, stored := all.write(t), &memory{}, 0
	job := &Store{Sink: m, Remove: true, Report: func(r Result) error {
		if isSecret := secrets[strings.TrimPrefix(r.Path, dir+"/")] != ""; isSecret != (r.Err == errSecret) {
			t.Errorf("%s: %v", r.Path, r.Err)
		}
		return nil
	}}
	job.Run(t.Context(), []string{dir, filepath.Join(dir, "operator")})
	for range m.files.Range {
		stored++
	}
	if wantTree(t, dir, secrets); stored != len(all)-len(secrets) {
		t.Errorf("%d files were stored", stored)
	}
}
