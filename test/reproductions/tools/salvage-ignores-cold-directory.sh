#!/bin/bash
# The surviving disks are mounted at other paths for a salvage. CONTROL=1 keeps the cold volume's path.
source "$(dirname "$0")/lib.sh"
create_cold_history 1
for id in 1 2 3; do stop_node $id; done
is_control || { mv cold rescued; sed -i 's|"../cold"|"../rescued"|' host1/ledger.toml; }
run_cli ledger salvage -c host1/ledger.toml --out host1.backup >/dev/null || report_fault "ledger salvage does not use cold_directory, which holds every file"
echo "salvaged"
