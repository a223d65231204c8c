# B2043: the test of fetching parts ahead failed now and then

Status: fixed.

## How it showed
A model that fixed repairs saw `TestACrowdThatReadsInOrderFetchesPartsAhead` fail once, with "no part was fetched ahead". It did not fail again in over 280 runs, but came near.

## Cause
A reader fetches ahead only while over 0.3 of its recent replies come from hosts whose links are full. The test's six readers each ask two hosts at a time, of sixteen, so they did not always fill the links.
A build that logged each reader's highest share showed it as low as 0.16. In one run no reader passed 0.48, and three of the six fetched nothing ahead.

## Fix
The test has sixteen readers, and wants half of them to fetch ahead, where it wanted one. In 18 logged runs all 288 did, and the lowest share was 0.68. The product is unchanged.

Parts four times as large were tried instead, with six readers. The lowest share was still 0.25.

## Cost
The test takes about three seconds longer.
