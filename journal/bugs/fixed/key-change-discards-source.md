# Replacing the publisher key discarded a durable source's messages

Status: fixed

Found by a tester of the gateway. All 100 messages between `stream update --publisher` and the restart were terminated, and a work queue deleted them.

**Cause.** The gateway listed only the streams of its own key, so a stream with another key counted as absent.

**Fix.** It lists the open streams of the sponsors that have used its key. A message for one with another key stays in the source, and the gateway
exits with 1. A key without any stream, as after a supervisor's restart with the old one, compares with every sponsor's names.

**Cost.** A stray message for a stream that `--publish` selects, but another key publishes, stops the gateway until the selection or the source is
corrected.

**Wrong guesses.** Remembering the sponsor from the start is not enough, because the restarted gateway has nothing to remember. The first version also
exited with 4, the code of an unknown stream.

**Test.** `TestInputHistory/KeyChange`, `TestOneListingAnswersEveryEarlierMessage`.
