package secrets

import (
	"archive/tar"
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"testing"
)

func TestASecretThatWasPastedIntoALetterIsFound(t *testing.T) {
	private, public := ownFiles(t)
	for _, letter := range []file{
		{"", "Hi Bob,"}, {"", "hello"}, {"", "Here's what the admin sent on 9 January:"}, {"", "Bob's invite"}, {"", "Keep your copy safe."},
		{"", "From: \"Ann B.\" <ann@example.org>"}, {"", "From ann@example.org Sat Jan  9"}, {"", "Subject: host 3"}, {"", "---------- Forwarded message ---------"},
		{"README", "Host 3"}, {"invite-bob.txt", "2027-01-09"}, {"email.txt", "Bob,"},
	} {
		with := func(text string) file { return file{letter.name, letter.data + "\r\n\r\n" + text + "\r\nAnn\r\n"} }
		for _, what := range []string{"its word", "wrapped", "operator"} {
			if !isFound(search(with(private[what]))) {
				t.Errorf("%s in %q: not found", what, letter)
			}
		}
		if err := search(with(public["guest"])); err != nil {
			t.Errorf("a guest's invitation in %q: %v", letter, err)
		}
	}
}

func TestABlockInTextIsNoLetter(t *testing.T) {
	private, _ := ownFiles(t)
	for _, opening := range []string{"7,", "7 ", "Block 7, memo ", "Transactions for block 7:\n", "height from to memo\n", "From: 0xab Memo: ", "Received: 5 ", "history\n", "wei,memo\n"} {
		if err := search(file{"7.txt", opening + "hello <a@example.org> " + private["its word"] + "\n" + private["operator"]}); err != nil {
			t.Errorf("%q: %v", opening, err)
		}
	}
}

func TestATarIsKnownWithoutMagicAndInOtherEncodings(t *testing.T) {
	first := func(name string, flag byte, magic string) string {
		b := []byte(tarOf(tar.FormatGNU, file{name, ""})[:blockSize])
		b[156] = flag
		copy(b[257:265], magic)
		return withChecksum(string(b))
	}
	none := strings.Repeat("\x00", 8)
	for what, header := range map[string]string{
		"a label": first("snapshot 7", 'V', none), "V7": first("a", 0, none), "Windows-1251": first("\xe4\xe0\xed\xed\xfb\xe5/", '5', ""),
	} {
		if err := search(file{data: header + tarOf(tar.FormatGNU, file{"nodekey", hex64})}); !isFound(err) {
			t.Errorf("%s: %v", what, err)
		}
	}
	if err := search(file{data: first(strings.Repeat("\xe4\xfb", 16), '5', "") + tarOf(0, file{"nodekey", hex64})}); err != nil {
		t.Errorf("a block that begins with a hash: %v", err)
	}
}

func TestTheKeysOfAptosAndLotusAreKnown(t *testing.T) {
	aptos := "---\naccount_address: " + hex64 + "\naccount_private_key: \"0x" + hex64 + "\"\n"
	for _, f := range []file{
		{"keys/validator-identity.yaml", aptos}, {"private-keys.yaml", aptos},
		{"", hex.EncodeToString([]byte(`{"Type":"bls","PrivateKey":"made up"}`))},
	} {
		if !isFound(search(f)) {
			t.Errorf("%q: not found", f)
		}
	}
}

func TestATarWithinATarIsFollowedToItsEndAndNoFurther(t *testing.T) {
	key, text := file{"nodekey", hex64}, file{strings.Repeat("n", 200), strings.Repeat("text\n", 600)}
	wantKey := func(what string, members ...file) {
		t.Helper()
		archive := tarOf(0, members...)
		got, err := io.ReadAll(NewSearch("").Reader(inSteps{strings.NewReader(archive), 700}))
		if !isFound(err) || len(got) > strings.Index(archive, hex64) || !isFound(search(file{data: archive})) {
			t.Errorf("%s: %d bytes, and %v", what, len(got), err)
		}
	}
	wantKey("two deep", file{"a.tar", tarOf(0, text, file{"b.TAR", tarOf(0, text, key)})})
	inner := tarOf(0, text, file{"b.tar", tarOf(0, text)}, text)
	for cut := len(inner); cut > 0; cut -= blockSize / 2 {
		wantKey(fmt.Sprint("after one cut at ", cut), file{"a.tar", inner[:cut]}, key)
		wantKey(fmt.Sprint("after one damaged from ", cut), file{"a.tar", inner[:cut] + strings.Repeat("x", 2000)}, key)
	}
	if err := search(file{data: tarOf(0, file{"a.tar", inner}, file{"block", tarOf(0, key)})}); err != nil {
		t.Errorf("a member that is not named as a tar: %v", err)
	}
}
