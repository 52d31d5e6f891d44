# A socket watch lived on after a first error, and ignored `min_version`

Found in this round by a model tester of the clients, and reported as `socket-watch-lives-after-first-error`. `min_version` was one of its leads.

**How it showed.** A watch resumed with a current `after`, so nothing was sent, and then its node was cut off. Its first frame was `unavailable`, which means that a watch did not start, and yet updates followed
the heal. A client that believed the manual leaked one of its user's 100 watches. A watch with `min_version` was sent older versions.

**Cause.** The node counted a watch as started once it had an answer, sent or not. The socket parsed `min_version` for every command, and used it only for calls.

**Fix.** A watch whose first frame is an error, other than a 409, ends. That covers a method that fails at the first new version too. Streams and sockets work out their least version in one function.

**Rejected.** A frame that says "started", or that a stall is over: the last release's clients would take it for an update.

**Tests.** `a_resumed_socket_watch_whose_first_answer_is_a_stall_has_ended` and `a_socket_watch_shows_nothing_below_its_min_version`.

**Cost.** None. Both of Roost's clients already began a new watch after `unavailable`.
