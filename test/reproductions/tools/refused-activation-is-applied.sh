#!/usr/bin/env bash
# Sends `admin activate-rules 3` to a node that has just lost its peers for 3 s, so that the command fails over.
# Exit code 3 must mean that nothing changed. CONTROL=1 leaves out the partition.
source test/reproductions/tools/lib.sh
if [ -z "${SECOND_RELEASE:-}" ]; then
  mkdir second-release
  git -C "$CHECKOUT_DIRECTORY" archive a889453 | tar -x -C second-release &&
    (cd second-release && go build -o streamjury ./cmd/streamjury) || fail_setup "build a889453"
fi
BINARY=${SECOND_RELEASE:-$PWD/second-release/streamjury}
create_network 3
BINARY=$STREAMJURY
for id in 1 2 3; do stop_node "$id"; start_node "$id"; wait_for_nodes 1 2 3 || fail_setup "upgrade node $id"; done
sleep 3

# add_filter TABLE RULES
add_filter() { nft "table inet $1 { chain input { type filter hook input priority 0; $2; }; }" || fail_setup "nft table $1"; }
# Node 1 discards the transaction if it needs over 5 s to reach its peers again.
for _ in 1 2 3 4 5; do
  peer_ports=$(ss -Htnp | awk -v owner="pid=${PROCESS_IDS[node1]}," 'index($0, owner) { sub(/.*:/, "", $4); if ($4 != 7010) print $4 }' | sort -u | paste -sd,)
  # The command selects its first node at random. This filter makes it node 1.
  add_filter api "tcp dport { 7020, 7030 } reject with tcp reset"
  is_control || add_filter peers "tcp dport { $peer_ports } drop; tcp sport { $peer_ports } drop; tcp dport { 7011, 7021, 7031 } tcp flags syn drop"
  start_process activation admin activate-rules 3
  sleep 0.5
  nft delete table inet api
  wait "${PROCESS_IDS[activation]}"
  exit_code=$?
  unset "PROCESS_IDS[activation]"
  is_control || nft delete table inet peers
  cat activation.log
  wait_until 8 is_status_at_least rules_version 3
  rules_version=$(get_status_field rules_version)
  [ "$rules_version" = 2 ] || break
done
[ "$exit_code" = 3 ] && [ "$rules_version" = 3 ] && report_broken "the command exited with 3, and rules 3 are in force"
report_held "the command exited with $exit_code, and rules $rules_version are in force"
