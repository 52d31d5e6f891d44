# The feed hung when the database's machine went silent

Covers `connectors/feed-hangs-when-database-machine-dies`. Found by the model tester of connectors.

**How it showed.** The reader stayed on the dead connection for 945 s, and said nothing.

**Cause.** It set only keepalives, which Linux does not send while bytes await their acknowledgement.

**Fix.** Both ends set `tcp_user_timeout` to 30 s. Each host also gets its own 15 s to connect: a silent first host used to take the time of all.

**Test.** `a_silent_machine_is_given_up_though_bytes_are_in_flight_and_the_next_is_tried` checks the reader's settings. Dropping packets needs root, so only the tester's script does that.

**Cost.** An outage of the network of over 30 s now repeats the open transaction.
