# One chance failure of a watched method was kept

Found by a model tester of streams.

**How it showed.** A TypeScript method ran near the sandbox's limit on time. After one watched run had failed, 0 of 60 new watches at that node succeeded, against 35 of 60 snapshot reads.

**Cause.** A watch settled on any result, as if that depended only on the rows read. All its watchers share that result. A polled watch kept an owner's failure in the same way.

**Fix.** A watch whose handler has failed does not settle. It runs or polls again after a pause that doubles from 0.1 s to 3 s.
A review suggested a new kind of failure for exhausted resources. That would change the wire, and a panic can be by chance too.

**Cost.** A method that always fails runs every 3 s, or [less often if its tenant has many](fixes-to-watches-cost-too-much.md), and at each version, for as long as it is watched. One who starts to watch during a pause still gets the last run's failure.

**Test.** The story `a_watch_whose_method_failed_by_chance_gets_its_answer_though_nothing_changes`.
