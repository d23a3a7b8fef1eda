#!/bin/bash
# While a sentinel cannot save, `sponsor sla` forgets the samples that it has already shown.
source "$(dirname "$0")/lib.sh"
"$STREAMJURY" devnet --devnet-epoch 10s > devnet.out 2>&1 &
NODE_PIDS[devnet]=$!
wait_until 90 grep -q 'devnet is ready' devnet.out || fail_setup "devnet"
export STREAMJURY_CONFIG=$PWD/devnet/streamjury.toml
level_directory=$PWD/devnet/sponsor/service-levels
mkdir -p "$level_directory" && mount -t tmpfs -o size=64k tmpfs "$level_directory" || fail_setup "mount"
trap 'umount -l "$level_directory"; clean_up' EXIT
is_control || cat /dev/zero > "$level_directory/filler" 2>/dev/null
run_cli stream create prices --pay-per-epoch 500 --funding 100000 >/dev/null || fail_setup "stream create"
"$STREAMJURY" publish prices < <(while printf 'x\nx\nx\nx\nx\n'; do sleep 0.02; done) 2>/dev/null &
NODE_PIDS[publisher]=$!
for index in $(seq 16); do "$STREAMJURY" subscribe prices >/dev/null 2>&1 & NODE_PIDS[subscriber$index]=$!; done
previous_count=0
while [ $SECONDS -lt 140 ]; do
  sample_count=$(run_cli sponsor sla --json | jq -e '.[0].sample_count') || fail_setup "sponsor sla"
  [ "$sample_count" -ge "$previous_count" ] || report_fault "sample_count fell from $previous_count to $sample_count"
  previous_count=$sample_count
  sleep 2
done
[ "$previous_count" -gt 0 ] || fail_setup "no sample"
echo "sample_count rose to $previous_count"
