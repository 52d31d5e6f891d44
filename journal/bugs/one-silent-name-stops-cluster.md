One dead machine whose name got no answer kept a removed key valid, and stopped every write after a blink.

Covers `libraries/one-silent-name-stops-cluster`. Found by the model tester of libraries.

**How it showed.** Four or five of five healthy nodes went on taking a removed key's tokens. After the network had stopped for 4 s, every write got 503 until the name was answered. Clusters of IP addresses were not affected.

**Cause.** An urgent dial began a lookup every 250 ms. Each took one of 16 blocking threads, and could not be cancelled. Healthy peers' lookups, and all work on files, queued behind them.

**Fix.** `roost-dns` gives each name at most one lookup, on a thread of its own, and keeps its last answer. [Name lookups](../name-lookups.md) has the design and its costs.
The same mistake was in the round-trip survey, in Larkspur's payments and in the Rust client, and so in the command. All now use it.

**Tests.** `slow_names::a_removed_key_is_refused_though_a_dead_nodes_name_gets_no_answer` and `a_peer_is_dialled_at_its_last_address` fail without the fix.
`a_silent_name_has_one_lookup_and_delays_no_other` is the unit test. The tester's script, with glibc and its own name server, now gets 401 at all five nodes,
and all five write within a second of the blink's end.
