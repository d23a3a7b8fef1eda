"""Runs a network as separate processes on loopback, for the reproductions of faults in verdicts and pay.

Run it from the root of a built checkout, in a network namespace of its own. KEEP=1 keeps the working directory.
"""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from typing import Any

from sitecustomize import check_threads

BINARY: str = os.environ.get("STREAMJURY", os.path.abspath("bin/streamjury"))
IS_CONTROL: bool = os.environ.get("CONTROL") == "1"
LEDGER_NODES: list[str] = ["ledger1", "ledger2", "ledger3"]


class SetupError(Exception):
    pass


def wait_until(condition: Callable[[], Any], timeout_s: float, description: str) -> Any:
    """Returns the first true result of condition."""
    deadline = time.time() + timeout_s
    while time.time() < deadline:
        if result := condition():
            return result
        time.sleep(0.1)
    raise SetupError(f"timeout of {timeout_s} s while waiting for {description}")


def sleep_until(unix_time_s: float) -> None:
    time.sleep(max(0.0, unix_time_s - time.time()))


class Network:
    """Each daemon has a name such as ledger1, relay4 or sponsor1, and a loopback address of its own."""

    def __init__(self) -> None:
        self.directory: str = tempfile.mkdtemp()
        self.tool: str = self.get_path("court_tool")
        self.keys: dict[str, str] = {}
        self.daemons: dict[str, subprocess.Popen[bytes]] = {}
        self.processes: list[subprocess.Popen[bytes]] = []
        self.environment: dict[str, str] = {**os.environ, "STREAMJURY_GENESIS": "genesis.json", "GOMAXPROCS": "2"}

    def get_path(self, name: str) -> str:
        return os.path.join(self.directory, name)

    def get_address(self, name: str, port: int) -> str:
        role = name.rstrip("0123456789")
        return f"127.0.{['ledger', 'relay', 'sponsor'].index(role) + 1}.{name[len(role):]}:{port}"

    def write_file(self, name: str, text: str) -> None:
        with open(self.get_path(name), "w") as file:
            file.write(text)

    def build_tool(self) -> None:
        subprocess.run(["go", "build", "-o", self.tool, os.path.join(os.path.dirname(__file__), "court_tool.go")], check=True)

    def run_command(self, *arguments: object, binary: str = BINARY) -> str:
        result = subprocess.run([binary, *map(str, arguments)], cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=120)
        if result.returncode != 0:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr[-600:]}")
        return result.stdout.strip()

    def query_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def run_owner_command(self, relay_id: int, *arguments: object) -> Any:
        return self.query_json("relay", *arguments, "--owner-key", "owner.key", "--relay-id", relay_id)

    def start_process(self, name: str, *arguments: object, binary: str = BINARY, group_id: int | None = None) -> subprocess.Popen[bytes]:
        with open(self.get_path(f"{name}.log"), "ab") as log:
            self.daemons[name] = subprocess.Popen([binary, *map(str, arguments)], cwd=self.directory, env=self.environment,
                                                  stdin=subprocess.PIPE, stdout=log, stderr=log, bufsize=0, group=group_id)
        self.processes.append(self.daemons[name])
        return self.daemons[name]

    def start_daemons(self, *names: str) -> None:
        for name in names:
            self.start_process(name, name.rstrip("0123456789"), "run", "-c", f"{name}.toml")

    def kill_daemons(self, *names: str) -> None:
        for name in names:
            self.daemons[name].kill()
            self.daemons[name].wait()

    def is_ready(self, name: str) -> bool:
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://{self.get_address(name, 9400)}/readyz", timeout=1).status == 200
        except OSError:
            return False

    def wait_until_ready(self, *names: str) -> None:
        wait_until(lambda: all(map(self.is_ready, names)), 60, f"/readyz of {names}")

    def generate_key(self, name: str) -> str:
        self.keys[name] = self.run_command("key", "generate", f"{name}.key")
        return self.keys[name]

    def write_config(self, name: str, **settings: str) -> None:
        settings |= {"data_directory": f"{name}.data", "monitor_address": self.get_address(name, 9400)}
        self.write_file(f"{name}.toml", "".join(f'{key} = "{value}"\n' for key, value in settings.items()))

    def start_network(self, epoch_s: int, relay_count: int, has_sentinel: bool = True, capacity: int = 0) -> None:
        """Starts three ledger nodes, one sponsor daemon and relays of equal stake. It does not launch the network."""
        for name in ("admin", "sponsor", "service", "owner", *LEDGER_NODES):
            self.generate_key(name)
        for member_id, name in enumerate(LEDGER_NODES, 1):
            self.write_file(f"{name}.json", self.run_command("ledger", "describe", "--node-key", f"{name}.key", "--id", member_id,
                            "--api-address", self.get_address(name, 7100), "--peer-address", self.get_address(name, 7101)))
            self.write_config(name, node_key=f"{name}.key")
        self.run_command("genesis", "create", "--name", "example", "--admin", self.keys["admin"], "--epoch", f"{epoch_s}s",
                         *[f"--account={self.keys[name]}=10000000000" for name in ("admin", "sponsor", "owner")],
                         *[f"--member={name}.json" for name in LEDGER_NODES])
        self.run_command("ledger", "init", "-c", "ledger1.toml")
        self.start_daemons(*LEDGER_NODES)
        self.wait_until_ready(*LEDGER_NODES)

        self.run_command("admin", "admit", "acme", self.keys["sponsor"], "--admin-key", "admin.key")
        self.run_command("sponsor", "generate-secret", "token.secret")
        services = {"issuer": self.get_address("sponsor1", 7300)} | ({"sentinel": self.get_address("sponsor1", 7301)} if has_sentinel else {})
        self.run_command("sponsor", "register", "--sponsor-key", "sponsor.key", "--service", self.keys["service"],
                         *[f"--{role}={address}" for role, address in services.items()])
        self.write_config("sponsor1", service_key="service.key", token_secret="token.secret",
                          **{f"{role}_listen_address": address for role, address in services.items()})
        self.start_daemons("sponsor1")
        for relay_id in range(1, relay_count + 1):
            self.join_relay(relay_id, capacity=capacity)
        self.wait_until_ready("sponsor1", *[f"relay{relay_id}" for relay_id in range(1, relay_count + 1)])

    def join_relay(self, relay_id: int, stake: int = 100000, capacity: int = 0) -> None:
        name = f"relay{relay_id}"
        self.generate_key(name)
        self.write_config(name, node_key=f"{name}.key", listen_address=self.get_address(name, 7200))
        proof = self.run_command("relay", "proof", "--node-key", f"{name}.key", "--owner", self.keys["owner"])
        self.run_command("relay", "join", "--owner-key", "owner.key", "--proof", proof, "--address", self.get_address(name, 7200), "--stake", stake,
                         *(["--capacity", capacity] if capacity else []))
        self.start_daemons(name)

    def launch_network(self) -> float:
        """Returns the Unix time, in seconds, at which the first epoch was seen."""
        self.run_command("admin", "launch", "--admin-key", "admin.key")
        wait_until(lambda: self.query_json("status")["epoch"], 30, "the launch")
        return time.time()

    def list_stream_relays(self, name: str) -> list[int]:
        positions = self.query_json("stream", "show", name, "--sponsor-key", "sponsor.key")["positions"]
        return [position["relay_id"] for position in positions if position["relay_id"]]

    def create_stream(self, name: str, relay_count: int, pay_per_epoch: int) -> None:
        """Returns once every position is filled. The stream's publisher key is NAME.key."""
        self.run_command("stream", "create", name, "--pay-per-epoch", pay_per_epoch, "--funding", 100 * pay_per_epoch, "--relay-count", relay_count,
                         "--sponsor-key", "sponsor.key", "--publisher", self.generate_key(name))
        wait_until(lambda: len(self.list_stream_relays(name)) == relay_count, 60, f"the relays of {name}")

    def start_publisher(self, name: str, messages_per_s: int) -> None:
        publisher = self.start_process(f"publisher-{name}", "publish", name, "--publisher-key", f"{name}.key")

        def write_lines() -> None:
            try:
                while publisher.poll() is None:
                    publisher.stdin.write(b"line\n")
                    time.sleep(1 / messages_per_s)
            except BrokenPipeError:
                pass

        threading.Thread(target=write_lines, daemon=True).start()

    def start_subscribers(self, name: str, count: int, withholding_limit: int = 0, sends_reports: bool = False, subject_prefix: str = "account") -> None:
        url = self.run_command("stream", "url", name, "--sponsor-key", "sponsor.key")
        self.start_process(f"subscribers-{name}", "subscribe", "-url", url, "-count", count, "-limit", withholding_limit,
                           f"-reports={sends_reports}", "-subject", subject_prefix, binary=self.tool)

    def block_relay_port(self, relay_id: int, nft_action: str = "reject with tcp reset") -> None:
        """By default resets every connection to the relay. Its own connections, and so its keepalives, still pass. Needs nft."""
        host, port = self.get_address(f"relay{relay_id}", 7200).split(":")
        rule = f"ip daddr {host} tcp dport {port} {nft_action}"
        subprocess.run(["nft", f"table ip partition {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"], check=True)

    def unblock_relay_port(self) -> None:
        subprocess.run(["nft", "delete table ip partition"], check=True)

    def get_relay(self, relay_id: int) -> dict[str, Any]:
        return self.query_json("relay", "show", "--relay-id", relay_id)

    def get_earnings(self, relay_id: int) -> dict[int, dict[str, Any]]:
        """Returns the rows of `relay earnings` by epoch."""
        return {row["epoch"]: row for row in self.run_owner_command(relay_id, "earnings")}

    def list_cases(self, relay_id: int) -> list[dict[str, Any]]:
        return self.query_json("case", "list", "--relay", relay_id)

    def close(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()
        if os.environ.get("KEEP"):
            print("directory:", self.directory)
        else:
            shutil.rmtree(self.directory, ignore_errors=True)


def run_scenario(scenario: Callable[[Any], tuple[bool, str]], network_class: type[Network] = Network) -> None:
    """scenario returns whether the promise is broken, and a summary. Exits with 1 if so, else 0, or 2 after a failed set-up."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    network = network_class()
    try:
        is_broken, summary = scenario(network)
        check_threads()
    except Exception as error:
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    finally:
        network.close()
    print(("broken: " if is_broken else "held: ") + summary)
    sys.exit(1 if is_broken else 0)
