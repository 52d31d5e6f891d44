# A route confirmed a session's later writes, and did not make them

A model tester of the gateways found it.

**How it showed.** Five requests with one key and rising sequences each got 200, and the cart had one ticket.

**Cause.** The handler passes the key on, and nothing passed the sequence.

**Fix.** The router refuses the header with 400 `bad_key`, before the handler runs.

**Options.** To give every keyed write the sequence would apply a key of the handler's own, such as an order's number, once for each request. To give it only to the request's key would miss keys that are made from that, and could refuse a request only after its first write. Either would apply a write twice if its first copy had met a gateway of 0.5.0.

**Cost.** A client of one's own needs a key for each request to a route. Roost's clients always had that.

**Tests.** `a_sequence_is_refused_since_later_writes_would_pass_for_repeats_of_the_first`.
