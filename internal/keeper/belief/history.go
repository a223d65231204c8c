package belief

// History says whether the catalog has a record of every file that the network ever acknowledged.
// Keepers say not_found only while it is [NeverLost].
//
// A catalog begins as [Unfounded], and the admin founds it once. It can be lost from either state, and
// then stays lost: hosts that nobody remembers may hold any file, however many others have been heard.
type History uint8

const (
	// Unrecorded is a catalog that release 0f04413 left waiting for the admin's first word. It stays so until it is founded or lost.
	Unrecorded History = iota
	// Unfounded is a catalog that began empty, with no sign of an earlier one. Only the admin knows whether there was one.
	Unfounded
	// NeverLost is the network's first catalog, which has lost nothing.
	NeverLost
	// Rebuilt is a catalog that was found empty, damaged or old, and has caught up from the shelves.
	Rebuilt
	// WaitEnded is a catalog that the admin has had go on without hosts, which might have shown files that it lacks.
	WaitEnded
	// FilesStruck is a catalog out of which the admin has struck files, which may have been acknowledged.
	FilesStruck
)

// lost reports whether the catalog may have forgotten an acknowledged file.
func (h History) lost() bool { return h > NeverLost }

// describe says, for people to read, how the catalog was lost. It is empty if it was not.
func (h History) describe() string {
	switch h {
	case Unrecorded, Unfounded, NeverLost:
		return ""
	case WaitEnded:
		return "the admin had the keepers go on without hosts that were away"
	case FilesStruck:
		return "the admin struck files out of the catalog"
	}
	return "the keepers' catalog was lost or restored"
}

// after returns the history after a loss. The first loss is the one that is remembered.
func (h History) after(loss History) History {
	if h.lost() {
		return h
	}
	return loss
}
