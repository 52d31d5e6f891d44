# A list's page cost more than a turn may take

Found by a model tester, whose part was lists, events and watches.

**How it showed.** A TypeScript whiteboard had 600 strokes of 170 pairs of numbers each. About half of its late followers got 500, since a page passed 35 ms of CPU time. An entry that was nested 118 levels deep made its page fail too.

**Cause.** A page was bounded in bytes, but its cost in the sandbox follows its number of values: here 130,000. And a page puts each entry three levels deeper.

**Fix.** In the sandbox a value counts as 32 bytes, so a page has about 8,000 at most. What is read or returned may be three levels deeper than what is stored.
One entry may have taken a whole turn to store, and takes longer to read. So a read-only turn whose page counts for over 64 KiB gets five times the time.

Our first guess was 16 bytes, and more time only past 384 KiB. We then stored the largest array that a turn would take, of eight kinds of item, and read its page, in a debug build on a busy machine.
Two failed: 9,251 objects of one member cost as much as 58,641 integers. With the present numbers all eight are read. A page's cost still depends on the machine, so this is a wide margin and no proof.

| Other option | Against it |
|---|---|
| Followers halve a limit after a failure | Deployed methods take no limit, and one entry cannot be halved |
| Refuse large entries | Those that are stored already could still not be followed |

**Cost.** Pages of such entries are shorter, and so is the end that followers watch. One read may hold a thread for 175 ms.

**Tests.** `pages.test.ts`, which counts entries and times nothing.
