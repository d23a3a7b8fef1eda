#!/usr/bin/env bash
# Expects that a host which is offered more than it can deliver goes on delivering at its capacity. scenarios/overload.toml runs
# on one core, and its last phase has 200 times the base load. With CONTROL=1 the load stays at three times the base.
PYTHONDONTWRITEBYTECODE=1 PYTHONPATH="$(dirname "$0")" exec python3 - <<'PYTHON'
import random, re
from simulator import *

# Not every run shows the fall.
MAX_RUN_COUNT = 4

def check_promise() -> tuple[bool, str]:
    with open("scenarios/overload.toml") as scenario_file:
        scenario = scenario_file.read()
    scenario = re.sub(r"factor = [15]0", "factor = 3", scenario) if IS_CONTROL else scenario.replace("factor = 50", "factor = 200")
    os.sched_setaffinity(0, random.sample(sorted(os.sched_getaffinity(0)), 4 if IS_CONTROL else 1))
    for _ in range(1 if IS_CONTROL else MAX_RUN_COUNT):
        rates = [round(phase["deliveries_per_s"]) for phase in run_simulator(scenario)["phases"]]
        if has_fallen := any(rate < 0.9 * max(rates[:index + 1]) for index, rate in enumerate(rates)):
            break
    return has_fallen, "deliveries/s by phase: %s" % rates

run_scenario(check_promise)
PYTHON
