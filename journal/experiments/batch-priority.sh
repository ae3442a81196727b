#!/usr/bin/env bash
# Payments over TLS at a fixed rate, beside BatchLoad.java. Usage, in a checkout: batch-priority.sh normal|batch RATE
set -eu
root=$(mktemp -d)
trap 'bin/probekv cluster stop --dir "$root/cluster" >/dev/null; rm -rf "$root"' EXIT
bin/probekv certs create --dir "$root/certs" --hosts 127.0.0.1 >/dev/null
bin/probekv certs add-user --dir "$root/certs" --name analytics --role read-write --priority "$1" >/dev/null
bin/probekv cluster start --dir "$root/cluster" --cpus 0-11 --heap-mb 2048 --base-port 17400 \
  --server-option tls-dir="$root/certs/server" >/dev/null
addresses=127.0.0.1:17400,127.0.0.1:17410,127.0.0.1:17420
(sleep 16; taskset -c 12-19 java -cp 'probekv-cli/target/lib/*' journal/experiments/BatchLoad.java \
  "$addresses" "$root/certs/users/analytics" 25 >"$root/load" 2>&1) &
taskset -c 20-31 bin/probekv bench --connect "$addresses" --tls-dir "$root/certs/users/admin" \
  --rate "$2" --warmup-seconds 17 --seconds 18 --json >"$root/report" 2>"$root/errors" || tail -5 "$root/errors"
wait
tail -3 "$root/load"
tail -1 "$root/report" | python3 -c 'import json, sys; report = json.load(sys.stdin)
print({name: value for name, value in report.items() if name.startswith(("p5", "p9", "slo", "committed", "fail"))}, str(report["audit"])[:120])
print([second.get("p99_ms") for second in report["timeline"]])'
