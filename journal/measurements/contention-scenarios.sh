#!/usr/bin/env bash
# Runs the contention scenarios side by side on 32 CPUs, with the build in the current directory.
set -u
script_directory=$(dirname "$(readlink -f "$0")")
output_directory=$(mktemp -d)

# Usage: run_bench NAME FIRST_CPU BENCH_OPTION...; the servers get six CPUs, and the generator two.
run_bench() {
  taskset -c $(($2 + 6))-$(($2 + 7)) bin/probekv bench --cpus "$2-$(($2 + 5))" --heap-mb 1024 --loops 2 --shards 6 \
    --base-port $((12600 + 20 * $2)) --customers 100000 --client-threads 2 "${@:3}" 2>&1 | tr -d , |
    awk -v name="$1" '
      /^  (payment|cycle_break|upgrade_storm) / { text = text " " $1 " " $2 ":" $3 "/" $4 "/" $6 }
      /^  (hot_key.handovers|upgrade_storm.failed|cycles\.)/ { text = text " " $1 " " $2 }
      / offered: / { text = text " [" $1 " " $5 " " $8 "/" $10 " f" $14 "]" }
      /^Committed/ { text = text " failed " $8 }
      /^Audit:/ { text = text " " $2 }
      END { print name text }' >"$output_directory/$1" &
}

run_bench thrash 0 --workload thrash --rate 3000 --warmup-seconds 12 --seconds 9
run_bench hot-key 8 --workload hot-key --rate 8000 --warmup-seconds 12 --seconds 9
run_bench upgrade-storm 16 --workload upgrade-storm --rate 2000 --warmup-seconds 12 --seconds 9
run_bench cycles 24 --workload cycles --rate 8000 --warmup-seconds 12 --seconds 9
wait

run_bench idle 16 --rate 1000 --warmup-seconds 14 --seconds 12
run_bench locking 24 --workload payments-locking --warmup-seconds 0 --rate 1000-10000:12,10000:3,16000:10,8000:3
cluster=(taskset -c 0-11 bin/probekv cluster)
"${cluster[@]}" start --dir "$output_directory/.data" --base-port 13400 --servers 6 --shards 12 --zone-rtt-ms 2 --heap-mb 1024 >/dev/null
addresses=$(seq -s, -f '127.0.0.1:%.0f' 13401 10 13451)
timeout 36 taskset -c 12-15 python3 "$script_directory/large-mix.py" "$addresses" 10000 26 10000 300 0.0025 >"$output_directory/mix" 2>&1
"${cluster[@]}" stop --dir "$output_directory/.data" >/dev/null
wait
cat "$output_directory"/*
rm -r "$output_directory"
