**Open.** One dead machine whose name gets no answer keeps a removed key valid, and stops every write after a blink.

Covers `libraries/one-silent-name-stops-cluster`. Found by the model tester of libraries.

**How it shows.** Four or five of five healthy nodes went on taking a removed key's tokens. After the network had stopped for 4 s, every write got 503 until the name was answered. Clusters of IP addresses are not affected.

**Cause.** An urgent dial begins a lookup every 250 ms. Each takes one of 16 blocking threads, and cannot be cancelled. Healthy peers' lookups, and all work on files, queue behind them.

**A fix.** At most one lookup for each name, off the threads that files use, and keep each peer's last address.

**Test.** `known_bug_a_removed_key_is_refused_though_a_dead_nodes_name_gets_no_answer`. It leaves out the blink, which has the same cause.
