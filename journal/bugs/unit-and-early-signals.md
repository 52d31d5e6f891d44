The systemd unit could start a node before its disk was mounted and restarted a removed node for ever, and SIGHUP ended a node in its first moments.

Covers three items of `libraries/by-reading`. Found by the model tester of libraries.

| How it showed | Cause | Fix |
|---|---|---|
| A node could start on an empty mount point (read) | No `RequiresMountsFor` | It names `data/`, which covers a mount there or anywhere above. The node's folder alone would miss a disk mounted at `data/` |
| A removed node or a refused build started every second (read) | `Restart=always`, and every failure to start was status 1 | These exit with 78, which the unit does not restart |
| SIGHUP killed a node in its first 10 ms, and SIGTERM until its disk was open | The handlers were set with the runtime | They are set as soon as the command line is parsed. Until the node runs, SIGTERM exits with 0 at once |

**Rejected.** `RestartPreventExitStatus=1` keeps the documented status, but would give up on a port, an address or a lock that is busy for a moment. A limit on starts
would give up on a full disk. Holding an early SIGTERM until the disk is open would hold it for ever if the disk hangs.

**Cost.** Those exits changed from 1 to 78. One more dependency, `signal-hook`.

**Left.** A signal between `exec` and the parsing of the command line still kills, and the unit then restarts the node. A disk or `charter.json` of an unknown format still exits with 1.

**Tests.** `supervision.rs`. No test runs systemd.
