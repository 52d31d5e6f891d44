# A full disk failed a sound migration, and keys kept the 500

Found by a model tester, on real processes of 0.5.0.

- **How it showed.** On nearly full disks a read of an object of 3,000 rows got 500. A keyed write after room was made got it too, and so did its repeat once the object had migrated.
- **Cause.** The lack of room was turned into a handler's failure, which was given to every call for a minute.
- **Fix.** The migration waits as it does for a place, and its calls get 429 `disk_full`. One that was under way drops its staged rows, and its tenant's next begins a minute later.
- **Dropped.** Keeping the staged rows: they may be what has filled the disks, and would then refuse everybody's writes for good.
- **Cost.** Such an object answers no read until there is room. `roost status` shows it as waiting, beside the disks' alert.
- **Test.** `on_full_disks_it_waits_for_room_and_no_key_keeps_a_failure`.
