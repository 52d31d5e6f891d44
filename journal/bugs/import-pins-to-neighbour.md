# An import pinned an object to the wrong site

Found in this round by a model tester of the operator's tools, and reported as `import-pins-to-neighbour`.

**How it showed.** An object was pinned to a site whose node had not joined yet. The import exited 0, and the object stayed pinned to a neighbour for good.

**Cause.** A site with no node was replaced by its nearest neighbour before the check that a pin's site exists.

**Fix.** A neighbour stands in only for an object that is not pinned. A pinned one is refused by name before its id is claimed, as the manual said.

**Test.** `an_object_that_is_pinned_to_a_site_with_no_node_is_refused_by_name`.

**Cost.** None.
