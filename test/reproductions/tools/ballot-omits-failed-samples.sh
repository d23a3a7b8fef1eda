#!/usr/bin/env bash
# The steps of docs/watch-a-case.md, on up to 4 devnets. Expects that each ballot that reports first-hand loss lists a sample with a miss.
# CONTROL=1 runs once with a long epoch, so that the samples end within T/120 of the juror's query of its target.
source "$(dirname "$0")/lib.sh"
epoch_length=8s attempt_count=4
if is_control; then epoch_length=240s attempt_count=1; fi
for _ in $(seq "$attempt_count"); do
  rm -rf devnet devnet.log
  start_process devnet devnet --devnet-epoch "$epoch_length"
  wait_until 40 grep -q 'The devnet is ready' devnet.log || fail_setup "the devnet did not start"
  timeout 200 "$CHECKOUT_DIRECTORY/bin/streamjury-sim" drop 3 --percent 30 > drop.log 2>&1
  case_id=$(run_cli -c devnet/streamjury.toml case list --relay 3 --verdict ejected --json | jq -er '.[0].id') || fail_setup "no ejection: $(tail -n 1 drop.log)"
  run_cli -c devnet/streamjury.toml case explain "$case_id" --json > case.json || fail_setup "case explain"
  stop_process devnet
  observed_count=$(jq '[.seats[] | select(.observed_loss)] | length' case.json)
  contradictory_count=$(jq '[.seats[] | select(.observed_loss and .miss_count == 0)] | length' case.json)
  summary="$observed_count seats observed loss, and $contradictory_count of them list no miss; $(jq -c '{verdict, juror_sample_count, juror_samples_with_misses}' case.json)"
  [ "$contradictory_count" = 0 ] || report_broken "$summary"
done
report_held "$summary"
