# B5120: `aws s3 mv` onto the same folder deleted all of it

Status: fixed.

## How it showed
A model that tested S3 ran `aws s3 mv s3://history/era s3://history/era/ --recursive`. It exited 0, and the folder was empty. Earlier versions still had the objects.

## Cause
A move is a copy and a delete. The front accepted a copy of a key onto itself that changed nothing.

## Fix
Such a copy gets 400, unless it replaces the metadata. aws-cli copies a large object in parts, so a Complete gets 400 too if its parts are all of its own key's object, in order.
That one is still taken if it brings other metadata, or makes a temporary object permanent. So to give an object a new term by a copy in parts, change its metadata too.

## Tests
`TestAnswersThatToolsActOn` in `s3/cmd/holdfast-s3`.
