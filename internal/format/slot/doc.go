// Package slot lays a file out as slots and ties every byte of them to two
// hashes: the content ID, which readers check, and the root, which proofs are
// checked against. docs/format.md is the specification.
//
// A file is cut into stripes, and each stripe is coded into n blocks (package erasure). Slot i is
// block i of every stripe, after a [Head] that all n slots share. Start with [Entry], which is what
// the catalog knows of a file, and [Layout], which gives the sizes and offsets that follow from it.
//
//   - A client makes the slots with [Encode].
//   - A host puts one on a shelf with a [Writer], and reads or proves it as a [Stored].
//   - A keeper checks a proof against the root with [Check].
//   - A reader checks stripes against the content ID with a [Verifier].
//
// The parts of a large file, their list, and the versions of a name are stored alike: see [Kind].
package slot
