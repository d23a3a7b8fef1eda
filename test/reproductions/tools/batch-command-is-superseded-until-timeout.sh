#!/usr/bin/env bash
# Expects `stream update --all --publisher` to succeed while 16 loops beside the ledger change the pay of one stream each.
# That command has a round trip of 200 ms to a healthy ledger. CONTROL=1 makes the loops top their streams up instead.
source "$(dirname "$0")/lib.sh"
EPOCH_SECONDS=600 create_network 3
add_sponsor; stop_process sponsor
{ echo name,pay_per_epoch,funding; printf 's%d,3,1000\n' $(seq 1000); } > streams.csv
run_as_sponsor stream import streams.csv >/dev/null 2>&1 || fail_setup "stream import"
python3 -c '
import asyncio, functools, time

async def copy_bytes(reader, writer):
    loop = asyncio.get_running_loop()
    while chunk := await reader.read(65536):
        loop.call_later(0.1, writer.write, chunk)
    loop.call_later(0.11, writer.close)

async def forward_connection(port, reader, writer):
    node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
    await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer), return_exceptions=True)

async def serve_proxies():
    servers = [await asyncio.start_server(functools.partial(forward_connection, port), "127.0.0.1", port + 1000) for port in (7010, 7020, 7030)]
    await servers[0].serve_forever()

asyncio.run(serve_proxies())' 2>/dev/null & PROCESS_IDS[proxy]=$!
for id in 1 2 3; do sed "s/:70${id}0/:80${id}0/" host$id/member.json > far$id.json; done
run_remotely() { run_as_sponsor "$@" --members far1.json,far2.json,far3.json; }
change_repeatedly() {
  while [ -e sponsor.toml ] && [ ! -e stop ]; do
    if is_control; then run_as_sponsor stream top-up "$1" 1; else run_as_sponsor stream update "$1" --pay-per-epoch $((RANDOM + 1)); fi >/dev/null 2>&1
    echo $? >> exit_codes
  done
}
for index in $(seq 16); do change_repeatedly "s$index" & PROCESS_IDS[loop$index]=$!; sleep 0.13; done
sleep 2
get_sponsor_balance() { run_cli account balance "$SPONSOR" --json | jq .balance; }
balance=$(get_sponsor_balance) started_at=$SECONDS
run_remotely stream update --all --publisher "$(run_cli key generate next-publisher.key)"
exit_code=$?
summary="exit code $exit_code after $((SECONDS - started_at)) s, balance fell by $((balance - $(get_sponsor_balance))); count and exit code of the loops: $(sort exit_codes | uniq -c | xargs)"
touch stop; sleep 1
[ $exit_code = 0 ] && report_held "$summary"
report_broken "$summary"
