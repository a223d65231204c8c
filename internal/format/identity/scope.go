package identity

// A Scope says from where a network's files must be readable.
type Scope uint8

// The scopes. Their numbers are stored in sets.
const (
	Unsigned Scope = iota // the keepers go by their own addresses
	Public                // from the internet, so a host with a private address can only stand in
	Private               // only from the hosts' own network, so any address will do
)

func (s Scope) String() string {
	switch s {
	case Public:
		return "public"
	case Private:
		return "private"
	}
	return "unsigned"
}
