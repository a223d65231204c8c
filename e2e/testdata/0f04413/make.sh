#!/bin/bash
# How network.tar.gz was made, with release 0f04413 as `holdfast`, in an empty folder.
# This is a record. The archive must never be made again: see README.md.
set -euo pipefail
export HOLDFAST_UPNP=off HOLDFAST_CONFIG=swarm/network/operator.toml

dev() {
	rm -f swarm/swarm.json
	holdfast dev --dir swarm "$@" >>dev.log 2>&1 &
	dev=$!
	until [ -e swarm/swarm.json ]; do sleep 0.2; done
}
await() { until holdfast status --json | jq -e "$1" >/dev/null; do sleep 0.5; done; }

# The largest file has a group to itself. It repeats, so that the archive is small.
files() {
	mkdir -p "files/$1/nested"
	: >"files/$1/empty"
	echo "$1" >"files/$1/a name with spaces"
	for size in 2500 20000; do echo "$1 $size" | b3sum --raw -l $size >"files/$1/nested/$size"; done
	if [ "${2:-}" ]; then { yes "$1: $(seq -s ' ' 10)" || true; } | head -c 2200000 >"files/$1/large"; fi
}
files msr-sealed large
files rs-sealed large
files rs-open
mkdir lists

dev --hosts 7 --keepers 3 --regions 7 --deadline 30s --code msr --k 2 --n 5
holdfast operator add --dir swarm/network --quota 3MiB alice
holdfast operator add --dir swarm/network bob
holdfast operator revoke --dir swarm/network bob
holdfast put --config swarm/network/alice.toml --list lists/msr-sealed.txt files/msr-sealed
holdfast verify --config swarm/network/alice.toml --list lists/msr-sealed.txt
kill $dev && wait $dev

dev --code rs --k 3 --n 4
holdfast put --json --list lists/rs-sealed.json files/rs-sealed
await '.sure and .slots_lost == 0'

# A host dies, is replaced, and comes back. It hands its shelves over, which puts them in its trash.
holder=$(holdfast stat --json "$(grep large lists/msr-sealed.txt | cut -d' ' -f1)" | jq -r '.slots[0].host')
node=$(jq ".nodes[] | select(.id == \"$holder\")" swarm/swarm.json)
kill -9 "$(jq .pid <<<"$node")"
await 'any(.hosts[]; .standing == "gone") and .slots_lost == 0'
$(jq -r '.argv[]' <<<"$node") >>dev.log 2>&1 &
host=$!
await '.shelves_trashed > 0 and .shelves_leftover == 0 and all(.hosts[]; .standing == "good")'
sleep 40 # Idle groups are sealed, and the keepers' indexes go to disk.

# The keepers are killed just after a store, so its groups are open and their rows are in etcd.
holdfast put --list lists/rs-open.txt files/rs-open
kill -9 $(jq '.nodes[] | select(.role == "keeper") | .pid' swarm/swarm.json)
kill $host $dev
wait

# Logs and swarm.json name the folder in which this ran.
find swarm \( -name '*log' -o -name swarm.json \) -type f -delete
tar --sort=name --owner=0 --group=0 --numeric-owner -c files lists swarm | gzip -9n >network.tar.gz
