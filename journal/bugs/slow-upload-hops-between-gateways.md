# The Rust client sent one slow upload to every gateway

**Open.** Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** A call of 200 KB over 20 KB/s went to all three gateways within 2 s. The copies shared the link, and none arrived in 30 s.

**Cause,** by reading. The probe waits behind the upload on its HTTP/2 connection, and `Retries::until_deserting` allows no time for uploading.

**To try.** Stay for at least `time_to_upload`. No fix has been tried, and it has no test.
