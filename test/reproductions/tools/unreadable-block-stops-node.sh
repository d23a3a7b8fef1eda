#!/usr/bin/env bash
# One stored byte of a follower's log changes on Btrfs. CONTROL=1 changes it on ext4. Needs the package btrfs-progs.
source "$(dirname "$0")/lib.sh"
if is_control; then create_volume ext4; else create_volume btrfs; fi
create_network 3
send_transfers 60 || fail_setup "transfer"
stop_node 3
flip_stored_byte volume/data/replica/log

for _ in 1 2 3; do
  start_node 3
  wait_until 5 is_node_ready 3 && report_held "node 3 recovered from its peers"
  stop_node 3
done
report_broken "node 3 failed three starts: $(tail -n 1 node3.log)"
