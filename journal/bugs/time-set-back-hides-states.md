# Setting the time back hid states in the backup

The nodes begin a new run when the cluster's time is set back, and a time meant the last run that had begun by then. So the old run's files were all there, but no command could name the states after the new time.

| Option | Verdict |
|---|---|
| Fall back on the old run for a time that the new one has not reached | The same command would give another state an hour later |
| A `--run` option | A time that is copied from `history` without it would restore the wrong state |
| **The run is part of the time: `TIME@RUN`** | Built. Every time that a command prints of such a run has the suffix |

`backup status` lists those times, and a command that is given a time that came twice says how to name the other. `the_backup_follows_the_time_when_it_is_set_back` reads, exports and restores one.
