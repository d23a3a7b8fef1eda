"""Shares the set-up of the reproductions in which relays serve throughout a ledger outage and are not paid for it."""
from court_network import *

EPOCH_S: int = 60
OUTAGE_S: int = 20
# A publisher reports every EPOCH_S / 20, so these publishers start at different phases of that interval.
STREAM_NAMES: list[str] = ["first", "second", "third"]


def run_outage(network: Network, change_stream: Callable[[str], None]) -> tuple[int, dict[str, int]]:
    """Calls change_stream for each stream once the ledger has sealed a round after an outage. CONTROL=1 waits 12 s more.

    Each stream pays 1 for each millisecond, so its charge is the time for which its relays were paid. Returns the time from the
    launch to those calls, and each stream's charge for two epochs.
    """
    network.start_network(epoch_s=EPOCH_S, relay_count=5, has_sentinel=False)
    for name in STREAM_NAMES:
        network.create_stream(name, relay_count=5, pay_per_epoch=EPOCH_S * 1000)
    for name in STREAM_NAMES:
        network.start_publisher(name, messages_per_s=5)
        time.sleep(1)
    launch_time_s = network.launch_network()
    time.sleep(3)
    network.kill_daemons(*LEDGER_NODES)
    time.sleep(OUTAGE_S)
    network.start_daemons(*LEDGER_NODES)
    # A statement waits until the ledger's time has passed its end.
    network.run_command("account", "statement", network.keys["sponsor"], "--to", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
    time.sleep(12 if IS_CONTROL else 0)
    served_ms = round((time.time() - launch_time_s) * 1000)
    threads = [threading.Thread(target=change_stream, args=(name,)) for name in STREAM_NAMES]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    network.run_command("epoch", "wait", "--count", 2)
    return served_ms, {row["stream_name"]: row["amount"] for row in network.query_json("sponsor", "statement", "--sponsor-key", "sponsor.key", "--by-stream")}
