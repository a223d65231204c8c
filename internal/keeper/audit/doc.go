// Package audit finds hosts that have lost their slots, or will not serve them.
//
// # A proof
//
// A file is coded into n slots, each on another host. The catalog keeps only the file's
// root: a Merkle root over the cells of all its slots. A host's slots of one group lie
// together on a shelf, and the host's keeper challenges each shelf once a period.
//
//  1. [judge.Host.Due] says which shelves are due. Their challenges wait in package load's
//     queue, and that wait counts against no host (dueChallenges).
//  2. The keeper draws a random seed, and sends it with the offsets of all the slots that
//     the shelf should have ([Service.QuestionFor]). The seed picks cells in each slot, so a
//     host cannot know beforehand which bytes it will need.
//  3. The host answers with a proof for each slot: those cells, and the hashes that lead
//     from them to the root. It checks each first, and sends an empty proof for a slot that
//     it has lost. It also proves a cell of the shelf's packing list.
//  4. Package challenge hashes each proof up to the root. The keeper needs no copy of the file.
//  5. Until the host answers, the keeper repeats the same seed, or a host could wait for
//     cells that it still has. A late seed goes into the catalog, for any later keeper (awaitAnswer).
//  6. So does the wait. After a grace the shelf is rebuilt, and half a grace later replaced, whatever
//     excuse the host has ([judge.Host.Unanswered]). An answer before that ends the matter.
//
// The outcome is one of these:
//
//	Passed    every proof is right    the shelf is next challenged in a period
//	Excused   it owes no slot         likewise
//	Admitted  a proof is empty        the shelf is lost
//	Stalled   no answer in the grace  the shelf is lost, and a stall is recorded
//	Lied      a proof is wrong        the shelf is lost, and a lie is recorded
//	Void      there is no verdict     the challenge is put again
//
// [Service.RecordLoss] marks a lost shelf in the catalog, where package repair finds it. A
// host that is silent, or slow under the load of repairs, is not blamed for a stall.
//
// Keepers also challenge a few of each other's shelves (spotcheck.go). Where the admin has signed for it, one
// sum stands for most of a shelf's routine proofs (sums.go, and package tagging).
//
// # Reads
//
// A host may pass every challenge and still fail its readers. Anyone can complain of that
// (complaints.go), and other hosts are sent to read from each host now and then (routine.go).
// Neither proves anything. The host's keeper checks each complaint with a read probe of its
// own (check.go, reads.go), and saves it in the catalog until it has a verdict (saved.go). A host that was
// gone must pass one such check before its seats count again.
//
// # Offences
//
// Only what a keeper has checked itself, or over n−k hosts of a group have (probers.go), costs a host anything.
// [Service.RecordOffence] adds
// it to the host's record, and the table in [judge.Offences] says what follows: the host is
// the last choice for new shelves, is suspended, is dismissed, or is banned. Failed reads count by
// episodes, and one that repairs explain brings no dismissal (dismissals.go, excuses.go).
package audit
