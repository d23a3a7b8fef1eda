#!/usr/bin/env bash
# A sponsor's daemon with 300 streams starts without a cache, behind one slow link to three healthy ledger nodes.
# Promise: a watch delivers its view. CONTROL=1 refuses connections to two nodes, so that no other node answers a probe.
source "$(dirname "$0")/lib.sh"
LINK_BYTES_PER_S=${LINK_BYTES_PER_S:-16000}
cat > proxy.py <<'PYTHON'
import socket, sys, threading, time

bytes_per_s, link_lock, link_free_at = int(sys.argv[1]), threading.Lock(), 0.0

def forward_bytes(source, destination, is_limited):
    global link_free_at
    try:
        while data := source.recv(4096):
            if is_limited:
                with link_lock:
                    link_free_at = sent_at = max(link_free_at, time.monotonic() - 0.02) + len(data) / bytes_per_s
                time.sleep(max(0, sent_at - time.monotonic()))
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass

def accept_connections(node_id):
    listener = socket.create_server(("127.0.0.1", 7000 + 10 * node_id))
    while True:
        client, _ = listener.accept()
        node = socket.create_connection(("127.0.0.1", 7002 + 10 * node_id))
        threading.Thread(target=forward_bytes, args=(client, node, False)).start()
        threading.Thread(target=forward_bytes, args=(node, client, True)).start()

for node_id in sys.argv[2:]:
    threading.Thread(target=accept_connections, args=(int(node_id),)).start()
threading.Event().wait()
PYTHON
EPOCH_SECONDS=${EPOCH_SECONDS:-600} create_network 3
add_sponsor
stop_process sponsor
rm -rf sponsor.data
{ echo name,pay_per_epoch,funding; seq -f 'sports/football/league/match-%g,10,1000' 300; } > streams.csv
run_as_sponsor stream import streams.csv >/dev/null 2>&1 || fail_setup "stream import"
for id in 1 2 3; do
  stop_node "$id"
  start_node "$id" --api-listen-address "127.0.0.1:$((7002 + 10 * id))"
  wait_for_nodes "$id" || fail_setup "restart node $id"
done
python3 proxy.py "$LINK_BYTES_PER_S" 1 $(is_control || echo 2 3) &
PROCESS_IDS[proxy]=$!
wait_until 20 run_cli status || fail_setup "no node answers through the proxy"
start_seconds=$SECONDS
start_sponsor_daemon
wait_until 60 curl -fs http://127.0.0.1:9600/readyz || report_broken "the daemon has no view after 60 s"
report_held "the daemon was ready after $((SECONDS - start_seconds)) s"
