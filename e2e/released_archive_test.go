package e2e

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// release names a stopped network that a release stored. The README beside each archive says what it holds.
type release struct{ commit, sha256 string }

var (
	format1 = release{"0f04413", "475c85cdf5f717e3b2fc632892feec84ab1141c4c49b8905e4eabce76465610c"}
	format2 = release{"779d6422", "047c928b085e938cf018e5d806e3466cef6c8a14322980697252bdf13a01d474"}
	format3 = release{"ba470c3f", "5d59b9b2d612240e23708385d37022c1129b3dd7d4e4c95e4925ea34f7b4194e"}
	format4 = release{"9bc13c75", "7ae3ab933847f3191687978a9850665c009ebadab2361a9c9f30ffdc0a4ce233"}
)

// Every archive has the same nodes, at the same addresses.
const releasedKeepers, releasedHosts = 3, 7

// released is a copy of such a network, on ports of its own. Its operator is the network's first.
type released struct {
	operator
	root      string
	spareAddr string // for one more host
}

func unpackReleased(t *testing.T, of release) released {
	t.Helper()
	releasedArchive := filepath.Join("testdata", of.commit, "network.tar.gz")
	packed, err := os.ReadFile(releasedArchive)
	check(t, err)
	if fmt.Sprintf("%x", sha256.Sum256(packed)) != of.sha256 {
		t.Fatalf("%s has changed, and it must stay as the release wrote it", releasedArchive)
	}
	unzipped, err := gzip.NewReader(bytes.NewReader(packed))
	check(t, err)

	moves, spareAddr := newAddresses()
	r := released{root: t.TempDir(), spareAddr: spareAddr}
	r.operator = operator{t, r.admin("operator.toml")}
	for archive := tar.NewReader(unzipped); ; {
		header, err := archive.Next()
		if err == io.EOF {
			return r
		}
		check(t, err)
		path := filepath.Join(r.root, header.Name)
		if header.Typeflag == tar.TypeDir {
			check(t, os.MkdirAll(path, 0o700))
			continue
		}
		data := make([]byte, header.Size)
		_, err = io.ReadFull(archive, data)
		check(t, err)
		if name := filepath.Base(path); strings.Contains(name, ".toml") {
			data = []byte(strings.NewReplacer(moves...).Replace(string(data)))
		} else if strings.Contains(name, "invitation") {
			data = moveInvitation(t, data, moves)
		}
		writeSparse(t, path, data)
	}
}

// newAddresses returns each address of the archive followed by a free one, and one more free address.
func newAddresses() (moves []string, spare string) {
	const portsPerKeeper, oldPort = 3, 11031
	port := freePorts(portsPerKeeper*releasedKeepers + releasedHosts + 1)
	move := func(old string) {
		moves = append(moves, old, loopback(port))
		port++
	}
	for i := range portsPerKeeper * releasedKeepers {
		move(fmt.Sprintf("127.128.32.%d:%d", 2+i/portsPerKeeper, oldPort+i%portsPerKeeper))
	}
	for i := range releasedHosts {
		move(fmt.Sprintf("127.128.33.%d:%d", 1+i, oldPort))
	}
	return moves, loopback(port)
}

// moveInvitation replaces the addresses in an invitation. It uses none of the
// program's code, so that the result is still in the released format.
func moveInvitation(t *testing.T, text []byte, moves []string) []byte {
	const prefix = "holdfast1:"
	comment, rest, _ := strings.Cut(string(text), prefix)
	body, _, _ := strings.Cut(rest, ".")
	record, err := base64.RawURLEncoding.DecodeString(body)
	check(t, err)
	var asCBOR []string
	for _, addr := range moves {
		asCBOR = append(asCBOR, string(rune(0x60+len(addr)))+addr) // a text of up to 23 bytes
	}
	body = base64.RawURLEncoding.EncodeToString([]byte(strings.NewReplacer(asCBOR...).Replace(string(record))))
	return fmt.Appendf(nil, "%s%s%s.%08x\n", comment, prefix, body, crc32.ChecksumIEEE([]byte(body)))
}

// writeSparse leaves holes for zeros, of which etcd's files have over 400 MB.
func writeSparse(t *testing.T, path string, data []byte) {
	f, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY, 0o600)
	check(t, err)
	defer f.Close()
	var zeros [4096]byte
	var at int64
	for page := range slices.Chunk(data, len(zeros)) {
		if !bytes.Equal(page, zeros[:len(page)]) {
			_, err := f.WriteAt(page, at)
			check(t, err)
		}
		at += int64(len(page))
	}
	check(t, f.Truncate(at))
}

func (r released) admin(name string) string { return filepath.Join(r.root, "swarm", "network", name) }
func (r released) keeper(i int) string      { return r.admin(fmt.Sprint("keeper-", i)) }
func (r released) host(i int) string        { return filepath.Join(r.root, "swarm", fmt.Sprint("host-", i)) }
func (r released) list(name string) string  { return filepath.Join(r.root, "lists", name) }

// originals returns the folder that a list was made from.
func (r released) originals(list string) string {
	return filepath.Join(r.root, "files", strings.TrimSuffix(list, filepath.Ext(list)))
}
