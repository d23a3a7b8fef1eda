"""Limits the uplink of the processes of one group, with one queue for all their connections. Needs nft, and tc with htb."""
from court_network import *

PUBLISHER_GROUP_ID: int = 4242
DEADLINE_MS: int = int(os.environ.get("DEADLINE_MS", 250))


def run_shell(script: str) -> str:
    return subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


def limit_uplink(bits_per_s: int) -> None:
    rule = f"meta skgid {PUBLISHER_GROUP_ID} meta priority set 1:1 counter"
    run_shell("ip link set lo mtu 1500 gso_max_size 1500; tc qdisc add dev lo root handle 1: htb; "
              f"tc class add dev lo parent 1: classid 1:1 htb rate {bits_per_s}bit quantum 1500; tc qdisc add dev lo parent 1:1 bfifo limit 100000; "
              f"nft 'table ip uplink {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}'")


def count_uplink_bytes() -> int:
    return int(run_shell("tc -s class show dev lo classid 1:1").split("Sent ")[1].split()[0])


def list_penalized_relays(network: Network, relay_count: int, deadline: float) -> list[dict[str, Any]]:
    """Waits until deadline, a Unix time, or the first ejection. It prints the cases."""
    while time.time() < deadline and not network.query_json("case", "list", "--verdict", "ejected"):
        time.sleep(2)
    print(network.run_command("case", "list"), network.run_command("case", "list", "--closed"), sep="\n")
    relays = [network.get_relay(relay_id) for relay_id in range(1, relay_count + 1)]
    return [{key: relay[key] for key in ("id", "status", "total_paid", "deducted_pay", "forfeited_pay")}
            for relay in relays if relay["status"] != "active" or relay["deducted_pay"]]
