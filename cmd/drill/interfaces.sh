#!/bin/bash
# Times whole commands against `holdfast dev`: put and get, with pipes, lists, names, terms and mirrors, and S3 by
# rclone and aws-cli. Every input is fresh, and is fetched back and compared. BIN has holdfast and holdfast-s3, of any release.
# Everything lies in TMPDIR, which needs 45 GB at the default sizes.
#
#	TMPDIR=/dev/shm taskset -c 0-7 cmd/drill/interfaces.sh bin
set -euo pipefail
PATH=$(realpath "${1:?name the folder of the programs}"):$PATH
mib=${LARGE_MIB:-1024} count=${SMALL_FILES:-1000} lone=${LONE_FILES:-30} front=127.0.0.1:${S3_PORT:-19100}
dir=$(mktemp -d) pids=()
trap 'kill "${pids[@]}"; wait; rm -rf "$dir"' EXIT
cd "$dir"

holdfast dev --dir swarm --hosts 40 --keepers 3 >dev.log 2>&1 &
pids+=($!)
until [ -e swarm/swarm.json ]; do
	kill -0 "${pids[0]}" || { cat dev.log >&2 && exit 1; }
	sleep 0.2
done
export HOLDFAST_CONFIG=$dir/swarm/network/operator.toml
holdfast-s3 --listen "$front" >s3.log 2>&1 &
pids+=($!)
# shellcheck disable=SC2046 # one argument for each variable
export $(holdfast-s3 credentials) AWS_DEFAULT_REGION=us-east-1 AWS_EC2_METADATA_DISABLED=true
unset AWS_CA_BUNDLE
export RCLONE_CONFIG=/dev/null RCLONE_S3_PROVIDER=Other RCLONE_S3_ENDPOINT=http://$front RCLONE_S3_ACL=public-read
export RCLONE_S3_ACCESS_KEY_ID=$AWS_ACCESS_KEY_ID RCLONE_S3_SECRET_ACCESS_KEY=$AWS_SECRET_ACCESS_KEY
s3() { aws --endpoint-url "http://$front" s3 "$@" --only-show-errors; }
sleep 3
rclone -q mkdir :s3:bucket

# fresh FILES BYTES fills the folder "in". A single file is in/aaaa.
fresh() {
	rm -rf in out && mkdir in out
	head -c $(($1 * $2)) < <(openssl enc -aes-128-ctr -K "$(openssl rand -hex 16)" -iv "$(openssl rand -hex 16)" </dev/zero 2>/dev/null) |
		split -a 4 -b "$2" - in/
}

# rate COMMAND sets "rate" to the $amount that it moves each second.
rate() {
	local began=${EPOCHREALTIME/./}
	eval "$1"
	rate=$((amount * 1000000 / (${EPOCHREALTIME/./} - began)))
}

# both NAME STORE FETCH prints both rates, for new files of the present shape.
both() {
	fresh "$files" "$bytes"
	rate "$2"
	local stored=$rate
	rate "$3"
	diff -rq in out >&2
	echo "$1 $stored $rate"
}

cid() { cut -d' ' -f1 "$1" | cut -f1; }

# by_name NAME LABEL FLAGS... stores the folder under a name, and restores it.
by_name() {
	both "$1" "holdfast put -q --name $2 ${*:3} in >list" "holdfast get -q --name $2 --into out >/dev/null"
}

newer=false
[[ $(holdfast put --help) != *--mirror* ]] || newer=true

echo "$mib MiB, MB/s: store, fetch"
files=1 bytes=$((mib << 20)) amount=$(((mib << 20) / 1000000))
both file 'holdfast put -q in/aaaa >list' 'holdfast get -q "$(cid list)" -o out/aaaa >/dev/null'
both pipe 'cat in/aaaa | holdfast put -q - >list' 'holdfast get -q "$(cid list)" | cat >out/aaaa'
by_name name large
both rclone 'rclone -q copyto in/aaaa :s3:bucket/rclone' 'rclone -q copyto :s3:bucket/rclone out/aaaa'
both aws-cli 's3 cp in/aaaa s3://bucket/aws' 's3 cp s3://bucket/aws out/aaaa'
if $newer; then
	by_name term large-term --keep 7d
	by_name mirror large-mirror --mirror
fi

echo "$count files of 256 KiB, each second"
files=$count bytes=$((256 << 10)) amount=$count
both list 'holdfast put -q in >list' 'holdfast get -q --list list --into out >/dev/null'
by_name name small
both rclone 'rclone -q copy --transfers 32 in :s3:bucket/rclones' 'rclone -q copy --transfers 32 :s3:bucket/rclones out'
both aws-cli 's3 sync in s3://bucket/awses' 's3 sync s3://bucket/awses out'
if $newer; then
	by_name term small-term --keep 7d
	by_name mirror small-mirror --mirror
	rate 'holdfast put -q --name small-mirror --mirror in >list'
	echo "mirror-unchanged $rate"
fi

echo "a command for each such file, each minute"
files=$lone amount=$((lone * 60))
both lone 'for f in in/*; do holdfast put -q "$f"; done >list' \
	'while read -r id path; do holdfast get -q "$id" -o "out/${path##*/}" >/dev/null; done <list'
