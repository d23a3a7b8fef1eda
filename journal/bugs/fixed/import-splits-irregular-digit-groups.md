# An import reads an unquoted `1,50,000` as 1

Status: fixed

**Found by** an independent test of the ledger and the commands.

**Symptom.** Under `name,pay_per_epoch,funding,notes,owner`, the row `scores,1000,1,50,000,,` creates a stream with a funding of 1, although it has two cells more than every other line.
`1500,000` gives 1500 in the same way, while `150,000` is refused. Commit a889453 has the fault too.

**Cause** (read). `checkSplitNumbers` (internal/streamlist) considers only what `digitGroupsPattern` matches: up to three digits, a comma and exactly three more. Ignored columns take the other groups.

The check also refused the valid row `x,100,500,hello` beside a shorter one, although a join would make `hello` its funding. It missed a split number in an ignored column before a setting.

**Fix.** The check joins any run of digit cells, in any column up to the last setting, and parses the row that results, with any further joins. It refuses the row if that reading is valid too and there is
evidence of a shift. For Western and Indian groups the evidence is as before: a leading zero, a number in a later note, or a row longer than another line. Other groups need a last group of zeros, or a longer row
together with a last group of three digits or a numeric note. Zeros after a setting need no valid reading.

**Rejected options.** The same evidence for all groups refuses `a,1000,5000,007` under a column of cost centers, as a spreadsheet saves it. Refusing any two numbers in a longer row refuses nearly every file with trailing commas.

**Cost.** More rows that are longer than another line are refused, such as `a,10,5000,250,` under `deadline_ms`. `1,5000` or `2,5` before a setting is still two values.

**Test.** `TestSplitNumberIsRefusedWhateverItsGroups` and `TestRowWithOneValidReadingIsAccepted` in internal/streamlist.
