# A follower missed that its list was replaced

An entry's mark was a hash of its value. A follower compared only the last one that it had passed. So after a delete or a restore, a list with an equal entry there went on as if it were the old one.
That is likely in a list of reactions or of "joined" notes.

| Option | Verdict |
|---|---|
| Chain the hashes | Exact, but each entry needs a second row, in every list whether it is followed or not. Old lists have none |
| Chain them, and store every 64th | A page would read up to 63 more entries, of any size |
| Put the object's life in each page | Snapshot copies hold only its data, and a delete starts no new life |
| One name for the list, changed by the first push after a restore | It would end a second time those who had begun again after the restore |
| **A name for each stretch of the list** | Built |

A list's first push, and its first after each restore, notes the position and the object's version. That version seeds the marks from there on. A follower whose entries a restore has left alone goes on.
It costs one row for each list, and each push one lookup of a row that few objects have. The page's form and both clients are unchanged.

A recovery that loses acknowledged writes starts no branch. There only the hash of the value tells.
