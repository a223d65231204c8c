# B810: the gateway ignored IPFS's formats, and a host gave up at UPnP's error 729

Status: fixed.

## How it showed
`Accept: application/vnd.ipld.car` got 200 and plain bytes, and `?format=raw` got `application/octet-stream`. A router that refused a port with error 729 was asked for no other.

## Cause
The gateway did not read `Accept`. The host took only error 718 for a conflict.

## Fix
A request that accepts only formats of IPFS that the gateway lacks gets 406. One for a raw block gets that type, with an ETag of its own. Error 729 leads to the next port.

## Cost
Answers have `Vary: Accept`, so a shared cache may keep several copies of a file.

## Tests
`TestAFileIsServedInTheFormatAskedForOrNotAtAll` in `internal/app/gateway`, and `TestAPortThatTheOwnerHasForwardedIsPassedOver` in `internal/host/nat`, against a mock router.
