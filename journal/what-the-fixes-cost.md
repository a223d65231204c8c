# What the fixes since 779d6422 cost

`taskset -c 0-7 bin/drill files --keepers 3 --small 1500 --lone 100 --large 2`, on an idle AMD EPYC machine. The two commits ran in turn, three times each. Every run is given.

| | 779d6422 | 87f042eb | ratio of the medians |
|---|---|---|---|
| small stores a second | 288, 401, 402 | 266, 290, 303 | 0.72 |
| lone stores a second | 54, 69, 69 | 34, 38, 34 | 0.50 |
| large stores, MB/s | 136, 291, 297 | 260, 254, 273 | 0.89 |
| small fetches a second | 1350, 1586, 1793 | 1490, 1476, 1652 | 0.94 |
| lone fetches a second | 375, 397, 424 | 370, 435, 440 | 1.10 |
| large fetches, MB/s | 1267, 1351, 1342 | 1345, 1281, 1381 | 1.00 |

| | 779d6422 | 6cd66393 | ratio of the medians |
|---|---|---|---|
| small stores a second | 263, 404, 399 | 261, 277, 277 | 0.69 |
| lone stores a second | 52, 65, 58 | 34, 36, 35 | 0.61 |
| large stores, MB/s | 138, 294, 282 | 289, 277, 289 | 1.02 |
| small fetches a second | 1256, 1614, 1543 | 1596, 1556, 1517 | 1.01 |
| lone fetches a second | 387, 373, 394 | 391, 469, 459 | 1.19 |
| large fetches, MB/s | 1324, 1349, 1393 | 1407, 1359, 1339 | 1.01 |

The likely cause is that witnesses now sync a mark before each store is acknowledged. Here they all share one disk and eight cores. No fix was timed by itself.
[Performance](../docs/performance.md) still has the earlier figures for stores.

## Storms
The first two storms of that page ran side by side, on 16 cores each, with their disks in memory. The two commits ran in turn. These are all the heal times, as shares of the deadline.

| `drill storm --target --calm 0.6` | 779d6422 | 5fbaa186 |
|---|---|---|
| with `--random 0.05 --over 0` | 0.80, 0.81, 0.77 | 0.79, 0.81, 0.78 |
| alone | 0.46, 0.49, 0.50 | 0.56, 0.57, 0.51 |

In all twelve, no fetch failed, the liar was banned, and no honest host was robbed or banned. The second storm is about a seventh slower; the cause was not traced.

## The later fixes
`taskset -c 0-7 bin/drill files --keepers 3 --small 1500 --lone 100 --large 2`, with the two commits in turn. No difference is beyond the spread of the runs.

| | 9766875c | 1bdaed5a | ratio of the medians |
|---|---|---|---|
| small stores a second | 217, 272, 285 | 264, 268, 268 | 0.98 |
| lone stores a second | 33, 34, 40 | 36, 35, 34 | 1.04 |
| large stores, MB/s | 150, 263, 280 | 270, 262, 286 | 1.03 |
| small fetches a second | 1414, 1806, 1618 | 1665, 1708, 1591 | 1.03 |
| lone fetches a second | 366, 391, 492 | 385, 398, 431 | 1.02 |
| large fetches, MB/s | 1511, 1261, 1386 | 1367, 1301, 1511 | 0.99 |
