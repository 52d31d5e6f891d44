# Expiry dropped a timer that kept returning an error

Report: `tenant/known/k7-errored-timer-dropped`, K7. The manual named it, and the model tester of tenants' code showed it on real processes.

- **How it showed.** A payout's timer refused for 6 s while a bank was closed. Its object expired after 4 s, so it never paid, and it left `roost failed` without a word.
- **Cause.** Only work that blamed the build put an expiry off. That was meant, so that a timer which always refuses would not keep its object for ever. But an error means "try again".
- **Fix.** Any failed work that is still being tried puts the expiry off, in a cluster and in `World`. That also keeps a refusing callback from being ended by an emptied object.
- **Tests.** `a_timer_that_keeps_refusing_keeps_its_object_until_it_succeeds` in `roost-sim`, which replaces a story that asserted the loss, and
  `an_object_does_not_expire_with_a_timer_that_refuses` in `roost-sdk`.
- **Dropped.** Putting it off for timers alone. An object's counts of failed work are by cause and not by kind, so it would have to read all of them.
- **Cost.** An object whose timer always refuses stays, and is listed, until an operator discards that timer.
