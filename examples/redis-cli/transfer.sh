#!/usr/bin/env bash
# A transfer, a deadlock and a dropped connection. The argument is a RESP port's HOST:PORT.
set -euo pipefail
address=${1:?usage: transfer.sh HOST:PORT}
source_key=example:cli:source
target_key=example:cli:target
replies=$(mktemp)
trap 'rm -f "$replies"' EXIT

# Runs the commands on standard input over one connection.
run_commands() {
  redis-cli -u "redis://$address"
}

print_balances() {
  echo "$1: $(run_commands <<<"MGET $source_key $target_key" | paste -sd ' ' -)"
}

# Locks key $1, waits until both transactions have read a balance, then locks key $2.
lock_keys() {
  {
    printf '%s\n' TXN.BEGIN "TXN.GETFORUPDATE $1"
    for _ in {1..100}; do
      (($(grep -c '^[0-9]' "$replies") >= 2)) && break
      sleep 0.1
    done
    printf '%s\n' "TXN.GETFORUPDATE $2" TXN.ROLLBACK
  } | run_commands >>"$replies"
}

run_commands >/dev/null <<END
MSET $source_key 100 $target_key 0
TXN.BEGIN
TXN.ADD $source_key -30 MIN 0
TXN.ADD $target_key 30
TXN.COMMIT
END
print_balances "after transfer"

lock_keys $source_key $target_key &
lock_keys $target_key $source_key
wait
echo "deadlock victims: $(grep -c '^DEADLOCK' "$replies")"

printf '%s\n' TXN.BEGIN "TXN.SET $source_key 0" | run_commands >/dev/null
# This is a new connection. The second half of the transfer is refused.
printf '%s\n' "TXN.SET $target_key 100" TXN.COMMIT | run_commands >"$replies"
echo "commit after reconnect: $(awk 'NF { code = $1 } END { print code }' "$replies")"
print_balances "after dropped connection"
