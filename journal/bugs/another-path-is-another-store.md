# Another path to the same folder was taken for a new store

Covers `newcomer/backup-start-from-another-folder-makes-a-gap`. Found by a model tester that acted as a new user.

**How it showed.** `backup start ../store --keep 365d`, and later the same by its full path, left a gap, ended the feed and kept 30 days.

**Cause.** Addresses were compared as text, and kept their `..`.

**Fix.** An address has no `..`. A folder that is in use is known by its inode, and keeps the address that it has, which 0.5.0's nodes need. A store at a new address is asked for its own `--keep`.

**Not chosen.** Resolving every link: each machine may have its own link to the mount.

**Test.** `a_folder_is_the_same_store_by_any_path_and_keeps_as_long_once_it_has_moved`.

**Cost.** To change the path of a folder that is in use, stop the backup first.
