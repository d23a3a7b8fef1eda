#!/usr/bin/env bash
# A ledger grows from 3 members to 7, and member 4 never starts. Then two founders crash, so 4 of 7 members run.
# Promises (docs/ledger-administrator.md): a ledger works while a majority runs, and an added member that never starts
# costs no fault tolerance. CONTROL=1 starts member 4, and crashes it with the founders.
source "$(dirname "$0")/lib.sh"
EPOCH_SECONDS=5 create_network 3
launch_network
has_voter() { run_cli ledger status --json | jq -e "any(.id == $1 and .voter)"; }
approver_ids="1 2 3"
for id in 4 5 6 7; do
  create_host "$id"
  set_members "$id" $(seq "$id")
  run_cli admin add-member "host$id/member.json" --approvals "$(collect_approvals "$approver_ids" --add "host$id/member.json")" >/dev/null 2> add.log
  case $?:$id in
    0:*) ;;
    3:5) report_held "$(cat add.log)" ;;
    *) fail_setup "$(cat add.log)" ;;
  esac
  if [ "$id" != 4 ] || is_control; then
    start_node "$id"
    wait_until 30 has_voter "$id" || fail_setup "member $id did not become a voter"
    approver_ids+=" $id"
    sleep 3
  fi
done
stop_node 1 KILL
stop_node 2 KILL
if is_control; then stop_node 4 KILL; fi
send_transfers 1 || fail_setup "the majority acknowledged no transfer"
revealed_round=$(get_status_field revealed_round)
[ -n "$revealed_round" ] || fail_setup "status"
wait_until 20 is_status_at_least revealed_round $((revealed_round + 10)) && report_held "the majority reveals rounds"
run_cli ledger status
run_cli admin remove-member 4 --approvals "$(collect_approvals "3 5 6 7" --remove 4)"
report_broken "4 of 7 members run, and revealed_round went from $revealed_round to $(get_status_field revealed_round) in 4 epochs"
