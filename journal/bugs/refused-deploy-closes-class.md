# A refused deploy left a compiled-in class closed

Found by the model tester of releases.

**How it showed.** A deploy with a class named `chat` waited for a paused node, and somebody set a secret. The deploy was refused, the compiled-in `chat` answered 404 from then on, and the status was healthy.

**Cause.** The command closes the class by a claim, and only the command opened it again. It tried once, as of the app's state before the secret. A kill, or a failure after the grant, left the claim too.

**Fix.** The command claims nothing while a node is down, and gives its claim up after any failure. Nodes give up a claim that has stood for 20 to 30 s with no further step, so a command that needs longer renews it.
At first any change of the app renewed it, so a script that set secrets kept the class closed: `other_changes_of_the_app_do_not_keep_such_a_claim`.
Meanwhile calls get the retryable 503, and `roost status` names the claim.

**Not done.** Catching Ctrl-C covers neither a kill nor a lost connection.

**Cost.** A listing adds one change to the ledger for each 10 s that it takes. The command of 0.3.0 does not renew, so it is refused if its listing outlasts the claim.

**Tests.** `a_claim_that_its_command_left_behind_is_reported_and_then_given_up` and `a_deploy_closes_no_class_while_a_node_is_down`. Both fail on 0.3.0. No test covers the renewal.
