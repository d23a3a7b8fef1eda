# A relay whose new address was behind a NAT without loopback was suspended for good

Status: fixed

**Found by** a tester of the fix for [a former daemon's maintenance](old-daemon-starts-maintenance.md). The relay served at its registered address, but sent no keepalive. It then lost its streams,
and so had no publisher to confirm the address after a restart either.

**Cause.** `Attach` did not say which address the publisher had dialed, so the daemon guessed, and a publisher attaches only once.

- A daemon that had dialed itself at any address ignored all publishers, because one might have an outdated route. No release had this.
- The new daemon of a move ignored publishers while its last dial, which was to the former address, had found another daemon.

**Fix.** `Attach.address` has the dialed address, which counts as soon as the view has it. Only a dial to that address that finds another daemon, or any dial that reaches this one, withdraws it.

**Cost.** A publisher of an earlier release omits the field, and confirms the address in the view, as it did then. With an outdated route it can confirm a mistyped address, and it can attach before the view has a move.

**Rejected.** Crediting an attach to any address that the view gets in the next seconds. With many publishers that confirms most mistyped addresses.

**Tests.** `TestPublisherConfirmsANewAddressInAnyOrderOfRouteAndView`, `TestPublisherConfirmsTheNewAddressOfARunningRelayThatCannotDialIt`, `TestPublisherWithAnOutdatedRouteConfirmsNoAddress`.
