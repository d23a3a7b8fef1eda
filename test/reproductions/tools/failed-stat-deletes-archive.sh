#!/bin/bash
# One failed stat of an archive table at a start, with an error other than EIO, deletes the intact archive. Needs strace.
source "$(dirname "$0")/lib.sh"
EPOCH=10s create_network 3
run_cli admin launch >/dev/null && send_transfers 3 || fail_setup "transfers"
wait_until 90 compgen -G 'host1/data/archive/*.sst' || fail_setup "the archive has no table"
stop_node 1
table_path=$(ls "$PWD"/host1/data/archive/*.sst | head -1)
injection=(-e "inject=newfstatat:error=${ERROR_NAME:-ESTALE}")
is_control && injection=()
timeout 5 strace -f -qq -o strace.log -e trace=newfstatat -P "$table_path" "${injection[@]}" "$STREAMJURY" ledger run -c host1/ledger.toml 2> start.log
is_control || grep -q INJECTED strace.log || fail_setup "no call failed"
grep -q 'rebuilding the archive' start.log && [ ! -e "$table_path" ] && report_fault "a failed stat deleted the intact archive"
echo "the archive was kept"
