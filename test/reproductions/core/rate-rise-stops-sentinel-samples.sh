#!/bin/bash
# Expects that a relay which omits half of its batches is ejected within three epochs.
# Its only stream rises from 0.3 to 1,500 messages/s when the loss starts. CONTROL=1 publishes at the high rate throughout.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT = 20, 8

def write_lines(publisher: subprocess.Popen[bytes], is_fast: threading.Event) -> None:
    try:
        while not is_fast.wait(3.3):
            publisher.stdin.write(b"line\n")
        while publisher.poll() is None:
            publisher.stdin.write(b"line\n" * 60)
            time.sleep(0.04)
    except BrokenPipeError:
        pass

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, relay_count=1)
    for relay_id in range(2, RELAY_COUNT + 1):
        network.join_relay(relay_id, stake=110000)
    network.wait_until_ready(*[f"relay{relay_id}" for relay_id in range(2, RELAY_COUNT + 1)])
    # This stream funds the sentinel's budget. Its minimum stake excludes relay 1.
    network.run_command("stream", "create", "steady", "--pay-per-epoch", 1000, "--funding", 100000, "--relay-count", RELAY_COUNT - 1,
                        "--min-relay-stake", 105000, "--sponsor-key", "sponsor.key", "--publisher", network.generate_key("steady"))
    wait_until(lambda: len(network.list_stream_relays("steady")) == RELAY_COUNT - 1, 30, "the relays of steady")
    network.start_publisher("steady", 100)
    network.start_subscribers("steady", 150)

    network.kill_daemons("relay1")
    dropper = network.start_process("relay1", "drop", "-key", "relay1.key", "-address", network.get_address("relay1", 7200), "-percent", 50,
                                    binary=network.tool)
    network.create_stream("quotes", RELAY_COUNT, pay_per_epoch=160000)
    is_fast = threading.Event()
    if IS_CONTROL:
        is_fast.set()
    publisher = network.start_process("publisher-quotes", "publish", "quotes", "--publisher-key", "quotes.key")
    threading.Thread(target=write_lines, args=(publisher, is_fast), daemon=True).start()
    network.start_subscribers("quotes", 56, sends_reports=True)
    sleep_until(network.launch_network() + EPOCH_S)

    dropper.send_signal(signal.SIGUSR1)
    is_fast.set()
    started_at = time.time()
    while (status := network.get_relay(1)["status"]) != "ejected" and time.time() < started_at + 4 * EPOCH_S:
        time.sleep(1)
    print(network.run_command("relay", "quality", "--relay-id", 1))
    return status != "ejected", f"relay 1 is {status} after {(time.time() - started_at) / EPOCH_S:.1f} epochs of loss"

run_scenario(run)
PYTHON
