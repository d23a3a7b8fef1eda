# A retry that follows the command's own advice pays twice

Status: fixed

Found by: independent test of the commands and books.

**How it showed.** A transfer was applied and exited with 5, and the ledger stayed down. Each retry promised another 50 minutes.
One 25 s after such a promise paid 1,000,000 again.

**Cause.** Each attempt signed a new expiry and printed a relative deadline, but the ledger forgets a request at the expiry of the
last copy that it recorded.

**Fix.** A generated key ends with its expiry. Every attempt signs that expiry and prints it, so the ledger refuses the request
from the moment at which it may forget it. The command then exits with 2 and points to `account movements`.

**Rejected and failed attempts.** Exit 3 for the refusal would say that nothing changed, and exit 5 would keep a retry loop going
for ever. Appending an expiry to a key that the user chose is unsafe: a second use of the bare key would print a later deadline,
which is the same bug. For those keys the advice counts from the first use.

**Cost.** Generated keys are 25 characters longer. A repeat with one needs no history record and no fee.

**Test.** [`TestRetriesKeepTheDeadlineOfTheirRequestKey`](../../../internal/cli/request_key_test.go),
[`TestInterruptedPaymentIsAppliedOnceWhenRepeatedAsAdvised`](../../../internal/cli/request_key_test.go).
