"""A network of five relays and one stream, whose sponsor runs one or more issuers. With several, sponsor2 is the stream's home issuer."""
from court_network import Network


def register_issuers(network: Network, issuer_count: int) -> None:
    addresses = [network.get_address(f"sponsor{index + 1}", 7300) for index in range(issuer_count)]
    network.run_command("sponsor", "register", "--sponsor-key", "sponsor.key", "--service", network.keys["service"], "--issuer", ",".join(addresses))


def start_issuer(network: Network, index: int) -> None:
    name = f"sponsor{index + 1}"
    network.write_config(name, service_key="service.key", token_secret="token.secret", issuer_listen_address=network.get_address(name, 7300))
    network.start_process(name, "sponsor", "run", "-c", f"{name}.toml", "--issuer-index", index)
    network.wait_until_ready(name)


def start_issuer_network(network: Network, epoch_s: int, issuer_count: int, drop_percent: float = 0) -> None:
    """Starts no subscriber and does not launch. After SIGUSR1, relay 1 omits drop_percent of the batches, except for auditors."""
    network.build_tool()
    network.start_network(epoch_s=epoch_s, relay_count=5, has_sentinel=False)
    network.kill_daemons("sponsor1")
    register_issuers(network, issuer_count)
    for index in range(issuer_count):
        start_issuer(network, index)
    if drop_percent:
        network.kill_daemons("relay1")
        network.start_process("relay1", "drop", "-key", "relay1.key", "-address", network.get_address("relay1", 7200),
                              "-percent", drop_percent, "-serve-auditors", binary=network.tool)
    network.create_stream("scores", relay_count=5, pay_per_epoch=5 * epoch_s * 1000)  # 1 for each millisecond.
    network.start_publisher("scores", messages_per_s=50)
