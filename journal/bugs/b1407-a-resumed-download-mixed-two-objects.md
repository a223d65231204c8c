# B1407: a resumed download was half of one object and half of another

Status: fixed.

## How it showed
Models that tested names and real HTTP clients replaced a key between the two halves of a download. The gateway answered 206 in spite of `If-Match`, and the S3 front in spite of `If-Range`.

## Cause
Each had its own code for conditions, and each lacked a header that the other knew.

## Fix
`internal/app/conditional` has the rules of RFC 9110 once. A date in `If-Range` gets the whole file, since two versions can share a second.
The first fix also had the gateway answer `If-Modified-Since`. That could give 304 for a replaced file, against P164, so the gateway disregards that header again.

## Tests
`TestReadsAreAnsweredAsByTheStandardLibrary` compares every combination of the headers with `http.ServeContent`. `TestRangesAndConditions` tries the gateway.

## In the S3 front
The front ignored `If-Range`, lists of tags and weak tags. It now uses the same rules as the gateway: `TestProtocol`, under `if`.
