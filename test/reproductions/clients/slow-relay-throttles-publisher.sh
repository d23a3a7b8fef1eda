#!/usr/bin/env bash
# Expects that one slow relay of five does not slow the publisher. Relay 5 receives 700 kB/s in all, from the publisher and from its peers.
# The publisher offers 400 lines of 8 kB a second, four times the declared rate. No subscriber is connected then.
# With CONTROL=1 relay 5 cannot reach its peers.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import contextlib, socket, socketserver
from cluster import *

PUBLISHER_GROUP_ID, SLOW_GROUP_ID, PROXY_PORT_OFFSET = 33000, 10005, 1000
LINK_BYTE_RATE, LINE_RATE, DECLARED_RATE, DURATION_S = 700_000, 400, 100, 90
link_lock = threading.Lock()
link_free_time = 0.0

def wait_for_link(byte_count: int) -> None:
    global link_free_time
    with link_lock:
        due_time = link_free_time = max(link_free_time, time.time() - 0.05) + byte_count / LINK_BYTE_RATE
    time.sleep(max(0, due_time - time.time()))

def copy_bytes(source: socket.socket, destination: socket.socket, is_limited: bool) -> None:
    with contextlib.suppress(OSError):
        while chunk := source.recv(8192):
            if is_limited:
                wait_for_link(len(chunk))
            destination.sendall(chunk)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)

class ProxyHandler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        port = self.server.server_address[1] - PROXY_PORT_OFFSET
        is_slow_relay = port == get_relay_ports(5)[0]
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as relay:
            threading.Thread(target=copy_bytes, args=(self.request, relay, is_slow_relay), daemon=True).start()
            copy_bytes(relay, self.request, not is_slow_relay)

def check_promise() -> tuple[bool, str]:
    cluster = Cluster(epoch="600s")
    cluster.run_nft("add chain inet faults proxies { type nat hook output priority -90; }")
    for relay_id in cluster.relays:
        port = get_relay_ports(relay_id)[0]
        server = socketserver.ThreadingTCPServer(("127.0.0.1", port + PROXY_PORT_OFFSET), ProxyHandler)
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.run_nft("add rule inet faults proxies meta skgid %d tcp dport %d redirect to :%d" % (
            PUBLISHER_GROUP_ID if relay_id == 5 else SLOW_GROUP_ID, port, port + PROXY_PORT_OFFSET))
    if IS_CONTROL:
        cluster.block_connections(SLOW_GROUP_ID, get_relay_ports(1, 2, 3, 4))
    url = cluster.create_stream("scores", "--relay-count", 5, "--declared-messages-per-s", DECLARED_RATE)
    publisher = cluster.start_publisher("scores", group_id=PUBLISHER_GROUP_ID)
    # An account's subscriptions get different primaries. They end before the load, so no subscriber can cause backpressure.
    subscribers = [cluster.start_subscriber(url).wait_for_start() for _ in range(5)]
    publisher.write_lines(["first"])
    wait_until(lambda: all(subscriber.messages for subscriber in subscribers), 30, "the first line")
    for subscriber in subscribers:
        subscriber.stop()
    start_time, line_counts = time.time(), [0] * DURATION_S
    while (elapsed_s := time.time() - start_time) < DURATION_S:
        if line_counts[int(elapsed_s)] < LINE_RATE * (elapsed_s % 1):
            publisher.write_lines(["x" * 8000] * 4)
            line_counts[int(elapsed_s)] += 4
        else:
            time.sleep(0.005)
    print("lines accepted in each second:", line_counts)
    slow_count = sum(count <= 1.5 * DECLARED_RATE for count in line_counts)
    return slow_count >= 2, "Publish was held to the declared rate in %d of %d seconds, with no subscriber" % (slow_count, DURATION_S)

run_scenario(check_promise)
PYTHON
