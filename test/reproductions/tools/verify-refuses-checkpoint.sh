#!/bin/bash
# Expects that `verify --checkpoint` accepts an export that contains the checkpoint. CONTROL=1 uses --extends instead.
binary=${STREAMJURY:-$PWD/bin/streamjury}
export_file=verifier/testdata/v2.export
report=$("$binary" verify "$export_file" --json) || exit 2
known=(--checkpoint "$(jq -r '"\(.record_count):\(.checkpoint_root_hash)"' <<<"$report")")
[ "${CONTROL:-0}" = 1 ] && known=(--extends "$export_file")
if errors=$("$binary" verify "$export_file" "${known[@]}" 2>&1 >/dev/null); then
  echo "held: verify accepted ${known[0]}"
else
  echo "broken: verify ${known[0]} exited with $?: $errors"
  exit 1
fi
