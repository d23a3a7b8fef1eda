# A repeated `relay join` bonded a second stake to a replaced key

Status: fixed

Found by an independent test of the commands.

**How it showed.** `relay join`, `relay replace-key`, and the same `relay join` again gave a second relay with the leaked key.

**Cause.** The ledger forgot a replaced node key, and the key's join proof never expires.

**Fix.** Rules 3 remember each replaced node key, and reject a join or a replacement with one. Their activation adds each relay's last
replaced key, which is the only one that rules 2 kept.

**Cost.** 32 bytes of state for each replacement. A relay cannot return to an earlier key.

**Tests.** `TestReplacedNodeKeyCannotReturn`, `TestRules3RetireTheKeysThatRules2ReplacedLast`.
