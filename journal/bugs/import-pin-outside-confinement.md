# After `roost remove --site`, no cluster could import the export

Found by a third model tester of the operator's tools.

**How it showed.** An object was pinned to one site and confined to six. A neighbour was added and the site removed. Every later export had the pin at the neighbour, outside the confinement. The import refused it with
`no_place`, and so held back every object with work.

**Cause.** A removed site's shards get the nearest site as their anchor, whatever their confinements, though their copies stay inside. The export writes that anchor as the pin.

**Fix.** The import moves such a pin to the nearest site of the confinement that has a node. Mending the export instead would not help the files that exist.

**What stays.** In the old cluster, `inspect` still names the neighbour.

**Cost.** None.

**Test.** `a_pin_outside_its_confinement_is_restored_inside`.
