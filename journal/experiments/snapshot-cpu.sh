#!/usr/bin/env bash
# Prints the servers' CPU time by thread during 12 s of payments, beside 16 open scans or after a named snapshot.
# Usage: snapshot-cpu.sh CHECKOUT off|scans|snapshot CPUS BASE_PORT RATE
checkout=$1 scenario=$2 cpus=$3 port=$4 rate=$5
directory=$(mktemp -d)
probekv=(taskset -c "$cpus" "$checkout/bin/probekv")
"${probekv[@]}" cluster start --dir "$directory" --base-port "$port" --cpus "$cpus" --heap-mb 1536 >/dev/null
read_servers() { node -p "require('$directory/cluster.json').servers.map(s => s.$1).join('$2')"; }
addresses=$(read_servers address ,) pids=$(read_servers pid ' ')
read_threads() { for pid in $pids; do cat /proc/"$pid"/task/*/stat; done | sed -E 's/.*\((.*)\) /\1\t/' | awk -F'\t' -v sign="$1" \
  '{ split($2, field, " "); gsub(/[0-9#]/, "", $1); print $1 "\t" sign * (field[12] + field[13]) }'; }
"${probekv[@]}" bench --connect "$addresses" --rate 3000 --warmup-seconds 0 --seconds 1 &>/dev/null
if [[ $scenario == snapshot ]]; then
  "${probekv[@]}" snapshot create --connect "$addresses" --name first >/dev/null
fi
"${probekv[@]}" bench --connect "$addresses" --skip-load --rate "$rate" --warmup-seconds 16 --seconds 20 >"$directory/report" 2>&1 &
sleep 20
case $scenario in
  scans) taskset -c "$cpus" java -cp "$checkout/probekv-cli/target/lib/*" "$(dirname "$0")/OpenScans.java" "$addresses" 16 16 2>&1 | head -3 & ;;
  snapshot) "${probekv[@]}" snapshot create --connect "$addresses" --name second >/dev/null & ;;
esac
sleep 4
{ read_threads -1; sleep 12; read_threads 1; } |
  awk -F'\t' -v count=$((12 * rate)) '{ ticks[$1] += $2 } END { for (name in ticks) if (ticks[name] > 5) printf "%s %.1f; ", name, ticks[name] * 10000 / count; print "µs per payment" }'
wait
grep -E '^ +payment | offered: |^Audit: |^probekv' "$directory/report"
"${probekv[@]}" cluster stop --dir "$directory" >/dev/null
rm -rf "$directory" /dev/shm/probekv-"$(sed -n 's/^cluster_id=//p' "$directory/server-1/identity.properties")"-*
