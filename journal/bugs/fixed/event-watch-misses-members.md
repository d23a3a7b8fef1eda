# `WatchEvents` never learns a change of members, and then hangs silently

Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** After the three members were replaced one at a time, the watch delivered nothing and returned no error.

**Cause.** The client refreshed its members only when a call ended, which a watch never does, and only every 10 minutes
unless its own node failed.

**Fix.** A client that receives events or makes calls requests the members every 5 s, unless a `Watch` supplies them.

**Wrong guesses and rejected options.** Refreshing on each event message with the old interval is not enough: a client of the
member that is replaced last sees no failure until all that it knows are gone.

**Cost.** One more query every 5 s from each active client without a `Watch`. Daemons and publishers have one.

**Test.** `TestBusyClientLearnsTheMembersWithoutAFailure` in client.
