**Open.** Two of 3,000 simulated runs fail, both in or after a storm of clock steps.

Found by the simulator, among seeds 5000000 to 5002999 at b31e782e. Neither has a story yet, nor has been shown on real processes.

| Seed | How it shows | What is known |
|---|---|---|
| 5000582 | At 41.7 s a node leads with a time that is 3.5 days out | Five or six of six clocks step three times in a second, while two nodes crash and one is cut off. It is not traced. It may be [the lone setback](lone-setback-follows-a-jump.md) |
| 5000746 | One unkeyed write gets `unavailable` after all faults have healed | Its gateway sends it six times in 3 s, to two leaders in turn, and gets replies. The object serves other writes from that gateway meanwhile. We guess that its stamp is refused while its first try, which went to a node that had restarted, stays open |
