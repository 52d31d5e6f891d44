# A kept connection failed a `GET` of a healthy service

A model tester found it.

**How it showed.** A service closed idle connections after 2 s, and each request that crossed the closing failed.

**Cause.** Connections were kept for a fixed 4 s, and nothing that had been written was sent again.

**Fix.** A connection is not used in the last second that `Keep-Alive` announces. A read that meets the end of a kept connection, or a 408 on one, is sent once more on a new one, as browsers do.

**Cost.** A service may get such a read twice. A write that crosses an unannounced closing still fails, since it may have been received.

**Tests.** `a_read_that_crosses_the_closing_of_a_kept_connection_is_sent_once_more` and `a_connection_is_not_used_in_the_last_second_that_its_server_has_announced`.
