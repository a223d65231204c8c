package config

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ferrowood/holdfast/internal/format/identity"
)

func TestConfigsAndInvitationsAsPeopleSaveThemGiveTheSameNetwork(t *testing.T) {
	admin, path := identity.NewNetwork(), filepath.Join(t.TempDir(), "file")
	want := invitationTo(admin)
	if err := (Client{Self: admin.Issue(identity.Operator, identity.Grant{}), Invitation: want}).Save(path); err != nil {
		t.Fatal(err)
	}
	operator, _ := os.ReadFile(path)
	invitation := privateNotice + want.Encode() + "\n"
	load := func(text string) (Invitation, error) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		client, err := LoadClient(path)
		return client.Invitation, err
	}

	forms := map[string]string{"wrapped": regexp.MustCompile(`.{72}`).ReplaceAllString(invitation, "$0\r\n")}
	for kind, clean := range map[string]string{"config": string(operator), "invitation": invitation} {
		forms[kind+" with a byte-order mark"] = "\ufeff" + clean
		forms[kind+" with trailing spaces"] = strings.ReplaceAll(clean, "\n", "  \n")
		forms[kind+" from PowerShell"], _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, "\n", "\r\n"))
	}
	for name, text := range forms {
		if got, err := load(text); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}

	_, err := load(regexp.MustCompile(`(?m)^addr.*`).ReplaceAllString(string(operator), ""))
	if err == nil || !strings.Contains(err.Error(), "addr in [[keepers]] number 1") {
		t.Errorf("with no address: %v", err)
	}
}
