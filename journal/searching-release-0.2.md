# Searching release 0.2 for bugs

Three models that had written none of it tested a525e4b3 on real processes, for under an hour each. Four more then tried the fixes, and one read the changes to tests and judges.

| what was tested | finds | of those, from a fix | entries |
|---|---|---|---|
| The core at its limits, with seven recorded loads of about 11,000 calls | 3 | 0 | B5651, B5533, B5534 |
| Clients and S3 | 7 | 0, and two were holes in one | B5593, B5594, B5562 to B5565, and more cases of B5121 and B5125 |
| The admin's tools, with about 650 random operations | 4 | 2 | B5652, B5530, B5531, B5500 |
| The fixes to S3 and hosts | 7 | 5 | B5700; one each in B2303, B5125 and B5591 |
| The fixes to the client | 9 reports | 7 | in B2286, B5151, B5562, B5563, B722 and others |
| The fixes to repair | 4 | 1 | B5720; what is left of B5013, B2131 and B5204 |
| The fixes to the keepers | 3 | 1 | B5740, B5741; what is left of B5181 |

As before, random faults under load lost nothing. The finds came from reading the code behind a promise, and from a second fault just after the first.

## What was undone
| fix | why |
|---|---|
| Made-up dates for rclone ([B5700](bugs/b5700-false-dates-made-rclone-destroy-sound-data.md)) | rclone also filters and restores by dates, so it deleted sound objects. This was the second such attempt to do more harm than its bugs |
| Fingerprints of a mirror's disk (B5151, B5383) | Plain mirrors were refused for good once their source had moved to another file system |
| Fewer files at once under a time limit (B2286) | A `put` among far hosts timed out where it had not |
| An end to slow output (B722) | A `verify` that had been paused wrote 2 lines of 60,000 |

The mends that followed those reports were tried only by their authors, mostly with the scripts of the finds.

## Tests that failed now and then
The 1,147 tests on fake time that were new or expected to fail ran 60,648 times, and 17 times at the median. Then all 2,900 ran 172,260 times, though many slow ones ran only once.
With one loaded run of CI and a chance failure, that found three of B5653's tests, B5721, a hole in B2433's fix, and an expected failure that did not always show (B5204).
The tests on the real clock ran three times whole at a525e4b3's code, on five busy cores, with no failure.

## Not tested
Links with delay under faults, since the kernel had no netem; `ban` and `unban`; the alerts in a real Prometheus; S3 fronts of mixed versions; and more than 700 groups on real processes.

## Leads that nobody traced
- A revoked key got exit 4, and not 6, once every keeper in its config had been replaced.
- Two ended files were still on shelves after a time with no quorum, and one `purge` ran 3 s past its timeout.
- Storing a path again for a shorter term replaces its longer one.
- With n−k liars in one group, one honest host that is full or away would excuse them in all their groups (B5013).
- A leaver's second draw now counts as optional, so its leave may wait in a very full network (B5500).
