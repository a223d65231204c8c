package node

// SumsNews is what a keeper tells the others of its part in sums. It is zero under Merkle proofs.
type SumsNews struct {
	Summed         int64 `cbor:"1,keyasint,omitempty"` // slots, since it started
	WrongSums      int64 `cbor:"2,keyasint,omitempty"` // likewise
	CheckedPerHour int64 `cbor:"3,keyasint,omitempty"` // slots, lately, by a sum or not
	LacksSecret    bool  `cbor:"4,keyasint,omitempty"`
}

// PublishSums sets [Node.SumsNews].
func (n *Node) PublishSums(news SumsNews) { n.sums.Store(&news) }

// SumsNews returns this keeper's, as of the last tick.
func (n *Node) SumsNews() (news SumsNews) {
	if published := n.sums.Load(); published != nil {
		news = *published
	}
	return news
}
