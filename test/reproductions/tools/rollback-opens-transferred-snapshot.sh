#!/usr/bin/env bash
# Under rules 2, a wiped node of this release loads a peer's snapshot while a payment is repeated. It then returns to the
# second release. Promise: a node can return until the activation of rules 3. CONTROL=1 repeats no payment.
# SECOND_RELEASE may name the binary of commit a889453.
source "$(dirname "$0")/lib.sh"
if [ -z "${SECOND_RELEASE:-}" ]; then
  mkdir second-release
  git -C "$CHECKOUT_DIRECTORY" archive a889453 | tar -x -C second-release &&
    (cd second-release && go build -o streamjury ./cmd/streamjury) || fail_setup "build a889453"
  SECOND_RELEASE=$PWD/second-release/streamjury
fi
BINARY=$SECOND_RELEASE
EPOCH_SECONDS=600 create_network 3
BINARY=$STREAMJURY
for id in 1 2 3; do stop_node "$id"; start_node "$id"; wait_for_nodes "$id" || fail_setup "upgrade node $id"; done

# The admin pays no fee.
run_cli account transfer --from admin.key --to "$(run_cli key generate payer.key)" --amount 1000000 >/dev/null || fail_setup "fund the payer"
send_payments() {
  local index=0
  until [ -e payments.stop ] || [ ! -e admin.key ]; do
    if is_control; then index=$((index + 1)); fi
    run_cli account transfer --from payer.key --to "$RECIPIENT" --amount 1 --request-key "invoice-$BASHPID-$index" >/dev/null
  done
}
sender_ids=()
for _ in 1 2 3 4; do send_payments & sender_ids+=($!); done
stop_node 3
rm -rf host3/data
sleep 3
start_node 3
wait_for_nodes 3 && grep -q "loading a peer's snapshot" node3.log || fail_setup "node 3 loaded no snapshot"
touch payments.stop
wait "${sender_ids[@]}"
sleep 5

stop_node 3
: > node3.log
BINARY=$SECOND_RELEASE start_node 3
sleep 15
if ! kill -0 "${PROCESS_IDS[node3]}" 2>/dev/null; then report_broken "node 3 exited after its rollback: $(tail -n 1 node3.log)"; fi
wait_for_nodes 3 || fail_setup "node 3 did not become ready: $(tail -n 1 node3.log)"
report_held "node 3 serves after its rollback"
