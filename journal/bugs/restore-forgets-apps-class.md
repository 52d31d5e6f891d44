# A restore forgot that a class was the app's

Found by the model tester of releases.

**How it showed.** A class was rolled back, and the cluster was restored. The new cluster's own export could not be imported. If the class was named `chat` and had been retired, the compiled-in `chat` served its rows to users.

**Cause.** Two records said whose a name was: the app's shapes, and a list of names that was filled from the classes in use. An import marks a class as retired if no release here has it, so it never reached the list.

**Fix.** A name is the app's if the app's shapes have it, retired or not. The list is still written, since 0.3.0 reads it, but nothing else asks it. So a cluster that 0.3.0 restored is right once it is upgraded.
An import claims the retired names too. `import --only` had the same mistake, which was found by reading.

**Not done.** Filling the list from all classes would change what an old change gives, so nodes of two releases would differ on which deploys they can apply.

**Cost.** If a tenant has used the compiled-in class since such a restore, it loses that use.

**Test.** `a_class_that_was_rolled_back_or_retired_is_still_the_apps_after_each_restore`, which fails on 0.3.0.
