#!/bin/bash
# Expects that audit messages stay under 1% of three epochs' deliveries, and that a relay which omits 12% of its batches is ejected in that time.
# Its only stream has 16 subscribers, and 1,500 messages/s for 3 s in every 25 s. CONTROL=1 publishes as many messages at a constant rate.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT = 20, 8
SUBSCRIBER_COUNTS = {"steady": 150, "quotes": 16}
delivery_counts = dict.fromkeys(SUBSCRIBER_COUNTS, 0)

def write_lines(publisher: subprocess.Popen[bytes], name: str, get_rate: Callable[[], float]) -> None:
    due_count, written_at = 0.0, time.time()
    try:
        while publisher.poll() is None:
            time.sleep(0.02)
            due_count, written_at = due_count + get_rate() * (time.time() - written_at), time.time()
            line_count, due_count = divmod(due_count, 1)
            publisher.stdin.write(b"line\n" * int(line_count))
            delivery_counts[name] += line_count * SUBSCRIBER_COUNTS[name]
    except BrokenPipeError:
        pass

def count_sentinel_messages(network: Network) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open(f"http://{network.get_address('sponsor1', 9400)}/metrics").read().decode()
    return sum(float(line.split()[1]) for line in metrics.splitlines() if line.startswith("streamjury_audit_messages_total"))

def run(network: Network) -> tuple[bool, str]:
    started_at = float("inf")

    def get_quote_rate() -> float:
        if IS_CONTROL:
            return 225
        return 1500 if time.time() > started_at and (time.time() - started_at) % 25 < 3 else 0.3

    network.build_tool()
    network.start_network(EPOCH_S, relay_count=1)
    for relay_id in range(2, RELAY_COUNT + 1):
        network.join_relay(relay_id, stake=110000)
    network.wait_until_ready(*[f"relay{relay_id}" for relay_id in range(2, RELAY_COUNT + 1)])
    # This stream funds the sentinel's budget. Its minimum stake excludes relay 1.
    network.run_command("stream", "create", "steady", "--pay-per-epoch", 1000, "--funding", 100000, "--relay-count", RELAY_COUNT - 1,
                        "--min-relay-stake", 105000, "--sponsor-key", "sponsor.key", "--publisher", network.generate_key("steady"))
    wait_until(lambda: len(network.list_stream_relays("steady")) == RELAY_COUNT - 1, 30, "the relays of steady")
    network.kill_daemons("relay1")
    dropper = network.start_process("relay1", "drop", "-key", "relay1.key", "-address", network.get_address("relay1", 7200), "-percent", 12,
                                    binary=network.tool)
    network.create_stream("quotes", RELAY_COUNT, pay_per_epoch=160000)
    for name, get_rate in (("steady", lambda: 100), ("quotes", get_quote_rate)):
        publisher = network.start_process(f"publisher-{name}", "publish", name, "--publisher-key", f"{name}.key")
        threading.Thread(target=write_lines, args=(publisher, name, get_rate), daemon=True).start()
        network.start_subscribers(name, SUBSCRIBER_COUNTS[name], sends_reports=name == "quotes")
    sleep_until(network.launch_network() + EPOCH_S)

    dropper.send_signal(signal.SIGUSR1)
    started_at, first_message_count, first_delivery_count = time.time(), count_sentinel_messages(network), sum(delivery_counts.values())
    sleep_until(started_at + 3 * EPOCH_S)
    percent = 100 * (count_sentinel_messages(network) - first_message_count) / (sum(delivery_counts.values()) - first_delivery_count)
    status = network.get_relay(1)["status"]
    print(network.run_command("relay", "quality", "--relay-id", 1))
    return percent > 1 or status != "ejected", f"after three epochs relay 1 is {status}, and the sentinel's messages are {percent:.2f}% of the deliveries"

run_scenario(run)
PYTHON
