# An effect that blocked ran a second time where its object had gone

**Found by** a model tester of operations, as `blocked-effect-spends-no-attempt`. An earlier fix had brought its four runs down to two.

**How it showed.** An effect with one attempt blocked its thread for 15 s. It began again after 10 s, with no fault.

**Cause.** A node keeps its own runs of an effect apart. But a plain id's first write runs at its registrar, and the object then moves. Its new owner knew nothing of the run, and took it for lost.

**Fix.** From 3 s before the next run is due, the node says every 3 s that the run goes on. That follows the object as a result does, and puts the next run off by 6 s. It needs wire 7.

**Dropped.** To report the timeout from another thread would spend the attempt on time. But the handler would still be running, and could act after its callback had heard of the failure.

**What is left.** If the first node loses its shard, nobody hears from it, and the effect runs again as after a crash.

**Test.** `an_effect_that_blocks_past_its_timeout_is_not_run_again_where_its_object_has_gone`.
