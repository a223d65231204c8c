# B5122: one listing of large objects took a front past its memory

Status: fixed.

## How it showed
A model that tested S3 listed 1,000 objects of 10,000 parts each. The front took 1.3 GiB, and 3.3 GiB for three such listings, against P632.

## Cause
Each entry of a page pointed at its object's key, and so kept all of the object's pieces. The page also had to fetch 770 MB of rows.

## Fix
An entry has its own copy of the key, and a page ends after 100,000 pieces.

## Tests
`TestAnswersThatToolsActOn` in `s3/cmd/holdfast-s3`.
