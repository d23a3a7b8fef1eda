#!/usr/bin/env bash
# The issuer starts without a cache behind a link of 40 kbit/s. Expects that its view of 512 streams arrives.
# The view has 480 kB, and epochs last 10 s. CONTROL=1 raises the rate to 1 Mbit/s.
source "$(dirname "$0")/lib.sh"
if is_control; then RATE=1000; fi
EPOCH_SECONDS=${EPOCH_SECONDS:-10} create_network 3
add_sponsor; stop_process sponsor; rm -r sponsor.data
for index in $(seq 10); do add_relay $index; done
sleep 5
{ echo name,pay_per_epoch,funding,relay_count; printf "a%d,3,1000,10\n" $(seq 256); printf 'b%d,3,1000,10\n' $(seq 256); } > streams.csv
run_as_sponsor stream import streams.csv >/dev/null || fail_setup "stream import"
sleep 5
for index in $(seq 10); do stop_process relay$index KILL; done
unshare --net sleep 900 & PROCESS_IDS[namespace]=$!; sleep 1; remote="nsenter -t ${PROCESS_IDS[namespace]} -n"
ip link add near type veth peer name far netns ${PROCESS_IDS[namespace]} || fail_setup veth
ip addr add 10.9.0.1/24 dev near; ip link set near up; $remote ip addr add 10.9.0.2/24 dev far; $remote ip link set far up; $remote ip link set lo up
tc qdisc add dev near root tbf rate "${RATE:-40}kbit" burst 4kb latency 500ms || fail_setup tc
for id in 1 2 3; do
  stop_node $id; start_node $id --api-listen-address 0.0.0.0:70${id}0; wait_for_nodes $id || fail_setup restart
  sed 's/127.0.0.1/10.9.0.1/' host$id/member.json > far$id.json
done
started_at=$SECONDS
$remote "$BINARY" sponsor run --members far1.json,far2.json,far3.json --service-key service.key --token-secret token.secret --data-directory sponsor.data \
  --issuer-listen-address 127.0.0.1:7300 --sentinel-listen-address 127.0.0.1:7301 --monitor-address 127.0.0.1:9600 >> sponsor.log 2>&1 & PROCESS_IDS[sponsor]=$!
while [ $((SECONDS - started_at)) -lt 240 ]; do
  sleep 4
  $remote curl -fs 127.0.0.1:9600/readyz >/dev/null && report_held "ready after $((SECONDS - started_at)) s; $(tc -s qdisc show dev near | grep Sent)"
done
report_broken "no view after 240 s; $(tc -s qdisc show dev near | grep Sent)"
