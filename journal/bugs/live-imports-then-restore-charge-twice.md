# Imports into the live cluster make a later restore lose track of a charge

The model tester of the restore fixes found it, on real processes of 9046093. d031bd6 charges twice here.

**How it showed.** After an export, a file of one register was imported twice into the live cluster while the hall sold. An order was sold, the export restored, and the
order sent again. It ended `failed: declined` with a good card, and its first charge stood. It held without the live imports.

**Cause.** Every import raises every object's version, and the hall took each such jump for a restore. The old hall paid under count 2 and refunded 0 and 1. The restored
one counted 1, refunded only 0, and charged the refunded reference 1. The guess that a false restore "only costs refunds of unused references" was wrong.

**Fix.** The hall no longer reads restores from its version. `Turn::restored_from` gives the id's last import receipt, which was already stored and moves with the object.
Only an import of that very id changes it. Unique names alone would not have done: the old hall would have taken one that the file lacks.

**Cost.** The receipt is read only by turns that ask. Not measured. The checkout was [mended later](live-import-fails-good-orders.md).

**Test.** `imports_of_other_objects_do_not_hide_a_charge_from_a_later_restore`, in `stories/repeated_effects.rs`.
