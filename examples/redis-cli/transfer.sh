#!/usr/bin/env bash
# Transfers and a deadlock. The argument is a RESP port's HOST:PORT.
set -euo pipefail
address=${1:?usage: transfer.sh HOST:PORT}
source_key=example:cli:source
target_key=example:cli:target
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

run_cli() {
  redis-cli -u "redis://$address" "$@"
}

print_balances() {
  echo "$1: $(run_cli MGET $source_key $target_key | paste -sd ' ' -)"
}

# Runs the function $1 with its output connected to one redis-cli, whose replies are its input.
# Closing a connection rolls back the transaction whose latest command it carried.
run_session() {
  local replies
  replies=$(mktemp -u -p "$directory")
  mkfifo "$replies"
  "$@" <"$replies" | run_cli >"$replies"
}

# Moves $1 if the source has it, and prints the outcome to descriptor 3.
transfer_after_reading() {
  local token source target outcome
  echo "TXN.BEGIN GETFORUPDATE $source_key $target_key"
  read -r token && read -r source && read -r target
  if ((source < $1)); then
    # Unlike TXN.ROLLBACK, this fails unless the reads were valid.
    echo "TXN.DECLINE $token"
    read -r outcome
    [[ $outcome != OK ]] || outcome=DECLINED
  else
    echo "TXN.COMMIT $token SET $source_key $((source - $1)) SET $target_key $((target + $1))"
    read -r outcome
  fi
  echo "transfer of $1: $outcome" >&3
}

# Locks key $1, waits until the other transaction has locked key $2, and then requests that too.
lock_keys() {
  local token reply
  echo "TXN.BEGIN GETFORUPDATE $1"
  read -r token && read -r reply
  touch "$directory/$1"
  for _ in {1..100}; do
    [[ -f $directory/$2 ]] && break
    sleep 0.1
  done
  echo "TXN.GETFORUPDATE $token $2"
  read -r reply
  echo "$reply" >>"$directory/outcomes"
}

run_cli MSET $source_key 100 $target_key 0 >/dev/null
payment_key=example:cli:payment:$(date +%s)-$$
for _ in 1 2; do
  # This applies once per payment key, however often it is sent.
  run_cli TXN.EXEC "$payment_key" EX 86400 ADDMIN $source_key -30 0 ADD $target_key 30 >/dev/null
done
print_balances "after a transfer and its resend"

run_session transfer_after_reading 50 3>&1
run_session transfer_after_reading 50 3>&1
print_balances "after both"

run_session lock_keys $source_key $target_key &
run_session lock_keys $target_key $source_key &
wait
echo "deadlock victims: $(grep -c '^DEADLOCK' "$directory/outcomes")"
