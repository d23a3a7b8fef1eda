#!/usr/bin/env bash
# Founder 3 crashes, and its replacement, member 4, never starts. The ledger grows to 5 members. Then founder 1 crashes,
# so 3 of 5 members run. Expects that this majority reveals rounds (docs/ledger-administrator.md).
# CONTROL=1 restarts founder 2 before the last crash, which discards its report of founder 3.
source "$(dirname "$0")/lib.sh"
EPOCH_SECONDS=5 create_network 3
launch_network
has_voter() { run_cli ledger status --json | jq -e "any(.id == $1 and .voter)"; }
stop_node 3 KILL
create_host 4
run_cli admin add-member host4/member.json --replace 3 --approvals "$(collect_approvals "1 2" --add host4/member.json --remove 3)" >/dev/null ||
  fail_setup "replace member 3"
approver_ids="1 2"
for id in 5 6; do
  create_host "$id"
  set_members "$id" 1 2 $(seq 4 "$id")
  start_node "$id"
  run_cli admin add-member "host$id/member.json" --approvals "$(collect_approvals "$approver_ids" --add "host$id/member.json")" >/dev/null ||
    fail_setup "add member $id"
  wait_until 40 has_voter "$id" || fail_setup "member $id did not become a voter"
  approver_ids+=" $id"
done
export STREAMJURY_MEMBERS=$(ls "$PWD"/host[12456]/member.json | paste -sd,)
if is_control; then
  stop_node 2
  start_node 2
  wait_for_nodes 2 || fail_setup "member 2 did not become ready"
fi
sleep 15
run_cli ledger status
stop_node 1 KILL
send_transfers 1 || fail_setup "the majority acknowledged no transfer"
revealed_round=$(get_status_field revealed_round)
[ -n "$revealed_round" ] || fail_setup "status"
wait_until 20 is_status_at_least revealed_round $((revealed_round + 10)) && report_held "the majority reveals rounds"
run_cli status
report_broken "3 of 5 members run, and revealed_round went from $revealed_round to $(get_status_field revealed_round) in 4 epochs"
