# B2743: a public bucket looked private, a missing one had an ACL and a policy, and two more small wrong answers

Status: fixed.

## How it showed
A model ran ceph/s3-tests against a front.

| request | it got | now |
|---|---|---|
| GetBucketAcl | no grants | the owner's, and `READ` for everyone |
| GetBucketAcl, GetBucketPolicy or GetBucketPolicyStatus of a missing bucket | 200 | `NoSuchBucket` |
| A read of what was sent whole with `Content-Encoding: aws-chunked` | that encoding | none. It is dropped when read, which mends old objects too |
| A write with `If-Match` on a missing key | 412 | `NoSuchKey`, as at Amazon |

## Promises
An audit had also found two promises untrue since private ACLs were refused. None of these changes gives up a behaviour but the status in P187.

| | old words | new words |
|---|---|---|
| P187 | A failed condition gets 412. | A failed condition gets 412, but `If-Match` on a missing key gets 404. |
| P193 | … ListParts and ListMultipartUploads get 501. Only `x-amz-acl` and the storage class are accepted and ignored. | … ListParts, ListMultipartUploads, grants and ACLs that ask for privacy get 501. Only the ACLs `public-read` and `public-read-write`, and the storage class, are accepted and ignored. |
| P195 | no scope | **Scope:** rclone uses its S3 backend, with the ACL `public-read`. |

The first half of that scope is for [B2613](b2613-rclone-sync-deletes-what-cannot-be-read.md).

## Tests
`TestProtocol/acl`, `/objects` and `/if` in `s3/cmd/holdfast-s3`.
