#!/usr/bin/env bash
# Runs one cluster of three servers for each launcher and rate, all at once, and prints their elections and suspicions.
# Usage: taskset -c CPUS count-elections.sh SECONDS BASE_PORT RATE[,RATE...] LAUNCHER...   (rate 0 is idle)
set -uo pipefail
seconds=$1 port=$2 rates=$3
shift 3
root_directory=$(mktemp -d)
export JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1

# Prints the sum of the metric probekv_$2 over the servers of the cluster in directory $1.
sum_metric() {
  for address in $(python3 -c 'import json, sys; print(*(s["http_address"] for s in json.load(sys.stdin)["servers"]))' <"$1/cluster.json"); do
    curl -s "http://$address/metrics"
  done | awk -v name="^probekv_$2" '$1 ~ name { sum += $NF } END { print sum + 0 }'
}

run_cluster() {
  local launcher=$1 rate=$2 base_port=$3 directory=$root_directory/$3 election_count address
  "$launcher" cluster start --dir "$directory" --base-port "$base_port" --loops 1 --heap-mb 256 \
    --server-option no-balancing=true >"$directory.log" 2>&1
  address=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["servers"][0]["address"])' <"$directory/cluster.json")
  election_count=$(sum_metric "$directory" replication_elections_total)
  if ((rate)); then
    PROBEKV_JAVA_OPTS="-Xms256m -Xmx256m" "$launcher" bench --connect "$address" --customers 2000 --merchants 100 --client-threads 1 \
      --warmup-seconds 0 --rate "$rate:$seconds" >>"$directory.log" 2>&1
  else
    sleep "$seconds"
  fi
  echo "$launcher at $rate/s: $(($(sum_metric "$directory" replication_elections_total) - election_count)) elections," \
    "$(sum_metric "$directory" peer_suspicions_total) suspicions; $(grep -E ' offered: |^Audit' "$directory.log" | paste -sd ' ')"
  "$launcher" cluster stop --dir "$directory" >/dev/null 2>&1
}

for launcher in "$@"; do
  for rate in ${rates//,/ }; do
    run_cluster "$launcher" "$rate" "$port" &
    port=$((port + 50))
  done
done
wait
rm -rf "$root_directory"
