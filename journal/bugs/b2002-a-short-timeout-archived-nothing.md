# B2002: `put --name` with a short timeout archived nothing, and was charged each time

Status: fixed.

## How it showed
A model that tested names found it on real processes. Fourteen runs of seven seconds at 20 Mbit/s stored none of 400 small files, and used over 20 MB of quota (P111).

## Cause
A version took 16 MiB of small files however slow the link was. The next run packs them differently, so it gains nothing from the last.

## Fix
A run's first version takes 1 MiB, and each may take twice as much as the last, but no more than half the time that is left allows. A long run makes four more versions.

## Tests
`TestAPutIntoANameGetsOnWithinAShortTimeout` in `internal/keeper/tests/names`.
