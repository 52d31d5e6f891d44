# After a schema rose, a plain export gave each idle list one more row

Found by a model tester of the operator's tools.

**How it showed.** The payments 100, 200 and 300 came out as 3, 100, 200 and 300.

**Cause.** The class's shape was used only if its schema was the object's, so the row with the list's length passed for an item. `roost get` and the console did the same.

**Fix.** All three use the shape whatever the schema. No deploy can change a field's layout, and the record keeps dropped fields.

**Cost.** None.

**Test.** `a_plain_export_has_just_the_items_of_a_list_that_awaits_a_migration`.
