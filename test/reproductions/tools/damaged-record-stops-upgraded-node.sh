#!/usr/bin/env bash
# Expects: after damage to the history on one node of three, starting the node is enough.
# Trigger: one altered byte in the last record that a snapshot of the second release covers, on an upgraded node.
# Control: the node stays on the second release, with the same damage.
. "$(dirname "$0")/lib.sh"
if [ -z "${SECOND_RELEASE:-}" ]; then
  mkdir second-release
  git -C "$CHECKOUT_DIRECTORY" archive a889453 | tar -x -C second-release &&
    (cd second-release && go build -o streamjury ./cmd/streamjury) || fail_setup "build a889453"
  SECOND_RELEASE=$PWD/second-release/streamjury
fi
BINARY=$SECOND_RELEASE
create_network 3
send_transfers 3 || fail_setup transfers
is_control || BINARY=$STREAMJURY
for id in 1 2 3; do
  stop_node $id
  start_node $id
  wait_for_nodes $id || fail_setup "node $id did not restart"
done
stop_node 1
# The snapshot of `ledger init` covers only record 0.
invert_byte host1/data/history/records 20
for _ in 1 2; do
  start_node 1
  wait_until 25 is_node_ready 1 && report_held "node 1 serves"
  stop_node 1
done
report_broken "node 1 exits at each start: $(tail -n 1 node1.log)"
