#!/bin/bash
# Expects that relays are paid up to the closure of their stream, also while one ledger node's clock is behind.
# Node 2's clock is an hour behind, and node 3 is down for 30 s. The sponsor closes the stream 20 s into that time.
# CONTROL=1 leaves the clock correct. Needs x86-64.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import ctypes
import struct

from court_network import *

OFFSET_S = 0 if IS_CONTROL else -3600
EPOCH_S = 60
DOWNTIME_S = 20
TOLERANCE_MS = 6000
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
    network.start_network(EPOCH_S, relay_count=3, has_sentinel=False)
    # The stream pays 1 for each millisecond, so its charge is the time for which its relays were paid.
    network.create_stream("quotes", relay_count=3, pay_per_epoch=EPOCH_S * 1000)
    network.start_publisher("quotes", messages_per_s=5)
    launch_time_s = network.launch_network()
    time.sleep(3)
    network.kill_daemons("ledger2")
    start_with_clock_offset(network, "ledger2")
    network.wait_until_ready("ledger2")
    time.sleep(2)
    network.kill_daemons("ledger3")
    time.sleep(DOWNTIME_S)
    served_ms = round((time.time() - launch_time_s) * 1000)
    close = network.start_process("close", "stream", "close", "quotes", "--sponsor-key", "sponsor.key", "--timeout", "60s")
    time.sleep(10)
    network.start_daemons("ledger3")
    if close.wait(90) != 0:
        raise SetupError(f"stream close exited with {close.returncode}")
    network.run_command("epoch", "wait", "--count", 2)
    paid_ms = sum(row["amount"] for row in network.query_json("sponsor", "statement", "--sponsor-key", "sponsor.key", "--by-stream"))
    return served_ms - paid_ms > TOLERANCE_MS, f"the relays served for at least {served_ms} ms, and were paid for {paid_ms} ms"

run_scenario(run)
PYTHON
