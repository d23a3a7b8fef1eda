#!/usr/bin/env bash
# Relay 1 has the bandwidth_mbit for one of its ten subscriptions, and no account is billed. CONTROL=1 leaves the setting out.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH=$(dirname "$(readlink -f "$0")") exec python3 - <<'END'
from network import *

EPOCH_S = 60
MESSAGE_BYTES = 10_000


class LimitedNetwork(RelayNetwork):
    def write_config(self, name: str, **settings: str) -> None:
        super().write_config(name, **settings)
        if name == "relay1" and not IS_CONTROL:
            with open(self.get_path("relay1.toml"), "a") as config_file:
                config_file.write("bandwidth_mbit = 1\n")

    def start_steady_publisher(self, name: str, messages_per_s: int) -> None:
        publisher = self.start_process(f"publisher-{name}", "publish", name, "--publisher-key", f"{name}.key")

        def write_lines() -> None:
            with contextlib.suppress(BrokenPipeError):
                while publisher.poll() is None:
                    publisher.stdin.write(b"x" * MESSAGE_BYTES + b"\n")
                    time.sleep(1 / messages_per_s)

        threading.Thread(target=write_lines, daemon=True).start()


def run(network: LimitedNetwork) -> tuple[bool, str]:
    network.start_audited_network(EPOCH_S)
    # The relay closes subscriptions by their mean rate of a minute.
    is_ejected, summary = network.judge_relay(1, 60 + 3 * EPOCH_S)
    summary += f", and {network.get_relay(1)['deducted_pay']} was deducted; it had {len(network.list_cases(1))} cases"
    if is_ejected == IS_CONTROL:
        print("FAULT: " + summary)
    return is_ejected == IS_CONTROL, summary


run_scenario(run, LimitedNetwork)
END
