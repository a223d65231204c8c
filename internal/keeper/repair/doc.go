// Package repair replaces lost shelves.
//
// A group of files has n seats. The host in each seat, its holder, keeps one shelf: one slot of every file
// in the group. Any k slots give a file back, so a lost shelf can be rebuilt from the others. The new host
// does that itself (package host/rebuild), reading from the other holders, its helpers. The keeper only
// decides, checks and records.
//
// # One repair
//
//  1. Notice. Each group belongs to one keeper, which lists the seats that need work ([seats.Needs], in
//     schedule.go). A seat has a need if its holder is gone, banned or leaving, if its shelf failed a
//     challenge or is reported damaged (damage.go), or if the shelf has holes: slots that are missing. A
//     shelf on a silent host is only at risk, and waits for the grace, unless its group is close to loss or
//     the backlog is large.
//  2. Plan. Endangered groups go first, and then the oldest losses ([seats.Sort]). Package planner draws for
//     each need a host that has room, is idle, and keeps the group spread over machines and regions. That
//     pair is a move. If the seat has a standby (package shelves), that host is taken first, and has nothing to download.
//  3. Order. The keeper seals the group if it was open, and sends the new host a signed label, the packing
//     list and the addresses of the helpers ([Service.order], in rebuild.go).
//  4. Wait. The keeper polls the host until it has finished. A move that is slow gets a rival on another
//     host, unless the keeper has checked that it is advancing (progress.go). One that passes its time limit
//     is abandoned. A shelf that was rebuilt early waits for the end of the grace, in case the holder comes back.
//  5. Prove. The keeper challenges every slot of the new shelf ([Service.proveAndSwap], in swap.go).
//  6. Swap. One conditional write to the catalog puts the new host in the seat ([Service.swap]). The keeper
//     then sends that host a signed assignment, from which a lost catalog can be recovered.
//
// Nothing here deletes. If the old shelf still exists it is now a stray, and its host gives it up only
// after challenging the new holder itself (package handover).
//
// A repair in place is the same move with the holder as its host. The holder fills its own holes that way,
// and has a limited time before another host is asked. It also rebuilds its own lost shelf when no other
// host is free.
//
// # When a repair fails
//
// A host that refuses, stalls or fails its proof is backed off, and the shelf goes to another
// ([planner.Planner.End]). If the host reports holes, the keeper reads those files itself to learn whether
// the host, the file or nobody is at fault (holes.go). A file that has too few slots left is not tried
// again until the keeper can read it (unmet.go). No copy of a file is given up because another exists
// (copies.go).
//
// Of a move the keeper saves only that its host has failed. Its successor finds the same needs in the catalog, and takes over
// the rebuilds for which hosts can show a signed order (orders.go, takeover.go). So does the same keeper after
// trouble of its own, such as a lost quorum, which never ends a rebuild.
//
// Moves also spread out the groups that were placed when the swarm was smaller, and replace the hosts
// that stand in where the rules on invitations want others (spread.go). In the calm they give seats back to standbys on
// emptier hosts (level.go).
package repair
