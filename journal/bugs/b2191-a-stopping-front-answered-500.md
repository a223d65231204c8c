# B2191: a front that stops answered 500 to the requests that it cut short

Status: fixed.

## How it showed
A model that tested S3 gave the clue. The guide says that a write which may have taken effect gets 503.

## Cause
The client's error for a cancelled call has no kind, and so counted as an internal one.

## Fix
Once the front has cancelled its calls, their failures get 503.

## Tests
`TestARequestThatAStopCutsShortIsToldToTryAgain` in `s3/internal/front`.
