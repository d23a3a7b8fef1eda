# What a command's exit code says

A transfer whose output went to a full disk paid, exited with 1, and paid again on the documented retry. Some commands wrapped
their later errors in "the transaction was applied", one call site at a time, and this one had been missed.

| option | result |
|---|---|
| Wrap the missing site | The next command forgets it, and the exit code still says to retry. |
| A new exit code for "applied, but not shown" | A script that retries on any failure still pays twice. |
| Exit with 0 and say so on standard error | Chosen. The session records whether its latest transaction was applied, and one place decides. A script that captures the output gets none, which is the lesser harm. |

Looking for the same kind found three more:

- A closed pipe killed the command with SIGPIPE after it had paid.
- Two `relay update` commands each read the record and wrote all of it back, so one undid the other and both exited with 0. The
  transaction now names the fields that it keeps.
- Two `stream import` commands each printed the cost of their plan, and only one paid it. Returning the cost in the result would
  enlarge every stored result. Each order states its expected cost instead, and the loser gets a conflict.

For daemons, ignoring SIGPIPE fixes a log reader that exits, but not one that stalls: once the pipe is full, every goroutine that
logs blocks. Their log now passes through a bounded queue that counts what it drops.
