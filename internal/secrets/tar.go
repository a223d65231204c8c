package secrets

import (
	"bytes"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// This follows V7, ustar, GNU and PAX archives. archive/tar cannot: it pulls its bytes, so it can be neither set aside between
// two parts of an upload nor asked what it has yet to judge.

const (
	blockSize = 512
	// maxMemberSize keeps sums of sizes from overflowing.
	maxMemberSize = 1 << 60
	// maxRecords is the most bytes of a long name or of PAX records that are read. archive/tar takes no more either.
	maxRecords = 1 << 20
	// maxDepth is how many tars within each other are followed, which bounds a search's memory.
	maxDepth = 16
)

type tarState struct {
	size int64 // of the data after the latest header

	// What earlier headers have said of the next member.
	nextName    string
	nextSize    int64
	hasNextSize bool
}

// beginsTar reports whether a file's first block is a tar's header. A stranger may have chosen a block's bytes from some offset on,
// magic and checksum included, but not the first, which are the chain's own. In a tar those are a name, padded with zeros.
func beginsTar(block []byte) bool {
	// A V7 header has no magic, and nor has the label that GNU tar puts first. Programs differ in what follows the letters.
	if magic := block[257:265]; !hasPrefix(magic, "ustar") && !isZeros(magic) {
		return false
	}
	name, padding, _ := bytes.Cut(block[:100], []byte{0})
	const (
		maxNotUTF8 = utf8.UTFMax - 1 // A long name is cut anywhere, and an old one may have an accent in Latin-1.
		hashSize   = 32              // A block may begin with a hash, so only a shorter name may be in any encoding.
	)
	return len(name) > 0 && isZeros(padding) && !bytes.ContainsFunc(name, unicode.IsControl) &&
		(len(name) < hashSize || len(name)-len(bytes.ToValidUTF8(name, nil)) <= maxNotUTF8) && hasChecksum(block)
}

// beginsInnerTar reports whether the member at hand is a tar, and its owner has named it so.
func (s *Search) beginsInnerTar() bool {
	return s.stage == memberStart && len(s.ends) < maxDepth && strings.HasSuffix(nameOf(s.name).base, ".tar") && beginsTar(s.got)
}

func isZeros(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }

// hasChecksum allows the sum of signed bytes too, which some programs write.
func hasChecksum(block []byte) bool {
	var sum, high int64
	for _, part := range [][]byte{block[:148], []byte("        "), block[156:]} {
		for _, b := range part {
			sum, high = sum+int64(b), high+int64(b>>7)
		}
	}
	written, ok := number(block[148:156])
	return ok && (written == sum || written == sum-256*high)
}

// number reads a field in octal, or in GNU's base 256.
func number(field []byte) (n int64, ok bool) {
	if field[0] != 0x80 {
		digits := cString(bytes.TrimLeft(field, " \x00"))
		octal, err := strconv.ParseUint("0"+strings.TrimRight(digits, " "), 8, 60)
		return int64(octal), err == nil
	}
	for _, b := range field[1:] {
		if n >= maxMemberSize>>8 {
			return 0, false
		}
		n = n<<8 | int64(b)
	}
	return n, true
}

func cString(field []byte) string {
	text, _, _ := bytes.Cut(field, []byte{0})
	return string(text)
}

// readTar takes a stretch that belongs to the tar itself.
func (s *Search) readTar() {
	switch s.stage {
	case header:
		s.readHeader()
	case sparseMap:
		s.expectSparse(s.got[504] != 0)
	case longName:
		s.tar.nextName = cString(s.got)
		s.expectHeader()
	case paxRecords:
		s.tar.readRecords(string(s.got))
		s.expectHeader()
	}
}

// readHeader ends the search of a tar at a block that is no header. To look for the next one would be to search inside a member.
func (s *Search) readHeader() {
	block, t := s.got, &s.tar
	if isZeros(block) { // Another tar may follow the end of this one.
		s.expect(header, 0, blockSize)
		return
	}
	size, ok := number(block[124:136])
	if ok = ok && hasChecksum(block); !ok && len(s.ends) > 0 {
		s.expect(header, s.room(), blockSize)
		return
	} else if !ok {
		s.expect(over, 0, 0)
		return
	}
	switch t.size = size; block[156] {
	case 'L':
		s.expectData(longName, maxRecords)
	case 'x', 'X':
		s.expectData(paxRecords, maxRecords)
	case 'K', 'g': // a link's long target, and records for the whole archive
		s.skipData()
	default:
		s.beginMember(block)
	}
}

func (s *Search) beginMember(block []byte) {
	t := &s.tar
	if s.name = t.nextName; s.name == "" {
		if s.name = cString(block[:100]); block[345] != 0 && string(block[257:263]) == "ustar\x00" {
			s.name = cString(block[345:500]) + "/" + s.name
		}
	}
	if t.hasNextSize {
		t.size = t.nextSize
	}
	*t = tarState{size: t.size}
	switch block[156] {
	case '1', '2', '3', '4', '5', '6': // Links, devices, folders and pipes have no data, whatever their size says.
		s.expect(header, 0, blockSize)
	case 'S':
		s.expectSparse(block[482] != 0)
	case 'D', 'M': // a folder's list of names, and the rest of a file that another volume began
		s.skipData()
	default:
		s.expectData(memberStart, blockSize)
	}
}

// expectSparse passes over a sparse member. Its data may begin anywhere in its file, so it cannot be judged.
func (s *Search) expectSparse(hasMoreMap bool) {
	if hasMoreMap {
		s.expect(sparseMap, 0, blockSize)
	} else {
		s.skipData()
	}
}

func (s *Search) expectData(as stage, most int64) {
	if s.tar.size == 0 {
		s.skipData()
	} else {
		s.expect(as, 0, int(min(s.tar.size, most)))
	}
}

func (s *Search) skipData() {
	s.got = s.got[:0]
	s.expectHeader()
}

// expectHeader passes over the rest of the data whose start is the stretch at hand.
func (s *Search) expectHeader() { s.expect(header, s.restOfData(), blockSize) }

func (s *Search) restOfData() int64 {
	return (s.tar.size+blockSize-1)/blockSize*blockSize - int64(len(s.got))
}

// readRecords takes lines of the form "LENGTH KEY=VALUE".
func (t *tarState) readRecords(records string) {
	for {
		digits, _, _ := strings.Cut(records, " ")
		length, err := strconv.Atoi(digits)
		if err != nil || length < len(digits)+2 || length > len(records) {
			return
		}
		switch key, value, _ := strings.Cut(records[len(digits)+1:length-1], "="); key {
		case "path":
			t.nextName = strings.Clone(value)
		case "size":
			size, err := strconv.ParseUint(value, 10, 60)
			t.nextSize, t.hasNextSize = int64(size), err == nil
		}
		records = records[length:]
	}
}
