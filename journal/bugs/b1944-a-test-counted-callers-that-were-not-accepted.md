# B1944: the test of a keeper's descriptors failed at random

Status: fixed.

## How it showed
A model saw `TestCallersCannotUseUpAKeepersDescriptors` fail once in a full run. The message was not kept.

## Cause
The test counted the callers that were still connected after a second, whether or not the keeper had accepted them. A keeper accepts slowly while its run queue is long, and all the tests of a process share that queue.
With `cpu.Overloaded` forced to true, the test failed in ten runs of ten.

## Fix
The test counts the connections that the keeper has accepted and not closed, and checks the most that there ever were. It passes with that forced overload, and fails without the keeper's limit.
