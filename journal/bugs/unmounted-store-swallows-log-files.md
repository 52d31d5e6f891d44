# A bare mount point swallowed a log file, or passed for an empty store

Found by a model tester of disks and the continuous backup.

**How it showed.** The store was unmounted for 0.3 s under load. A node wrote a log file into the mount point and counted it as shipped, which left a gap of up to a minute. And a store that was away for 70 s
raised the alert for a gap, though it had none.

**Cause.** The store's identity was checked before a shipment, and files were then written by path, with any missing folders. A review made no check, and a missing folder listed as empty.

**Fix.** Each write opens the folder, finds the identity through that handle, and writes through it. Each listing makes the same check.

**Rejected.** Checking again after the upload: the mount can be back by then, and the stray file still fills the disk below it.

**Cost.** A few more system calls for each file.

**Test.** `a_bare_mount_point_is_neither_written_nor_taken_for_an_empty_store`.
