"""A network whose relay 1 can have public addresses behind a NAT without loopback."""
from network import *

EPOCH_S = get_setting("EPOCH_S", 20)


class NatNetwork(RelayNetwork):
    """RELAY_BINARY selects the program of relay 1, and GENESIS_BINARY the one that creates the genesis file."""

    def run_command(self, *arguments: object, binary: str = BINARY) -> str:
        return super().run_command(*arguments, binary=os.environ.get("GENESIS_BINARY", binary) if arguments[0] == "genesis" else binary)

    def start_daemons(self, *names: str) -> None:
        if names not in (("relay1",), ("relay101",)):
            return super().start_daemons(*names)
        self.start_process(names[0], "relay", "run", "-c", f"{names[0]}.toml", binary=os.environ.get("RELAY_BINARY", BINARY), group_id=RELAY_GROUP_ID_BASE + int(names[0][5:]))

    def start_streaming(self) -> None:
        """Starts seven relays on one stream, and a substitute."""
        self.build_tool()
        self.start_network(EPOCH_S, 7)
        self.create_stream("scores", 7, pay_per_epoch=700000)
        self.join_relay(8, stake=100000)
        self.start_steady_publisher("scores", 10)
        self.start_subscribers("scores", 21, sends_reports=True)
        self.launch_network()

    def forward_address(self, public_host: str, daemon_id: int, has_loopback: bool = False) -> str:
        """Returns a public address that leads to the daemon for everybody except, unless has_loopback, itself."""
        table = "nat" + public_host.replace(".", "_")
        subprocess.run(["nft", f"table ip {table} {{ chain output {{ type nat hook output priority -100; ip daddr {public_host} tcp dport 7200 dnat to {self.get_relay_host(daemon_id)}; }}; }}"], check=True)
        if not has_loopback:
            rule = f"meta skgid {RELAY_GROUP_ID_BASE + daemon_id} ip daddr {public_host} {os.environ.get('NAT_ACTION', 'drop')}"
            subprocess.run(["nft", f"table ip {table} {{ chain loopback {{ type filter hook output priority -150; {rule}; }}; }}"], check=True)
        return f"{public_host}:7200"

    def describe_relay(self) -> tuple[bool, str]:
        relay = self.get_relay(1)
        return relay["absent"] or relay["status"] != "active", f"{relay['status']}, with absent {relay['absent']} and {relay['stream_count']} streams"
