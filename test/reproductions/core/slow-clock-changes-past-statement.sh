#!/bin/bash
# Expects that the statement of a past period never changes, also on a ledger node whose clock is 30 s behind.
# The commands reach only that node. CONTROL=1 leaves its clock correct. Needs nft and x86-64.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import ctypes
import struct

from court_network import *

OFFSET_S = 0 if IS_CONTROL else -30
ATTEMPT_COUNT = 12
PTRACE_TRACEME, PTRACE_DETACH, AT_SYSINFO_EHDR = 0, 17, 33

def start_with_clock_offset(network: Network, name: str) -> None:
    """Replaces clock_gettime in the new process's vDSO. The program file and the host's clock stay unchanged."""
    libc = ctypes.CDLL(None)
    libc.getauxval.restype = ctypes.c_ulong
    function_offset = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value - libc.getauxval(AT_SYSINFO_EHDR)
    with open(network.get_path(f"{name}.log"), "ab") as log:
        process = subprocess.Popen([BINARY, "ledger", "run", "-c", f"{name}.toml"], cwd=network.directory, env=network.environment,
                                   stdout=log, stderr=log, preexec_fn=lambda: libc.ptrace(PTRACE_TRACEME, 0, 0, 0))
    network.processes.append(process)
    network.daemons[name] = process
    os.waitpid(process.pid, 0)
    with open(f"/proc/{process.pid}/auxv", "rb") as auxiliary_vector, open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(dict(struct.iter_unpack("QQ", auxiliary_vector.read()))[AT_SYSINFO_EHDR] + function_offset)
        # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end; add qword [rsi], OFFSET_S; end: ret
        memory.write(bytes.fromhex("b8e40000000f0585ff7507488106") + struct.pack("<i", OFFSET_S) + b"\xc3")
    libc.ptrace(PTRACE_DETACH, process.pid, 0, 0)

def run(network: Network) -> tuple[bool, str]:
    network.start_network(epoch_s=600, relay_count=0, has_sentinel=False)
    network.launch_network()
    network.kill_daemons("ledger2")
    start_with_clock_offset(network, "ledger2")
    network.wait_until_ready("ledger2")
    rule = "ip daddr { 127.0.1.1, 127.0.1.3 } tcp dport 7100 reject with tcp reset"
    subprocess.run(["nft", f"table ip api {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"], check=True)
    changed_count = 0
    for _ in range(ATTEMPT_COUNT):
        end_time_s = int(time.time()) + 1
        sleep_until(end_time_s + 0.05)
        query = ("account", "movements", network.keys["owner"], "--to", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(end_time_s)))
        first_movements = network.query_json(*query)
        network.run_command("account", "transfer", "--from", "admin.key", "--to", network.keys["owner"], "--amount", 1000)
        changed_count += network.query_json(*query) != first_movements
    return changed_count > 0, f"{changed_count} of {ATTEMPT_COUNT} past periods gained a transfer that was sent after their first statement"

run_scenario(run)
PYTHON
