"""A network whose sponsor runs two daemons, each an issuer and a sentinel, and whose relay 1 can drop 30% of its batches."""
import signal
import time
from collections.abc import Sequence

from court_network import Network, SetupError

EPOCH_S: int = 20
SPONSOR_GROUP_IDS: dict[str, int] = {"sponsor1": 7001, "sponsor2": 7002}


def start_redundant_network(network: Network, first_daemon_flags: Sequence[str] = ()) -> None:
    """Returns in epoch 2, with twice the traffic that a timely ejection needs."""
    network.build_tool()
    network.start_network(epoch_s=EPOCH_S, relay_count=12)
    network.kill_daemons("sponsor1", "relay1")
    network.run_command("sponsor", "register", "--sponsor-key", "sponsor.key", "--service", network.keys["service"],
                        "--issuer", ",".join(network.get_address(name, 7300) for name in SPONSOR_GROUP_IDS),
                        "--sentinel", ",".join(network.get_address(name, 7301) for name in SPONSOR_GROUP_IDS))
    for index, (name, group_id) in enumerate(SPONSOR_GROUP_IDS.items()):
        network.write_config(name, service_key="service.key", token_secret="token.secret",
                             issuer_listen_address=network.get_address(name, 7300), sentinel_listen_address=network.get_address(name, 7301))
        network.start_process(name, "sponsor", "run", "-c", f"{name}.toml", "--issuer-index", index, "--sentinel-index", index,
                              *(first_daemon_flags if index == 0 else ()), group_id=group_id)
    network.start_process("relay1", "drop", "-key", "relay1.key", "-address", network.get_address("relay1", 7200), "-percent", 30, binary=network.tool)
    network.wait_until_ready(*SPONSOR_GROUP_IDS)
    network.create_stream("scores", relay_count=12, pay_per_epoch=240000)
    network.start_publisher("scores", messages_per_s=100)
    network.start_subscribers("scores", count=240, sends_reports=True)
    network.launch_network()
    time.sleep(1.25 * EPOCH_S)
    status = network.query_json("status")
    if status["deliveries_per_epoch"] < status["min_audited_deliveries_per_epoch"]:
        raise SetupError(f"deliveries_per_epoch is {status['deliveries_per_epoch']}, expected at least {status['min_audited_deliveries_per_epoch']}")


def check_ejection(network: Network) -> tuple[bool, str]:
    """Makes relay 1 drop. Returns whether it is not ejected after three epochs, and a summary."""
    network.daemons["relay1"].send_signal(signal.SIGUSR1)
    start_time = time.time()
    while (relay := network.get_relay(1))["status"] != "ejected" and time.time() < start_time + 3 * EPOCH_S + 2:
        time.sleep(0.5)
    verdicts = [case["verdict"] for case in network.query_json("case", "list", "--closed", "--relay", 1)]
    return relay["status"] != "ejected", (f"the dropper is {relay['status']} after {time.time() - start_time:.0f} s, with held_pay {relay['held_pay']}, "
                                          f"verdicts {verdicts} and open case {relay['open_case_id']}")
