# Objects with dear calls overloaded a thread and were never found hot

**Who found it.** The model that fixed the bounce of hot objects, on a machine so busy that each call took 5 ms.

**How it showed.** Three objects stayed on one thread with nine calls in ten refused, and nothing moved. The script that counted moves therefore passed.

**Cause.** A call counted as 1 ms at most, in case it had been set aside. But handlers of up to 10 ms run on the shard's thread. Each object was served 70 times a second, and so had a heat of 0.07.

**Fix.** A call counts for what it took, up to 10 ms. A longer one counts as 1 ms, as before.

**Cost.** A pause of under 10 ms counts against the object whose call it meets. Smoothing spreads that out.

**Test.** `hot_threads::objects_are_parted_whose_few_calls_take_several_milliseconds_each`.
