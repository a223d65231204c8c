package record

// NameWrite is one attempt to give a key of a name its first value. No key is ever changed or deleted.
type NameWrite struct {
	Span
	Outcome
	Name, Key, Value string
	Version          uint64 `json:",omitempty"` // that was acknowledged
}

// NameRead is one attempt to read all of a version of a name.
type NameRead struct {
	Span
	Outcome
	Name      string
	Pinned    bool              `json:",omitempty"` // it asked for Version, and not for the latest
	InDoubt   bool              `json:",omitempty"` // it was refused, since nothing said that Version was committed
	Last      bool              `json:",omitempty"` // it came after the swarm had settled, and the name been resumed if need be
	Unresumed bool              `json:",omitempty"` // the name needed a resume, and the outcome is that one's failure
	Version   uint64            `json:",omitempty"`
	Contents  map[string]string `json:",omitempty"`
}
