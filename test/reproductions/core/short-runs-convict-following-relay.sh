#!/bin/bash
# Expects that a publisher's own connectivity costs no relay its pay or membership. The publisher's firewall rejects its connections to
# relay 1, which every subscriber, peer and auditor reaches. Every 4 s a publish command sends for 1 s, and exits.
# CONTROL=1 sends the same lines through one command. SENTINEL=0 runs no sentinel. Needs nft.
# DEADLINE_MS sets the deadline of each stream (default 1000).
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
from slow_uplink import *

EPOCH_S, RELAY_COUNT, RELAY_ID, EPOCH_COUNT = int(os.environ.get("EPOCH_S", 20)), 8, 1, int(os.environ.get("EPOCH_COUNT", 6))
PAUSE_S, LINES_PER_WRITE = int(os.environ.get("PAUSE_S", 3)), int(os.environ.get("LINES_PER_WRITE", 4))

def run(network: Network) -> tuple[bool, str]:
    rule = f"meta skgid {PUBLISHER_GROUP_ID} ip daddr 127.0.2.{RELAY_ID} tcp dport 7200 reject with tcp reset"
    run_shell(f"nft 'table ip partition {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}'")
    network.build_tool()
    network.start_network(EPOCH_S, RELAY_COUNT, has_sentinel=os.environ.get("SENTINEL") != "0")
    network.create_stream("scores", RELAY_COUNT, pay_per_epoch=80000)
    network.run_command("stream", "update", "scores", "--deadline-ms", DEADLINE_MS, "--sponsor-key", "sponsor.key")
    network.start_subscribers("scores", 320, withholding_limit=50000)
    is_stopped = threading.Event()

    def publish_lines() -> None:
        publisher = None
        while not is_stopped.wait(PAUSE_S):
            publisher = publisher or network.start_process("publisher", "publish", "scores", "--publisher-key", "scores.key", group_id=PUBLISHER_GROUP_ID)
            for _ in range(50):
                publisher.stdin.write(b"line\n" * LINES_PER_WRITE)
                time.sleep(0.02)
            if not IS_CONTROL:
                publisher.stdin.close()
                if publisher.wait(60) != 0:
                    raise SetupError(f"publish exited with {publisher.returncode}")
                publisher = None

    thread = threading.Thread(target=publish_lines, daemon=True)
    thread.start()
    launched_at = network.launch_network()
    penalized = list_penalized_relays(network, RELAY_COUNT, launched_at + EPOCH_COUNT * EPOCH_S)
    is_stopped.set()
    thread.join()
    return bool(penalized), f"after {time.time() - launched_at:.0f} s the penalized relays are {penalized}"

run_scenario(run)
PYTHON
