package gather

// HostsAreNearby reports whether replies begin so soon that more fetches at once would have no round trip to hide.
// The distance alone would be set by a quarter of the hosts, while each fetch waits for its farthest.
func (g *Gatherer) HostsAreNearby() bool {
	return g.inflow.distance() < nearby && g.peers.MostAreWithin(nearby)
}
