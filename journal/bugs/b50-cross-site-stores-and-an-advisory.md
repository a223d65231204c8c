# B50: any web page could store through an open gateway, and a library had an advisory

Status: fixed.

## How it showed
A POST with `Origin: https://evil.example` got 200 from a gateway that was started with `--open`. So any page that a browser near the gateway
opened could spend the operator's quota, for good. Separately, `govulncheck` named GO-2026-6865 in `klauspost/compress` 1.18.0.

## Cause
An open gateway asked nothing of its caller, and a browser sends a simple POST to any address.

## Fix
An open gateway refuses a store that has an `Origin` or a `Sec-Fetch-Site` header, which browsers add and pages cannot remove. It refuses its own origin too,
since a page can point its own name at the gateway's address. A gateway with a token is unchanged, as a page has no token.

No program links `klauspost/compress` any more. Only a dependency's tests use it, and `go.mod` now asks for 1.20.5, which has the fix.
The same scan named advisories in Go 1.26.8's own library, none of which was found to be open to a stranger here. Build releases with Go 1.26.10 or later.

## Cost
A web page can store only with a token.

## Tests
`TestNoWebPageCanStoreThroughAnOpenGateway`. The library's version has no test.

## Attacked
A second model sent a cross-site store and one with `Origin: null`, and both were refused. The test fails without the fix.
