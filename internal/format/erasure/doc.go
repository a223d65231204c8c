// Package erasure turns a stripe of a file into n blocks, any k of which give
// the stripe back. It knows nothing of files, disks or hosts.
//
// A [Code] is the parameters, and [For] returns the [Coder] that does its arithmetic. There are three
// kinds, which trade [Code.DiskCost] against [Code.RepairCost]:
//
//   - [ReedSolomon] rebuilds a block from k whole blocks (reedsolomon.go).
//   - [Regenerating] takes the same disk, and rebuilds a block from a small share of each of d
//     others. A helper computes its share from all of its block (productmatrix.go, regenerating.go).
//   - [Lanes] takes more disk, but a share is one symbol of a block, so a helper need read
//     no more than it sends (lanes.go).
//
// A coder cannot tell a wrong block from a right one. [Code.Choices] finds blocks that agree.
package erasure
