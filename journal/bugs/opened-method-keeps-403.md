# A method that a deploy opened to users kept a 403 under the caller's key

A lead of a model tester of the clients, which the simulator confirmed. It was not tried on real processes.

- **How it showed.** In mid-deploy a new gateway let a user's keyed write through, and an old owner refused it as `forbidden`. That answer was recorded, so repeats got it after the deploy too.
- **Cause.** Every gateway checks a caller's rights first, so an owner's refusal means only that the builds differ. A missing method was treated so, and a missing right was not.
- **Fix.** The owner declines the try as an old build's, and records nothing.
- **Test.** The story `an_old_owner_keeps_no_refusal_of_a_method_that_the_new_build_opens_to_users`.
- **Cost.** In a deploy that closes a method, a user at an old gateway gets a retryable 503 until that gateway is upgraded, and 403 only then.
