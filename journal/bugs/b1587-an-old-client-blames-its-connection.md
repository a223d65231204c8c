# B1587: after a resume, a client of 779d6422 was told to check its connection

Status: fixed.

## How it showed
Found by a model that tested the fixes to names, on real processes. The fix of [B1430](b1430-a-second-resume-reuses-numbers.md) caused it (P75).

## Cause
It took a number of over 32 bits for a broken message.

## Fix
A keeper told such a caller to upgrade. That check and its test went with short numbers for new resumes: programs of that release need not work with later ones.
