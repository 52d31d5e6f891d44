# An unread HTTP/2 watch of small updates was never closed

Known from reading, as a gap in [the fix for unread answers](http2-non-reader-never-closed.md).

**How it showed.** A client opened a watch and gave it no window. After 90 s it still had its connection and its watch, against the manual's 30 s.

**Cause.** Only bodies of over 2 KiB were followed, and the kernel sees nothing wrong with a client that reads its socket.

**Fix.** hyper asks for no more of a body that has no window. So an event counts as on offer until the next is asked for, and a connection that takes
none for 30 s is closed.

**Not chosen.** One count for events and large bodies would let a watch's heartbeats excuse unread answers. If events renewed no time, one slow
watcher behind a proxy would close the connection of all the others.

**Cost.** Two readings of the clock for each event over HTTP/2, not measured. A client of d031bd6 that leaves all its watches 2 MiB behind for 30 s loses
its connection. One unread watch beside another that is read still stays, within the limit on watches.

**Test.** `an_http2_watch_of_small_updates_is_closed_if_unread_and_kept_if_read` failed before the fix. It waits out the real 30 s.
