# An import into the live cluster refunded an order that stayed sold

Found by a second model tester of the operator's tools, and reported as `live-import-refunds-sold-order`.

**How it showed.** An export caught an order in `paying`. The order was sold and its checkout deleted. The export was then imported into the same cluster, to get something else back. The import failed for the hall,
which was in use, but had already started the checkout. Its sale was refused, so it refunded a seat that stayed sold.

**Cause.** The last pages, which start work, were sent whatever had been left out. Work from the cut then ran against objects that were not from it. The tester suspected the same of a fresh cluster: a restored message goes
to a cart that is in use, and is lost when that cart is deleted as the error advises. A message could also create an object that had been refused a place.

**Fix.** If any id of the file is neither restored nor claimed, objects with work get no last page. They are named and withdrawn, so their ids are free and a later run restores them whole. To withdraw one, an empty object of
a made-up file takes it over, which d031bd6 understands too. `--start` names objects that the operator wants all the same. Without it, a hall with a hold could never be restored into a live cluster.

**Considered.** Leaving them claimed suits a fresh cluster, but in a live one the ids would answer 503, and exports fail, for good. Checking every id first would take a call more for each object, and still race with clients.
Holding back only messages and effects fails since a timer can send either. A record of the restore in the ledger could refuse clients during an import, but says nothing of objects that were there before.

**Tests.** `no_work_of_the_cut_starts_beside_objects_that_are_not_from_it_unless_it_is_named`. `an_object_that_is_refused_strands_no_other` expected a hall to start beside a missing object, and now expects that only with `--start`.

**Cost.** One object that is left out keeps out all that have work, until its cause is removed or they are named. Their ids answer 503 while the import runs.
