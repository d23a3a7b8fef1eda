#!/usr/bin/env bash
# All ledger nodes restart once. Later the API link of the node that the issuer watches falls to 24 kbit/s, and the sponsor
# imports 2,000 streams. Expects that the issuer fails over to a healthy node and admits a subscriber of the last stream.
# CONTROL=1 leaves out the restart.
source "$(dirname "$0")/lib.sh"
ip link set lo mtu 1500
EPOCH_SECONDS=600 create_network 3
add_sponsor
if ! is_control; then
  for id in 1 2 3; do stop_node $id; done
  for id in 1 2 3; do start_node $id; done
  wait_for_nodes 1 2 3 || fail_setup "restart"
fi
find_watched_node() {
  for slow_id in 1 2 3; do curl -fs "127.0.0.1:940$slow_id/metrics" | grep -q '^streamjury_ledger_watchers [1-9]' && return; done
  return 1
}
sleep 15
wait_until 20 find_watched_node || fail_setup "the issuer watches no node"
for index in 1 2 3 4 5; do add_relay $index; done
sleep 5
tc qdisc add dev lo root handle 1: htb && tc class add dev lo parent 1: classid 1:1 htb rate "${RATE:-24}kbit" quantum 1500 &&
  tc qdisc add dev lo parent 1:1 pfifo limit 10 &&
  tc filter add dev lo parent 1: protocol ip u32 match ip sport "70${slow_id}0" 0xffff flowid 1:1 || fail_setup "tc"
python3 -c 'print("name,pay_per_epoch,funding")
for index in range(2000): print(f"stream-{index},{100 + index},{100000 + index}")' > streams.csv
run_as_sponsor stream import streams.csv --allow-sum-rows >/dev/null || fail_setup "stream import"
imported_at=$SECONDS
start_publisher stream-1999 20
receive_message() { timeout 10 "$BINARY" subscribe stream-1999 --sponsor acme --token-file alice.token --count 1 2>> subscriber.log; }
wait_until 200 receive_message
delay=$((SECONDS - imported_at))
tail -n 2 subscriber.log sponsor.log publisher-stream-1999.log
[ $delay -gt 30 ] && report_broken "with 2 of 3 ledger nodes healthy, a subscriber waited $delay s for a new stream"
report_held "a subscriber received the new stream after $delay s"
