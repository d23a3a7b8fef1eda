#!/bin/bash
# Expects a restart to cost a relay at most its pay for that time. The relay's downlink has 50 Mbit/s, and each of its
# 16 streams has carried 8 MB earlier. CONTROL=1 leaves those 8 MB out. Needs nft and tc.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from court_network import *

EPOCH_S, RELAY_COUNT, STREAM_COUNT, RELAY_GROUP_ID, TOLERANCE_S = 40, 3, 16, 5001, 1
EARLIER_LINES = b"" if IS_CONTROL else (b"x" * 15999 + b"\n") * 500

def limit_downlink(host: str, rate: str) -> None:
    """Limits the packets to host, and those of the connections that RELAY_GROUP_ID has opened."""
    subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"], check=True)
    subprocess.run(["tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", rate, "quantum", "65536"], check=True)
    subprocess.run(["tc", "qdisc", "add", "dev", "lo", "parent", "1:1", "bfifo", "limit", "1mb"], check=True)
    rules = f"meta skgid {RELAY_GROUP_ID} ct state new ct mark set 1; ct mark 1 ct direction reply meta priority set 0x10001; ip daddr {host} meta priority set 0x10001"
    subprocess.run(["nft", f"table ip downlink {{ chain output {{ type filter hook output priority 0; {rules}; }}; }}"], check=True)

def count_deliveries(network: Network) -> int:
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{network.get_address('relay1', 9400)}/metrics", timeout=10).read().decode()
    return int(float(next(line.split()[1] for line in metrics.splitlines() if line.startswith("streamjury_relay_deliveries_total "))))

def run(network: Network) -> tuple[bool, str]:
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT)
    names = [f"scores{index}" for index in range(STREAM_COUNT)]
    publishers = []
    for name in names:
        network.create_stream(name, RELAY_COUNT, pay_per_epoch=RELAY_COUNT * EPOCH_S * 1000 // STREAM_COUNT)  # In all, 1 for each millisecond.
        publishers.append(network.start_process(f"publisher-{name}", "publish", name, "--publisher-key", f"{name}.key"))
        with open(publishers[-1].stdin.fileno(), "wb", closefd=False) as pipe:
            pipe.write(EARLIER_LINES)

    def write_lines() -> None:
        while all(publisher.poll() is None for publisher in publishers):
            for publisher in publishers:
                os.write(publisher.stdin.fileno(), b"line\n")
            time.sleep(0.1)

    threading.Thread(target=write_lines, daemon=True).start()
    time.sleep(3)
    for name in names:
        network.start_subscribers(name, 6, withholding_limit=100_000, subject_prefix=name)
    limit_downlink(network.get_address("relay1", 7200).split(":")[0], "50mbit")
    sleep_until(network.launch_network() + 10)

    stopped_at = time.time()
    network.daemons["relay1"].terminate()
    network.daemons["relay1"].wait()
    network.start_process("relay1", "relay", "run", "-c", "relay1.toml", group_id=RELAY_GROUP_ID)
    network.wait_until_ready("relay1")
    downtime_s = time.time() - stopped_at
    wait_until(lambda: count_deliveries(network) >= 1000, 60, "1,000 live deliveries of relay 1")
    recovery_s = time.time() - stopped_at
    network.run_command("epoch", "wait", "--count", 2)  # Claims follow the settlement.
    rows = [network.get_earnings(relay_id)[1] for relay_id in range(1, RELAY_COUNT + 1)]
    lost_s = [round(EPOCH_S * (row["withheld"] + row["downtime_deduction"]) / row["pay"] + row["unpaid_ms"] / 1000, 1) for row in rows]
    return lost_s[0] > downtime_s + TOLERANCE_S, (f"relay 1 was down for {downtime_s:.1f} s, made its 1,000th live delivery after {recovery_s:.1f} s, "
                                                 f"and lost the pay for {lost_s[0]} s; the others lost {lost_s[1:]} s")

run_scenario(run)
PYTHON
