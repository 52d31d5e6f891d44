# After a short cut, a node's places stayed taken by effects that never ran

Found by a model tester that checked its record of clients' requests.

- **How it showed.** A leader was cut off for 4 s, and before it stepped down a call started 1,100 effects with a timeout of ten minutes. The call never applied. Once the lead was back, the node showed 1,024 effects running, and another object's effect had not begun after 45 s.
- **Cause.** A run takes its place as it is logged, and its result frees it. A leader that stepped down dropped the runs that were not committed, so only their timeouts freed their places.
- **Fix.** It frees them as it steps down.
- **Left, by reading.** A run that gets no thread within 10 s, or whose build is not admitted, still keeps its place until its timeout.
- **Test.** The story `a_deposed_leader_frees_the_places_of_runs_that_never_began`.
