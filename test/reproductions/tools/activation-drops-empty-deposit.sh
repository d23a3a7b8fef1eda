#!/bin/bash
# The activation of rules 5 removes the deposit's lines from the past statements of a sponsor whose streams had no funding.
source "$(dirname "$0")/lib.sh"
CURRENT_BINARY=$STREAMJURY
STREAMJURY=$(get_release 77964582) || fail_setup "build 77964582"
EPOCH=10s create_genesis 3
STREAMJURY=$CURRENT_BINARY
run_cli ledger init -c host1/ledger.toml >/dev/null || fail_setup "ledger init"
for id in 1 2 3; do start_node $id; done
wait_for_nodes 1 2 3 || fail_setup "the nodes did not become ready"
SPONSOR=$(run_cli key generate sponsor.key)
{
  run_cli admin admit acme "$SPONSOR" && run_cli account transfer --from admin.key --to "$SPONSOR" --amount 1000000 &&
    run_cli sponsor register --sponsor-key sponsor.key --service "$(run_cli key generate service.key)" --issuer 127.0.0.1:7700 &&
    run_cli stream create prices --sponsor-key sponsor.key --publisher "$(run_cli key generate publisher.key)" --pay-per-epoch 100 \
      --funding "$(is_control && echo 1000 || echo 0)" && run_cli admin launch
} >/dev/null 2>&1 || fail_setup "sponsor"
wait_until 60 has_settled 1 || fail_setup "no settlement"
get_statement() { run_cli account statement "$SPONSOR" --from-epoch 1 --to-epoch 1 --csv; }
get_statement > first.csv || fail_setup "statement"
has_rules_5() { [ "$(get_status_field rules_version)" = 5 ]; }
wait_until 30 run_cli admin activate-rules 5 && wait_until 60 has_rules_5 || fail_setup "activation"
get_statement > second.csv || fail_setup "statement"
diff first.csv second.csv || report_fault "the statement of epoch 1 has changed"
echo "the statement is unchanged"
