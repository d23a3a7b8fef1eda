#!/usr/bin/env bash
# Expects: no acknowledged transfer is lost when three data directories of seven are rolled back, and nothing else is.
# Trigger: only the data directory is writable, as under the systemd unit with a ledger.toml of the second release.
# Control: its parent directory is writable too.
. "$(dirname "$0")/lib.sh"
# start_node mounts the host's directory read-only, in a mount namespace of that node, as ProtectSystem=strict does.
is_control || start_node() {
  mkdir -p "host$1/data"
  unshare --mount bash -c 'mount --bind "$0/data" "$0/data" && mount --rbind "$0" "$0" && mount -o remount,bind,ro "$0" && exec "$@"' \
    "host$1" "$BINARY" ledger run -c "host$1/ledger.toml" >> "node$1.log" 2>&1 &
  PROCESS_IDS[node$1]=$!
}
create_network 3
send_transfers 1 || fail_setup transfer
for id in 1 2 3; do stop_node $id; done
for id in 1 2 3; do cp -a host$id/data image$id; start_node $id; done
wait_for_nodes 1 2 3 || fail_setup "the founders did not restart"
for added_id in 4 5 6 7; do
  create_host $added_id
  set_members $added_id $(seq $added_id)
  start_node $added_id
  run_cli admin add-member host$added_id/member.json \
    --approvals "$(collect_approvals "$(seq $((added_id - 1)))" --add host$added_id/member.json)" >/dev/null || fail_setup add-member
  wait_for_nodes $added_id || fail_setup "node $added_id did not become ready"
  sleep 2
done
send_transfers 10 || fail_setup transfers
expected_balance=$(get_balance)
for id in 1 2 3 4 5 6 7; do stop_node $id KILL; done
for id in 1 2 3; do rm -r host$id/data; mv image$id host$id/data; start_node $id; done
send_transfers 1 --timeout 20s || report_held "the founders acknowledge nothing"
report_broken "the founders acknowledged a transfer; their balance is $(get_balance), and the ledger had acknowledged $expected_balance before it"
