#!/bin/bash
# How network.tar.gz was made, with release 9bc13c75 as `holdfast` and `holdfast-s3`, in an empty folder.
# This is a record. The archive must never be made again: see README.md.
set -euxo pipefail
export HOLDFAST_UPNP=off HOLDFAST_CONFIG=swarm/network/operator.toml
export AWS_EC2_METADATA_DISABLED=true AWS_REGION=us-east-1
net=swarm/network
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT

keepers() {
	keepers=()
	for i in 1 2 3; do
		holdfast keeper --dir $net/keeper-$i "$@" >>keepers.log 2>&1 &
		keepers+=($!)
	done
}
host() {
	holdfast host --dir "swarm/host-$1" --join "$2" --listen "127.128.33.$1:11031" --region "r$1" >>hosts.log 2>&1 &
	hosts[$1]=$!
}
await() { until holdfast status --json | jq -e "$1" >/dev/null; do sleep 0.5; done; }
all_good='([.hosts[]? | select(.standing == "good")] | length == 7)'
s3() { aws --endpoint-url http://127.0.0.1:11039 "$@"; }

# Large files repeat, so that the archive is small.
repeated() { { yes "$1: $(seq -s ' ' 10)" || true; } | head -c "$2"; }
files() {
	mkdir -p "files/$1/nested"
	: >"files/$1/empty"
	echo "$1" >"files/$1/a name with spaces"
	for size in 2500 20000; do echo "$1 $size" | b3sum --raw -l $size >"files/$1/nested/$size"; done
}
mkdir lists

holdfast init --dir $net --deadline 30s --part-size 4MiB --code lanes --k 2 --n 4 --proofs sums --terms 20s,2047d 127.128.32.{2,3,4}:11031
keepers
holdfast invitation add --dir $net university
for i in 1 2 3 4; do host $i $net/invitation.txt; done
for i in 5 6; do host $i $net/invitation-university.txt; done
host 7 $net/guest-invitation.txt
await "$all_good"
holdfast end-wait --dir $net
holdfast invitation sides --dir $net default university
await .storing

# Files, one of them in two parts, and the first versions of two names.
files lanes
repeated parts 4300000 >files/lanes/parts
holdfast operator add --dir $net --quota 100MiB alice
holdfast put --config $net/alice.toml --json --list lists/lanes.json files/lanes
holdfast operator quota --dir $net alice 6MiB
files resumed-1
holdfast put --name resumed files/resumed-1
files unresumed
holdfast put --name unresumed files/unresumed
sleep 40

# The catalog is lost and rebuilt, and one of the names is resumed.
kill -9 "${keepers[@]}"
wait "${keepers[@]}" || true
rm -r $net/keeper-?/data
keepers --restored
await ".sure and $all_good"
holdfast end-wait --dir $net
await .storing
for name in resumed bucket mirrored terms gapped; do holdfast name resume $name --timeout 2m; done
cp -r files/resumed-1 files/resumed
echo later >files/resumed/later
holdfast put --name resumed files/resumed

mkdir files/bucket
repeated multipart 8400000 >files/bucket/multipart
echo small >files/bucket/small
holdfast-s3 --listen 127.0.0.1:11039 >>front.log 2>&1 &
front=$!
export $(holdfast-s3 credentials)
sleep 2
s3 s3 cp files/bucket/multipart s3://bucket/ --metadata epoch=21 --content-type text/plain
s3 s3 cp files/bucket/small s3://bucket/
s3 s3 cp files/bucket/small s3://bucket/deleted
s3 s3 rm s3://bucket/deleted
kill $front

# A mirror whose second run removes a file.
files mirrored-1
holdfast put --name mirrored --mirror --min-age 0s files/mirrored-1
cp -a files/mirrored-1 files/mirrored
rm files/mirrored/nested/2500
echo later >files/mirrored/later
holdfast put --name mirrored --mirror --min-age 0s files/mirrored

# Terms that run, and terms that end.
for term in running:2047d ended:20s; do
	files "${term%:*}"
	holdfast put --keep "${term#*:}" --json --list "lists/${term%:*}.json" "files/${term%:*}"
	holdfast put --keep "${term#*:}" --name "terms/${term%:*}" "files/${term%:*}"
done
sleep 40
for list in ended.json running.json; do holdfast verify --json --timeout 5s --list lists/$list >lists/$list.verified || true; done

# A name with enough paths to have leaves.
mkdir files/gapped
for key in $(seq -w 0 1499); do echo "$key" >"files/gapped/$key"; done
holdfast put --name gapped --mirror --min-age 0s files/gapped >/dev/null
await '.sure and .slots_lost == 0'
sleep 40 # Idle groups are sealed and tagged, and the keepers' indexes go to disk.

# Host 2 is away until its seats have moved, so its shelves become standbys.
kill "${hosts[2]}"
wait "${hosts[2]}"
await '.slots_lost == 0 and ([.hosts[] | select(.standing == "gone")] | length == 1)'
sleep 10
host 2 $net/invitation.txt
await "$all_good and .storing and .shelves_standby > 0 and .slots_lost == 0"
sleep 20

# Every copy of every slot of the first leaf rots, which leaves a gap.
leaf=$(holdfast verify --json --name gapped/0000 | jq -r 'select(.path == "(the listing)") | .cid' | tail -n 1)
holdfast status --json >lists/status.json
holdfast ls --json >lists/names.ls

# The keepers are killed just after a store, so its groups are open and their rows are in etcd.
files lanes-open
holdfast put --list lists/lanes-open.txt files/lanes-open
kill -9 "${keepers[@]}"
kill "${hosts[@]}"
wait
for i in "${!hosts[@]}"; do
	holdfast inspect --dir swarm/host-$i --json | jq -r --arg cid "$leaf" 'select(.cid == $cid) | "\(.file) \(.offset) \(.length)"' |
		while read -r file offset length; do
			repeated rot "$length" | dd of="$file" bs=64K seek="$offset" oflag=seek_bytes conv=notrunc
		done
done

tar --sort=name --owner=0 --group=0 --numeric-owner -c files lists swarm | gzip -9n >network.tar.gz
