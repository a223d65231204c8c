# B1673: `status` does not warn of a region over its share until that region could take a file

Status: open. Effect: repair.

## How it showed
A model that compared the documents with the promises found it. P45 says that `status` warns when placement cannot keep to a region's share, and "Limits" took that back.

## Cause
A late repair may exceed the share, and no shelf is ever moved out of a region, so the warning would never end (`report/rules.go`). A fix must first move such shelves. None has been tried.

## Tests
Expected failure: `TestAGroupOverARegionsShareIsWarnedOf` in `keeper/report`.

## Known issue
`status` does warn once one region has over n−k slots of a file.
