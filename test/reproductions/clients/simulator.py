"""Runs a scenario on real processes with bin/streamjury-sim."""
from cluster import *


def run_simulator(scenario: str) -> dict[str, Any]:
    """Returns the report of the scenario with that TOML text, whether or not it has violations."""
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = os.path.join(directory, "scenario.toml")
        with open(scenario_path, "w") as scenario_file:
            scenario_file.write(scenario)
        subprocess.run(["bin/streamjury-sim", "run", scenario_path, "--out", os.path.join(directory, "out")])
        with open(os.path.join(directory, "out/report.json")) as report_file:
            return json.load(report_file)
