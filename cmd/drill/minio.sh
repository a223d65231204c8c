#!/bin/sh
# Runs `drill files`, with the flags that are given, against MinIO: 16 servers on this machine, at 8+8, with TLS.
# It needs Linux, and minio, openssl, curl and drill on the PATH.
set -eu
# The servers get a network namespace of their own, since in a container they do not take loopback addresses.
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare --map-root-user --net "$0" "$@"
ip link set lo up
for i in $(seq 16); do ip address add "10.77.0.$i" dev lo; done
dir=$(mktemp -d) pids=
trap 'kill -KILL $pids; wait; rm -rf "$dir"' EXIT
port=19000
mkdir -p "$dir/certs/CAs"
openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=minio -days 1 \
	-addext "subjectAltName=$(seq -s, -f IP:10.77.0.%g 16)" \
	-keyout "$dir/certs/private.key" -out "$dir/certs/public.crt" 2>/dev/null
cp "$dir/certs/public.crt" "$dir/certs/CAs"

export MINIO_ROOT_USER=drill MINIO_ROOT_PASSWORD=drill-secret MINIO_STORAGE_CLASS_STANDARD=EC:8
export MINIO_CI_CD=on MINIO_BROWSER=off MINIO_UPDATE=off SSL_CERT_FILE="$dir/certs/public.crt"
drives=$(for i in $(seq 16); do echo "https://10.77.0.$i:$((port + i))$dir/$i"; done)
for i in $(seq 16); do
	# shellcheck disable=SC2086 # one argument for each drive
	minio server --quiet --certs-dir "$dir/certs" --address "10.77.0.$i:$((port + i))" $drives >"$dir/$i.log" 2>&1 &
	pids="$pids $!"
done

bucket=https://10.77.0.1:$((port + 1))/files
put() {
	curl -fsS --cacert "$SSL_CERT_FILE" --retry 180 --retry-delay 1 --retry-all-errors -X PUT \
		--aws-sigv4 aws:amz:us-east-1:s3 -u "$MINIO_ROOT_USER:$MINIO_ROOT_PASSWORD" \
		-H "x-amz-content-sha256: UNSIGNED-PAYLOAD" "$@" 2>"$dir/curl.log" || { tail -n 3 "$dir/curl.log" "$dir/1.log" >&2 && exit 1; }
}
put "$bucket"
put "$bucket?policy=" -d '{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*",
	"Action":["s3:GetObject","s3:PutObject"],"Resource":"arn:aws:s3:::files/*"}]}'
sleep 5 # for the servers to find all their drives
drill files --via "$bucket" "$@"
