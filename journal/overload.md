# Goodput past saturation

## Problem

With `scenarios/overload.toml` on one core, deliveries fell from 6,700 a second at 10 times the base load to 3,300 at 50 times, and had not
recovered 40 s after the load ended. Work is spent for each batch, and batches held one message. Lateness then caused dials, duplicate feeds
and repairs, which caused lateness. [Earlier attempts](subscriber-overload.md) used late acknowledgements as the signal, which a pause of 1 s also gives.

## Model

1. **A relay measures its queue delay:** four times a second, the time from a timer to a task on each event loop. It states the mean of the last eight
   but the longest in each acknowledgement. A pause is one sample, so it changes nothing.
2. **The publisher spaces a stream's batches** by 32 times the delay that a majority of its relays states, and by at most half of the deadline. The rule is proportional and has no
   memory, so it ends with the overload. A minority cannot slow a stream, and no relay slows another stream.
3. **An overloaded subscriber process handles events in the order of arrival,** two for each processor at a time. A timeout thus waits behind the frame that answers it, and the
   application does not wait behind thousands of readers.
4. **It paces the dials that only suspect a relay,** while an event waits over 100 ms. A closed connection, a proven omission and a subscription's start dial at once.

A page needs neither 3 nor 4: its event loop is already in order, and it has few subscriptions.
