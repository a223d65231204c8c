# Each interface, before and after the changes for storms

Before is f8d5595a, and after is cac87462, 98 commits later. Each was built with `make build` and ran three times, in turn and beginning with f8d5595a, with no warm-up. All six runs succeeded.

The machine was a fresh AMD EPYC virtual machine with 32 cores and 128 GiB, whose host had other tenants. It had Linux 6.18.44, Go 1.26.8, rclone 1.60.1 and aws-cli 1.45.11. `TMPDIR` was a new folder on a tmpfs of 126 GiB.

```sh
export HOLDFAST_UPNP=off AWS_EC2_METADATA_DISABLED=true TMPDIR=$(mktemp -d -p /dev/shm)
unset AWS_CA_BUNDLE
taskset -c 0-7 bash cmd/drill/interfaces.sh bin &
taskset -c 8-15 bin/drill files --keepers 3 --small 1500 --lone 100 --large 4 &
taskset -c 16-23 bin/drill files --keepers 3 --small 1500 --lone 100 --large 4 --via package &
wait
```

Each command ran under `timeout -k 10 205`, which none reached. Each has its own swarm of 40 hosts and three keepers, on loopback addresses drawn at random. The drills took 18 to 25 s and the script 125 to 148 s, so only the script's beginning had company.

A figure is the median of three runs, with the worst in brackets. Higher is better. A median in bold lies outside the range of the three runs before.

| | store, before | after | fetch, before | after |
|---|---|---|---|---|
| **1 GiB, MB/s:** `put`, `get -o` | 212 (142) | **215** (208) | 1,012 (933) | 977 (952) |
| pipes | 232 (211) | 227 (198) | 688 (646) | 696 (660) |
| `--name` | 263 (247) | 250 (243) | 1,249 (1,158) | 1,205 (1,172) |
| rclone | 100 (90) | 97 (96) | 338 (308) | 330 (329) |
| aws-cli | 118 (86) | 115 (113) | 282 (268) | 274 (268) |
| `--name --keep 7d` | 238 (210) | 263 (231) | 1,116 (276) | **1,303** (1,220) |
| `--name --mirror` | 247 (192) | 244 (232) | 1,175 (287) | **1,319** (1,264) |
| **1,000 files of 256 KiB, each second:** `put`, `get --list` | 452 (448) | 486 (476) | 1,299 (1,278) | 1,533 (1,421) |
| `--name` | 476 (444) | **479** (457) | 1,294 (1,179) | **1,661** (1,557) |
| rclone, with 32 transfers | 224 (217) | 235 (216) | 1,059 (854) | 1,117 (1,106) |
| aws-cli | 72 (69) | 72 (71) | 186 (160) | 179 (175) |
| `--name --keep 7d` | 439 (369) | 458 (439) | 1,254 (1,101) | **1,583** (1,557) |
| `--name --mirror` | 433 (371) | 417 (412) | 1,341 (1,180) | **1,613** (1,481) |
| the same, with nothing changed | 299 (279) | 283 (269) |  |  |
| **A command for each of 30 such files, each minute** | 955 (946) | 959 (910) | 1,377 (1,323) | 1,507 (1,477) |
| **The gateway:** files of 256 KiB each second, 32 at once | 411 (289) | 400 (400) | 1,444 (1,394) | 1,421 (1,403) |
| the same, one at a time | 56.0 (52.0) | **51.3** (50.7) | 395 (358) | **330** (286) |
| files of 256 MiB, MB/s | 201 (113) | **204** (199) | 1,258 (1,083) | 1,300 (1,099) |
| **The Go package:** files of 256 KiB each second, 32 at once | 394 (295) | 420 (379) | 1,609 (1,508) | 1,654 (1,481) |
| the same, one at a time | 55.0 (51.8) | 53.5 (51.4) | 449 (364) | 496 (390) |
| files of 256 MiB, MB/s | 192 (142) | **198** (195) | 1,536 (1,331) | 1,500 (1,481) |

Eleven of the 41 medians lie outside the range before:

- **Slower: small files through the gateway, one at a time.** Fetches fell by 16%: 286 to 349 a second, against 358 to 396, so the ranges do not overlap. A run's median fetch took 2.8 to 3.3 ms, against 2.3 to 2.7. Stores fell by 8%: 50.7 to 54.6, against 52.0 to 56.8, which do overlap. The case is short: its 100 fetches take a third of a second. The Go package shows neither fall beyond its range. The cause was not traced.
- **Quicker: fetches of small files by name.** They rose by 28% with `--name`, 26% with `--keep 7d` and 20% with `--mirror`. In each case every run after beat every run before, though only just with `--mirror`.
- **Quicker: fetches of 1 GiB with `--keep 7d` and `--mirror`,** by 17% and 12%. The ranges overlap for the second, and plain `--name` shows no gain.
- **Barely outside:** four stores, each less than 1% above the best run before. They are `put` of 1 GiB, small files by `--name`, and large files through the gateway and through the package.

The other 30 lie inside it, among them all of rclone's and aws-cli's. So does `get --list`, although its median is 18% higher.

The first run of f8d5595a, which was also the machine's first, was slow in several cases: 149 s in all, against 125 to 131 s for the other five. It gave the low figures of 142, 86, 276, 287, 289, 113, 295 and 142, and so widens those ranges, which could hide a small loss. Why it was slow is not known. With three runs of each, some medians will fall outside the range by chance.

## The lone fetches, again
`drill files --hosts 24 --small 0 --lone 300 --large 0` did not show the fall, on three busy cores, with three runs of each build in turn. Fetches a second:

| keepers | f8d5595a | a525e4b3 |
|---|---|---|
| 1 | 216 to 250 | 240 to 278 |
| 3 | 213 to 232 | 201 to 222 |

A client saves its marks once a second, and no fetch waits for that.
