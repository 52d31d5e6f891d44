# A page that was sent again widened a confinement

Found by a fourth model tester of the restore fixes. It was a gap in [an earlier fix](import-lifts-confinement.md).

**How it showed.** The import's gateway was killed and restarted. 128 of 280 ids that were confined to five sites ended with the file's seven, and had rows outside the five. Pins moved too.

**Cause.** A constrained object's first record is three requests: a claim, an order to place it, and the rows. The owner knew the import's order only by the object's having no rows.
When the record came again after its rows, the order was served as an operator's, which may widen anything.

**Fix.** The owner knows the import's order by its caller, which is Roost itself. It narrows while the object is at its claim, and does nothing after that. That also covers a late copy
that comes after the last page, and a claim on an id that still had a row from its earlier life.

**Rejected.** Having the gateway skip the order after a repeated claim needs a new answer, and misses the late copy. Ignoring every order during an import would ignore an operator's.

**What stays.** An owner on d031bd6 widens as it always did. **Cost.** None known: no message changes.

**Test.** `a_page_that_is_sent_again_widens_no_confinement_and_moves_no_pin`.
