# `roost status` and `/readyz` misjudged metros that were cut apart

Found by a model tester of metros, on real processes.

| How it showed | Cause | The fix |
|---|---|---|
| With London cut from Frankfurt, 14 ms away, status said "healthy" | One node spoke for each region, and a region can have several metros | One speaks for each metro |
| With the most central metro cut off, it never said `PARTITIONED` | A speaker's wide shard had to serve, and those stop on the side that is cut off | Only its own site's shards have to |
| With a metro's outgoing links down, `/readyz` failed there for 15 to 20 s, though it served | A node was not ready if any one leader did not hear it | It is ready while any shard commits and hears it |
| By reading, status said "healthy" above its warning that writes were lost | `healthy` ignored that | It does not, until the operator deletes what was set aside |

**Cost.** Status sends a probe for each pair of metros, where it sent one for each pair of regions.

**Tests.** `status_tells_of_a_cut_between_two_metros_of_one_region`, `a_node_is_in_touch_while_its_own_metro_hears_it` and `a_node_with_writes_that_the_recovery_lost_sets_them_aside_and_says_so`.
