# B1442: a slow writer of a name starves beside a steady one

Status: open. Effect: requests.

## How it showed
`put --name` of 8,000 files beside one write a second stored nothing, and used up the quota. Found by a model that tested S3, on real processes.

## Cause
Writers race, and nobody holds a turn. Each lost race stores new nodes, as the bounds of the leaves move. No fix has been tried.

## Known issue
A large `put --name` can fail beside a steady writer of that name, and each try costs quota. Pause the other writer, or use another name.

## Tests
`TestASlowWriterGetsItsTurnBesideASteadyOne` is an expected failure. It shows the starving, and not the quota.
