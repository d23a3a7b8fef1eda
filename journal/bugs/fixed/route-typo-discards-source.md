# A route to a stream outside `--publish` destroyed the source's messages

Status: fixed

Found by a tester who used the product as a customer would. All 200 messages of the route were terminated.

**Cause.** Nothing compared routes with `--publish`, and a message for an excluded stream is terminated.

**Fix.** A route that can lead to no selected stream is refused at the start.

**Cost.** A configuration with such a route no longer starts. A route with a placeholder that also leads to excluded streams still terminates their
messages, with an error.

**Wrong guesses.** Exiting at each such message would make one stray symbol a crash loop.

**Test.** `TestInputHistory/RouteOutsidePublish`, `TestRouteMustLeadToPublishedStream`.
