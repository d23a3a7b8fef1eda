#!/usr/bin/env bash
# A relay moves while its follow-up jury runs, and the other relays run RELEASE_BINARY, the streamjury of 77964582. CONTROL=1 upgrades them.
[ -x "${RELEASE_BINARY:-}" ] || { echo "set RELEASE_BINARY to the streamjury of 77964582"; exit 2; }
GENESIS_BINARY=$RELEASE_BINARY PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'END'
from nat_network import *


class MixedNetwork(NatNetwork):
    def start_process(self, name: str, *arguments: object, binary: str = BINARY, group_id: int | None = None) -> subprocess.Popen[bytes]:
        is_released = name.startswith("relay") and name not in ("relay1", "relay101") and not IS_CONTROL
        return super().start_process(name, *arguments, binary=os.environ["RELEASE_BINARY"] if is_released else binary, group_id=group_id)


def run(network: MixedNetwork) -> tuple[bool, str]:
    network.start_audited_network(60)
    network.run_command("admin", "activate-rules", 5, "--admin-key", "admin.key")  # The upgrade does this before it restarts the relays.
    time.sleep(62)
    network.block_relay_port(1)
    wait_until(lambda: network.is_confirmed(1), 54, "the confirmation of the outage")
    confirmed_at = time.time()
    network.unblock_relay_port()
    network.write_config("relay101", node_key="relay1.key", listen_address=network.get_address("relay101", 7200))
    network.start_daemons("relay101")
    network.wait_until_ready("relay101")
    network.wait_for_window_jury(1, confirmed_at, 60)
    network.run_owner_command(1, "update", "--address", network.get_address("relay101", 7200))
    network.daemons["relay1"].terminate()
    is_ejected, summary = network.judge_relay(1, 45)
    if is_ejected:
        print("FAULT: " + summary)
    return is_ejected, summary


run_scenario(run, MixedNetwork)
END
