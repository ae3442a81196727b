#!/usr/bin/env bash
# Prints the CPU use of the servers' and the generator's threads over $2 seconds, after $1 seconds, in percent of a core.
sleep "$1"
for process_id in $(pgrep -f ServerMain | head -2) $(pgrep -f 'java.* bench ' | head -1); do
  top -H -b -n 2 -d "$2" -w 200 -p "$process_id" |
    awk '/^top/ { n++ } n == 2 && $1 ~ /^[0-9]+$/ && $9 >= 2 {
      name = $12 $13; sub(/^probekv-/, "", name); sub(/#.*/, "", name)
      shares[name] += $9
    } END { for (name in shares) printf "%s=%d ", name, shares[name]; print "" }' &
done
wait
