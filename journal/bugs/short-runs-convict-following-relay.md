# A relay that a periodic `publish` command cannot reach loses over half of its pay

Status: open

**Found by.** An independent test of audits and verdicts.

**Promise.** A relay whose publisher link is cut takes the stream from its peers, so another party's connectivity does not convict it.

**Symptom.** The publisher's firewall rejected its connections to one relay, which everyone else reached. A `publish` command ran for 1 s every 4 s or 7 s
(`T` = 20 s, deadline 1 s). A jury found the relay down, and it lost 59% and 58% of six epochs' pay. With the same lines through one command it had no case
and lost nothing. With the default deadline, `T` = 100 s and a command every 11 s, it lost 32% without a case.

**Cause.** Between two commands every peer closes the follower's connection with `errNoPublisher` (internal/relay/feed.go). The follower then doubles its
delay up to a silence timeout, which is 47 s by default (`checkFollowerLocked` in internal/relay/follower.go). It fetches the next run only at the following attempt.

**Test.** test/reproductions/core/short-runs-convict-following-relay.sh.
