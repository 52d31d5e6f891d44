# A second gateway crashed, though the first had told it of the crash

**Who found it.** CI, once, at a load of over 100: `a_client_that_tries_each_gateway_with_a_bad_address_restarts_only_the_first`. `a_call_that_crashes_in_any_way` had failed under load before, with its logs lost.

**How it showed.** The first node told its neighbours within 200 ms, well inside its patience, and let its client go. Three of them had logged the block. The fourth had logged nothing, not even its failed dials, and ran the client's call.

**Cause,** from those logs and the code. The teller takes the end of the connection as proof that the news was heard. But a node read the news, closed the connection, and only then went through what it had read. Its link thread lost its core in between, while a client thread ran on.

**Fix.** News of blocks is heard as it is read, before the connection is closed.

**What is left.** A neighbour that is silent for over 500 ms is still not waited for.

**Test.** That test, which shows it only when the thread is stopped at that point. No test forces that.
