#!/bin/bash
# How network.tar.gz was made, with release ba470c3f as `holdfast` and `holdfast-s3`, in an empty folder.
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

holdfast init --dir $net --deadline 30s --part-size 4MiB --code lanes --k 2 --n 4 127.128.32.{2,3,4}:11031
keepers
for name in university library leaked; do holdfast invitation add --dir $net $name; done
for i in 1 2; do host $i $net/invitation.txt; done
for i in 3 4; do host $i $net/invitation-university.txt; done
for i in 5 6; do host $i $net/invitation-library.txt; done
host 7 $net/guest-invitation.txt
await "$all_good"
holdfast end-wait --dir $net
await .storing
holdfast invitation revoke --dir $net leaked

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

# Bob writes two versions of a name, and his key is revoked.
holdfast operator add --dir $net bob
files revoked-1
holdfast put --config $net/bob.toml --name revoked files/revoked-1
cp -r files/revoked-1 files/revoked
echo later >files/revoked/later
holdfast put --config $net/bob.toml --name revoked files/revoked
holdfast operator add --dir $net --names-of bob carol
holdfast operator revoke --dir $net bob
sleep 40

# The catalog is lost and rebuilt, and one of the names is resumed.
kill -9 "${keepers[@]}"
wait "${keepers[@]}" || true
rm -r $net/keeper-?/data
keepers --restored
await ".sure and $all_good"
holdfast end-wait --dir $net
await .storing
holdfast name resume resumed --timeout 2m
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
holdfast name resume bucket
s3 s3 cp files/bucket/multipart s3://bucket/ --metadata epoch=21 --content-type text/plain
s3 s3 cp files/bucket/small s3://bucket/
s3 s3 cp files/bucket/small s3://bucket/deleted
s3 s3 rm s3://bucket/deleted
s3 s3api head-object --bucket bucket --key multipart >lists/multipart.head
kill $front
for name in resumed bucket; do holdfast ls --json $name >lists/$name.ls; done
holdfast ls --json >lists/names.ls
holdfast ls --config $net/carol.toml --json >lists/carol.ls
await '.sure and .slots_lost == 0'
sleep 40 # Idle groups are sealed, and the keepers' indexes go to disk.

# A slot of nested/20000 rots. Its host is killed when it has made the .repair file, before it writes to the shelf. strace holds it there.
cid=$(jq -r 'select(.path // "" | endswith("nested/20000")) | .cid' lists/lanes.json)
for mender in 2 3 4 5 6; do
	holdfast inspect --dir swarm/host-$mender --json | jq -c --arg cid "$cid" 'select(.cid == $cid and (.file | endswith(".shelf")))' >rotten.json
	[ -s rotten.json ] && break
done
shelf=$(jq -r .file rotten.json)
kill "${hosts[mender]}"
wait "${hosts[mender]}"
strace -f -o /dev/null -e trace=/^rename -e inject=/^rename:delay_exit=400ms \
	holdfast host --dir swarm/host-$mender >>hosts.log 2>&1 &
traced=$!
unset 'hosts[mender]'
sleep 3
await ".storing and $all_good"

# The keepers are killed just after a store, so its groups are open and their rows are in etcd.
files lanes-open
holdfast put --list lists/lanes-open.txt files/lanes-open
# With no other host to move the shelf to, its own host must repair it.
group=$(basename "${shelf%-*}")
for i in "${!hosts[@]}"; do
	compgen -G "swarm/host-$i/data/$group-*.shelf" || { kill "${hosts[i]}" && wait "${hosts[i]}" && unset 'hosts[i]'; }
done
printf rot | dd of="$shelf" bs=1 seek=$(($(jq .offset rotten.json) + 5000)) conv=notrunc
holdfast verify --timeout 10s "$cid" &
until [ -e "${shelf%.shelf}.repair" ]; do sleep 0.02; done
kill -9 $(pgrep -P $traced) "${keepers[@]}"
kill "${hosts[@]}"
wait

tar --sort=name --owner=0 --group=0 --numeric-owner -c files lists swarm | gzip -9n >network.tar.gz
