# Trust in the catalog is one package, and services get their callbacks at construction

## The problem
A review found that `node/belief.go` claimed to decide alone how far the catalog is trusted, while 79 lines in 16 other packages read the raw
state. It also found six callbacks, `groups.Copies` and `Node.Catalog` set after construction. Both stood in the way of
[one table of shelves](a-table-of-shelves.md). No behaviour and no stored byte was to change.

## What was done
1. **`keeper/belief`** has the generation's record as a private field, every transition, and every question. The catalog only stores the result.
   The four states are worked out from the history and the admin's word, and are not stored. A test walks every run of four events against the table.
   The stored bytes are pinned by a test whose answer came from the old code. Every check was kept.
2. **Callbacks are constructors' arguments.** `keeper/above.go` lists all six. Where a service used up to four methods of another, it now mostly
   declares them: `lookup` no longer imports `intake` or `repair`, nor `repair` `fitness` or `intake`, nor `stopgap` `groups`.
3. **The catalog is opened before the node is made,** so `Node.Catalog` and the member of etcd are never nil in a service.
   The saved ages and the hosts' table are now timed from after the catalog has opened, not from before. That is the one difference that is known.

| after | the keeper's product lines | without comments, blanks and imports |
|---|---|---|
| the start | 39,419 | 27,760 |
| 1 | 39,704 | 27,868 |
| 2 | 39,801 | 27,919 |
| 3 | 39,842 | 27,939 |

**The keeper was meant not to grow, and it grew by 1.1%.** A private field costs a method for each question, and an interface repeats its
signatures. Nothing could be deleted without changing behaviour. The savings are in the review's second half, which removes `Suspended`,
`WordResumes` and `TooManyUnheard`, and in the table of shelves.

A simulator seed prints a checksum of every byte that crossed the network. Nine seeds (1 to 6, 501 to 503) gave the same before and after step 1,
and eight (1 to 6, 501, 502) before and after all three. The simulator has no real etcd, so the keeper's own tests must speak for the order of opening it.

## What was not done, and wrong guesses
- **Four states are not enough to decide by.** Only four places go by the state. The rest need finer questions, such as whether the
  catalog went back, or whether the word is wanted or only suspended. Those are the checks that were removed and put back before.
- **The scan's phases stay in `view`,** since they count hosts, and `view` imports the catalog, which imports `belief`. They read no raw state.
- **The cycles are named, not gone.** Passing the callbacks to `Tick` and `Register` instead would only have moved them: gossip is made from both.
- **Services still embed `*node.Node`,** and use `groups` and `members` whole. An interface of ten methods would hide nothing.
- **Opening the catalog in `keeper.New`** would have been shorter. But monitoring would not listen until the index had loaded, and a keeper that is made and not run would need closing.
