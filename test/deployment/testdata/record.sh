#!/usr/bin/env bash
# "record.sh N" records cluster.tar.gz and log.jsonl.gz in versionN beside this script, with the
# release of feature version N. Run it from the repository. It needs its history, curl and jq.
# The keys in the archive protect nothing.
set -euo pipefail
version="$1"
commits=([1]=a299222 [2]=7556186 [3]=ad2f78fe [4]=5da6c0df)
testdata="$(realpath "$(dirname "$0")")"
output="$testdata/version$version"
host="127.163.0.$version"
work="$(mktemp -d)"
trap 'jobs -p | xargs -r kill -KILL; wait; rm -rf "$work"' EXIT

mkdir "$work/source" "$work/site" "$work/logs"
git archive "${commits[version]}" | tar -x -C "$work/source"
cd "$work/source"
sed "s|internal/kv|$(find internal -type d -name kv)|" "$testdata/record.patch" | patch -p1
sed -i '/return g.stateMachine.Apply(/i defer g.recordEntry(transaction, state, command)' internal/replication/apply.go
go build -o "$work/bin/" ./cmd/...
export PATH="$work/bin:$PATH" NIMBARA_CONFIG=cluster/admin/nimbara.toml
cd "$work/site"

declare -A pids
start_node() {
  nimbara-node run --data-dir "node-$1" 2>>"../logs/node-$1" &
  pids[node-$1]=$!
}
start_service() {
  sed -i "s/':7100'/'$host:7100'/; s/'127.0.0.1:/'$host:/" "cluster/$2/nimbara.toml"
  nimbara "$1" --config "cluster/$2/nimbara.toml" >"../logs/$2.out" 2>"../logs/$2" &
  pids[$2]=$!
}
stop_process() {
  kill "${pids[$1]}"
  wait "${pids[$1]}"
}
wait_for_status() {
  for _ in $(seq 180); do
    if nimbara admin status --json | jq -e "$1" >/dev/null; then return; fi
    sleep 1
  done
  echo "the status never matched $1" >&2
  return 1
}
get_node_id() { nimbara admin nodes --json | jq -r ".[] | select(.address == \"$host:$((7200 + $1))\").node_id"; }
call_s3() {
  curl -sSf --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 --user "$(jq -r '.access_key + ":" + .secret_key' key.json)" \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X "$1" "http://$host:7180/$2" "${@:3}"
}
# The content of each object is the output of seq.
put_sequence() { seq "$2" | call_s3 PUT "$1" --data-binary @- -w '%header{etag}'; }
create_upload() { call_s3 POST "$1?uploads=" | sed -n 's/.*<UploadId>\(.*\)<\/UploadId>.*/\1/p'; }

# Version 1 asks for no confirmation, and has no flag for it.
confirmation=()
if ((version >= 2)); then confirmation=(--yes); fi

run_version2_commands() {
  nimbara admin node assign --yes "$(get_node_id 5)" --set-owner owner --set-region region-1
  nimbara admin node maintenance --yes "$(get_node_id 6)" --for 1s
  nimbara admin ledger adjust --account customer --amount 1.25 --reason correction
  nimbara admin certificate revoke --role viewer --name former
  nimbara admin order-key rotate --grace 5s
  nimbara admin key create customer --read-only --bucket kept
  nimbara admin account delete other --purge --yes
  call_s3 GET kept/multipart >/dev/null
}

run_version4_commands() {
  nimbara admin key create customer --allow all --json >manager.json
  printf 'coordinators = ["%s"]\nauthority_file = "cluster/admin/authority.pem"\n' "$host:7100" >customer.toml
  jq -r '"access_key = \(.access_key | @json)\nsecret_key = \(.secret_key | @json)"' manager.json >>customer.toml
  local -x NIMBARA_CONFIG=customer.toml
  nimbara key create --allow read,list --bucket vault --json >reader.json
  nimbara key rotate "$(nimbara key create --allow read --prefix team/ --expires 90d --json | jq -r .access_key)" --grace 1s
  nimbara key revoke "$(nimbara key create --allow manage-keys --json | jq -r .access_key)"

  nimbara mb --object-lock nimbara://vault
  for line_count in 100 200; do put_sequence vault/locked "$line_count"; done
  nimbara retention nimbara://vault/locked compliance 2100-01-01T00:00:00Z
  nimbara legal-hold nimbara://vault/locked on
  nimbara rm nimbara://vault/locked
  nimbara object-lock nimbara://vault governance 30d
  nimbara lifecycle set nimbara://vault --id old --prefix logs/ --expiration-days 90
}

