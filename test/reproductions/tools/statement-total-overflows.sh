#!/usr/bin/env bash
# On a network with a supply of 10^18, an account receives 9 * 10^17 eleven times, and returns it each time.
# Promise (docs/books.md): a statement lists each holding's movements by kind. CONTROL=1 does it ten times.
source "$(dirname "$0")/lib.sh"
run_cli() { "$BINARY" "${@/%=1000000000000/=1000000000000000000}"; }
create_network 3
amount=900000000000000000 transfer_count=11
if is_control; then transfer_count=10; fi
send_transfers 1 || fail_setup "fund the fees"
for _ in $(seq "$transfer_count"); do
  run_cli account transfer --from admin.key --to "$RECIPIENT" --amount "$amount" >/dev/null &&
    run_cli account transfer --from recipient.key --to "$ADMIN" --amount "$amount" >/dev/null || fail_setup "transfer"
done
run_cli account statement "$RECIPIENT" --csv > statement.csv 2> statement.log || report_held "$(cat statement.log)"
actual=$(awk -F, '$2 == "transfer" { print $3 }' statement.csv | xargs)
expected=$(python3 -c "print($transfer_count * $amount + 1000, -$transfer_count * $amount)")
[ "$actual" = "$expected" ] || report_broken "the statement's transfers are $actual, expected $expected"
report_held "the statement's transfers are $actual"
