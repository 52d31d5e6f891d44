# A later sequence cut a key's lifetime, and a repeat applied twice

Report: `objects/sequence-shortens-key`. Found by the model tester of objects.

- **How it showed.** A session made a deposit, whose key lasts 24 hours, and then set a label, whose key lasts 15 minutes. The deposit came again 16 minutes later, and applied again.
- **Cause.** A session has one record, which is all that refuses its lower sequences. Each write replaced it, and filed it by its own method's lifetime alone.
- **Fix.** A record that replaces another stays in that one's generation if this lasts longer. So do the records of a `DELETE`, a placement order and an import.
- **Test.** `lifetimes::sessions` in `roost-sim`, in simulated time.
- **Dropped.** Filing the record anew with the time that the old one had left. That is another lifetime at each write, so it can open new generations, of which an object has
  eight at most. It is done only for a key of disk format 1 or 2, whose generation takes no new ones.
- **Cost.** Such a record stays for the longer lifetime. The script takes 17 minutes, and was not run again.
