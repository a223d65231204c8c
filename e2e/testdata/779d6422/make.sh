#!/bin/bash
# How network.tar.gz was made, with release 779d6422 as `holdfast` and `holdfast-s3`, in an empty folder.
# This is a record. The archive must never be made again: see README.md.
set -euxo pipefail
export HOLDFAST_UPNP=off HOLDFAST_CONFIG=swarm/network/operator.toml
export AWS_EC2_METADATA_DISABLED=true AWS_REGION=us-east-1
net=swarm/network

keepers() {
	keepers=()
	for i in 1 2 3; do
		holdfast keeper --dir $net/keeper-$i "$@" >>keepers.log 2>&1 &
		keepers+=($!)
	done
}
host() {
	holdfast host --dir "swarm/host-$1" --join "$2" --listen "127.128.33.$1:11031" --region "r$1" >>hosts.log 2>&1 &
	hosts+=($!)
}
await() { until holdfast status --json | jq -e "$1" >/dev/null; do sleep 0.5; done; }
s3() { aws --endpoint-url http://127.0.0.1:9000 "$@"; }

# Large files repeat, so that the archive is small.
repeated() { { yes "$1: $(seq -s ' ' 10)" || true; } | head -c "$2"; }
files() {
	mkdir -p "files/$1/nested"
	: >"files/$1/empty"
	echo "$1" >"files/$1/a name with spaces"
	for size in 2500 20000; do echo "$1 $size" | b3sum --raw -l $size >"files/$1/nested/$size"; done
}
mkdir lists

holdfast init --dir $net --deadline 30s --part-size 4MiB --code rs --k 2 --n 5 127.128.32.{2,3,4}:11031
keepers
university=$(holdfast invitation add --dir $net --json university | jq -r .file)
holdfast invitation add --dir $net leaked
for i in 1 2 3 4; do host $i $net/invitation.txt; done
for i in 5 6; do host $i "$university"; done
host 7 $net/guest-invitation.txt
await '[.hosts[]? | select(.standing == "good")] | length == 7'
holdfast end-wait --dir $net
await .storing
holdfast invitation revoke --dir $net leaked

# Under the first code: files, and the first versions of two names.
files rs
holdfast put --list lists/rs.txt files/rs
files resumed-1
holdfast put --name resumed files/resumed-1
files unresumed
holdfast put --name unresumed files/unresumed
holdfast code --dir $net lanes --k 2 --n 4
sleep 40

# The catalog is lost and rebuilt, and one of the names is resumed.
kill -9 "${keepers[@]}"
wait "${keepers[@]}" || true
rm -r $net/keeper-?/data
keepers --restored
await '.sure and ([.hosts[]? | select(.standing == "good")] | length == 7)'
holdfast end-wait --dir $net
await .storing
holdfast name resume resumed --timeout 2m
cp -r files/resumed-1 files/resumed
echo later >files/resumed/later
holdfast put --name resumed files/resumed

# Under the lane code: files, one of them in two parts, and a bucket with a multipart object.
files lanes
repeated parts 4300000 >files/lanes/parts
holdfast operator add --dir $net --quota 6MiB alice
holdfast put --config $net/alice.toml --json --list lists/lanes.json files/lanes
mkdir files/bucket
repeated multipart 8400000 >files/bucket/multipart
echo small >files/bucket/small
holdfast-s3 >>front.log 2>&1 &
front=$!
export $(holdfast-s3 credentials)
sleep 2
holdfast name resume bucket
s3 s3 cp files/bucket/multipart s3://bucket/ --metadata epoch=21 --content-type text/plain
s3 s3 cp files/bucket/small s3://bucket/
s3 s3 cp files/bucket/small s3://bucket/deleted
s3 s3 rm s3://bucket/deleted
s3 s3api head-object --bucket bucket --key multipart >lists/multipart.head
kill $front
for name in resumed bucket; do holdfast ls --json $name >lists/$name.ls; done
await '.sure and .slots_lost == 0'
sleep 40 # Idle groups are sealed, and the keepers' indexes go to disk.

# The keepers are killed just after a store, so its groups are open and their rows are in etcd.
files lanes-open
holdfast put --list lists/lanes-open.txt files/lanes-open
kill -9 "${keepers[@]}"
kill "${hosts[@]}"
wait

tar --sort=name --owner=0 --group=0 --numeric-owner -c files lists swarm | gzip -9n >network.tar.gz
