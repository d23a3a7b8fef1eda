#!/bin/bash
# A node with a retention runs under the mounts that deploy/systemd/streamjury-ledger.service asks for. No systemd runs: the script
# makes the cold directory read-only unless the unit, or a drop-in that the manual describes, exempts it. CONTROL=1 leaves it writable.
source "$(dirname "$0")/lib.sh"
unit_path=$CHECKOUT_DIRECTORY/deploy/systemd/streamjury-ledger.service
EPOCH=10s create_genesis 3
set_retention 1 10s
if ! is_control && grep -q '^ProtectSystem=strict' "$unit_path" && ! grep -rq ReadWritePaths "$CHECKOUT_DIRECTORY"/{deploy,docs}; then
  mount --bind -o ro cold cold || fail_setup "mount"
  trap 'umount -l "$WORK_DIRECTORY/cold"; clean_up' EXIT
fi
run_cli ledger init -c host1/ledger.toml >/dev/null || fail_setup "ledger init"
for id in 1 2 3; do start_node $id; done
wait_for_nodes 1 2 3 || fail_setup "the nodes did not become ready"
fill_history -mib 70
wait_until 60 has_cold_segment 1 && { echo "the node has moved a segment"; exit 0; }
grep -m 1 'cannot compact' host1/log || fail_setup "the node tried no move"
report_fault "under the shipped unit no segment can move to the cold directory"
