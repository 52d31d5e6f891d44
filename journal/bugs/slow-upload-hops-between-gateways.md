# The Rust client sent one slow upload to every gateway

Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** A call of 200 KB over 20 KB/s went to all three gateways within 2 s. The copies shared the link, and none arrived in 30 s.

**Cause.** The probe waits behind the upload on its HTTP/2 connection, and `Retries::until_deserting` allows no time for uploading.

**Fix.** While a body of over 4 KB may be on its way, the probe takes the watches' connection. That may have to be opened first, so such a call leaves only if the silence lasts a little longer.

To stay for the whole time of a slow upload lost, by reasoning: a large call would then spend all its patience at a frozen gateway.

**Cost.** Such a call leaves a frozen gateway 16 ms later for each KB, and a second later at most.

**Test.** `a_slow_upload_stays_at_its_gateway`, which failed without the fix. Its gateway at first took only one connection, so it failed with the fix too.