# The archive ends with one more object than the full backup has.
record_continuous_backup() {
  nimbara admin backup archive --continuous 2>../logs/backup &
  pids[backup]=$!
  wait_for_status '.backup.is_continuous'
  put_sequence kept/archived 300
  sleep 10
  stop_process backup
  call_s3 DELETE kept/archived
}

nimbara cluster init --dir cluster --shards 2 --coordinator "a=$host:7100"
start_service coordinator a
for role in worker gateway; do
  nimbara cluster join --dir cluster --role "$role" --name "$role"
  start_service "$role" "$role"
done
nimbara admin set "${confirmation[@]}" \
  node.allow_private_addresses=true placement.distinct_subnets=false node.offline_timeout=5s \
  repair.offline_grace=0s repair.threshold=41 repair.urgent_threshold=36 audit.challenges_per_day=50000 audit.timeout=2s \
  containment.retry_interval=1s reputation.disqualify_delay=5s reputation.vetting_passes=3 reputation.vetting_period=0s \
  gc.interval=5s upload.commit_timeout=15s accounting.interval=5s
nimbara admin set no.such_setting=1 || true
nimbara admin region set 192.0.2.0/24 unused
for index in $(seq 0 43); do
  token="$(nimbara admin token create --json --region "region-$((index % 7))" | jq -r .token)"
  address="$host:$((7200 + index))"
  nimbara-node init --data-dir "node-$index" --token "$token" --address "$address" --listen-address "$address" --allocation 1GB
done
for index in $(seq 0 40); do start_node "$index"; done
wait_for_status '.nodes.online == 41'

nimbara admin account create customer
nimbara admin key create customer --json >key.json
nimbara admin account create other
nimbara admin key rotate "$(nimbara admin key create other --json | jq -r .access_key)"
nimbara admin key revoke "$(nimbara admin key create other --json | jq -r .access_key)"
nimbara admin account suspend other

for bucket in kept deleted; do call_s3 PUT "$bucket"; done
for index in $(seq 0 19); do put_sequence "kept/object-$index" 7; done
for index in $(seq 0 14); do put_sequence "kept/object-$index" $((index * 100)); done
for index in $(seq 15 19); do call_s3 DELETE "kept/object-$index"; done
call_s3 PUT kept/object-1 -H 'x-amz-copy-source: kept/object-1' -H 'x-amz-metadata-directive: REPLACE' -H 'x-amz-meta-a: b'
upload="$(create_upload kept/multipart)"
etag="$(put_sequence "kept/multipart?partNumber=1&uploadId=$upload" 2000)"
call_s3 POST "kept/multipart?uploadId=$upload" \
  --data "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>$etag</ETag></Part></CompleteMultipartUpload>"
for path in kept/unfinished deleted/unfinished; do put_sequence "$path?partNumber=1&uploadId=$(create_upload $path)" 10; done
call_s3 DELETE "kept/aborted?uploadId=$(create_upload kept/aborted)"
call_s3 DELETE kept || true
call_s3 DELETE deleted

if ((version >= 2)); then run_version2_commands; fi
if ((version >= 4)); then run_version4_commands; fi
nimbara admin node rotate-key "$(get_node_id 4)"
nimbara admin node suspend "${confirmation[@]}" "$(get_node_id 3)"
nimbara admin node reinstate "$(get_node_id 3)"
kill -STOP "${pids[node-2]}"
wait_for_status '.nodes.offline == 1'
kill -CONT "${pids[node-2]}"
wait_for_status '.nodes.online == 41'
for index in 41 42; do start_node "$index"; done
stop_process node-0
nimbara-lab damage --data-dir node-0 --drop 1
start_node 0
wait_for_status '.nodes.disqualified == 1'
wait_for_status ".segments.min_health == 42"
start_node 43
nimbara-node exit --data-dir node-1
wait_for_status '.nodes.exited == 1 and .nodes.online == 42 and .segments.below_threshold == 0'
nimbara admin ledger close
nimbara admin gc run
nimbara admin backup backup
if ((version >= 4)); then record_continuous_backup; fi

for name in worker gateway a $(seq -f 'node-%g' 0 43); do stop_process "$name"; done
tar --sparse --owner=0 --group=0 --numeric-owner -czf "$output/cluster.tar.gz" .
gzip -9n <../logs/a.out >"$output/log.jsonl.gz"
