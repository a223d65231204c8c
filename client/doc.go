// Package client stores files in a Holdfast swarm and fetches them by content ID.
//
// [Open] a [Client] once, and share it. [Client.Put] stores a file, [Client.Get] fetches it, and
// [Client.Verify] has its hosts prove that they still hold it.
//
// A store that returns nil is acknowledged: every slot is on a distinct host
// that has passed a keeper's proof, and the client's own challenge. A fetch writes
// only bytes that it has checked against the content ID. Every error has a kind;
// see [CodeOf].
//
// # Retries
//
// Stores and fetches retry by themselves. A store that the swarm is too busy for waits until its
// context's deadline, or for half a minute at most if there is none. It gives up sooner once hosts
// have spoiled 18 tries (under the default code), each of which may leave a copy. Stores that keep
// each other from the swarm, as many do on a slow uplink, go on one at a time.
//
// A fetch waits for keepers that are down or unsure until its deadline, or for three seconds.
// It also gives a grace to a slow host that it cannot do without.
//
// If no keeper can say where a file is, a fetch asks the hosts themselves. That takes
// seconds in a large swarm, so see [Client.Expect]. It never ends in [NotFound].
//
// # Names
//
// A [Name] maps keys to files, as a bucket does. [Client.Upload] makes the [Content] for a key,
// [Name.Apply] writes keys as one new version, and [Name.Snapshot] returns a version to read.
//
// # Reading the source
//
// This package has the types that callers see. The work is done in those under internal/client: upload stores, locate finds,
// fetch reads, verify reports on health, and names keeps versions. They share core, and wiring puts them together.
package client
