#!/bin/bash
# Expects that --live-backup receives from two relays at all times, so that the pause of one relay causes no stall.
# Relay 1 of five has been dead for 15 s when the others are paused, one at a time. CONTROL=1 leaves relay 1 running.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

RELAY_COUNT = 5
MAX_DELAY_S = 0.6

def write_times(publisher: subprocess.Popen[bytes], is_stopped: threading.Event) -> None:
    while not is_stopped.wait(0.02):
        publisher.stdin.write(f"{time.time()}\n".encode())

def read_delays(subscriber: subprocess.Popen[bytes], delays_s: list[float]) -> None:
    for line in subscriber.stdout:
        delays_s.append(time.time() - float(line))

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=600, relay_count=RELAY_COUNT, has_sentinel=False)
    network.create_stream("quotes", RELAY_COUNT, pay_per_epoch=1000)
    network.write_file("alice.token", network.run_command("sponsor", "token", "alice", "*", "--token-secret", "token.secret"))
    url = network.run_command("stream", "url", "quotes", "--sponsor-key", "sponsor.key")
    is_stopped = threading.Event()
    publisher = network.start_process("publisher", "publish", "quotes", "--publisher-key", "quotes.key")
    threading.Thread(target=write_times, args=(publisher, is_stopped), daemon=True).start()
    # The subscriptions of one account get different primaries.
    records: list[list[float]] = [[] for _ in range(RELAY_COUNT)]
    for delays_s in records:
        subscriber = subprocess.Popen([BINARY, "subscribe", url, "--token-file", "alice.token", "--live-backup"], cwd=network.directory,
                                      env=network.environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        network.processes.append(subscriber)
        threading.Thread(target=read_delays, args=(subscriber, delays_s), daemon=True).start()
        wait_until(lambda: delays_s, 30, "the first message")
    if not IS_CONTROL:
        network.kill_daemons("relay1")
    time.sleep(15)
    for delays_s in records:
        delays_s.clear()
    for relay_id in range(2, RELAY_COUNT + 1):
        network.daemons[f"relay{relay_id}"].send_signal(signal.SIGSTOP)
        time.sleep(3)
        network.daemons[f"relay{relay_id}"].send_signal(signal.SIGCONT)
        time.sleep(4)
    is_stopped.set()
    time.sleep(0.5)
    max_delays_s = [round(max(delays_s), 2) for delays_s in records]
    return max(max_delays_s) > MAX_DELAY_S, f"the subscribers' longest delays were {max_delays_s} s"

run_scenario(run)
PYTHON
