#!/bin/bash
# Expects that a serving relay is paid while its keepalives reach the ledger late, but regularly.
# A proxy delays what relay 1 sends to the ledger by 2 s, for 40 s. CONTROL=1 adds no delay. Needs nft.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import contextlib
import queue
import socket

from court_network import *

EPOCH_S = 60
DELAY_S = 0 if IS_CONTROL else float(os.environ.get("DELAY_S", 2))
RELAY_GROUP_ID = 1234
current_delay_s = 0.0

def start_thread(target: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=target, args=arguments, daemon=True).start()

def forward_bytes(source: socket.socket, destination: socket.socket, is_delayed: bool) -> None:
    chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def write_chunks() -> None:
        with contextlib.suppress(OSError):
            while True:
                due_time_s, chunk = chunks.get()
                sleep_until(due_time_s)
                if not chunk:
                    return destination.shutdown(socket.SHUT_RDWR)
                destination.sendall(chunk)

    start_thread(write_chunks)
    with contextlib.suppress(OSError):
        while chunk := source.recv(65536):
            chunks.put((time.time() + is_delayed * current_delay_s, chunk))
    chunks.put((0, b""))

def run_proxy(listener: socket.socket, host: str) -> None:
    while True:
        client, _ = listener.accept()
        with contextlib.suppress(OSError):
            server = socket.create_connection((host, 7100))
            start_thread(forward_bytes, client, server, True)
            start_thread(forward_bytes, server, client, False)

def run(network: Network) -> tuple[bool, str]:
    global current_delay_s
    network.start_network(EPOCH_S, relay_count=3, has_sentinel=False)
    for host in ("127.0.1.1", "127.0.1.2", "127.0.1.3"):
        start_thread(run_proxy, socket.create_server((host, 7110)), host)
    rule = f"meta skgid {RELAY_GROUP_ID} tcp dport 7100 dnat to :7110"
    subprocess.run(["nft", f"table ip proxy {{ chain output {{ type nat hook output priority 0; {rule}; }}; }}"], check=True)
    network.kill_daemons("relay1")
    network.start_process("relay1", "relay", "run", "-c", "relay1.toml", group_id=RELAY_GROUP_ID)
    network.wait_until_ready("relay1")
    network.create_stream("quotes", relay_count=3, pay_per_epoch=3 * EPOCH_S * 1000)
    network.start_publisher("quotes", messages_per_s=5)
    for name in LEDGER_NODES:  # After one failover the relay has had an answer from every node.
        network.daemons[name].send_signal(signal.SIGSTOP)
        time.sleep(3)
        network.daemons[name].send_signal(signal.SIGCONT)
        time.sleep(3)
    network.launch_network()
    time.sleep(5)
    current_delay_s = DELAY_S
    time.sleep(40)
    current_delay_s = 0
    network.run_command("epoch", "wait")
    earnings = network.get_earnings(1)[1]
    print(earnings)
    return earnings["pay"] < 0.9 * EPOCH_S * 1000, f"relay 1 ran throughout, and was paid for {earnings['pay']} of {EPOCH_S * 1000} ms"

run_scenario(run)
PYTHON
