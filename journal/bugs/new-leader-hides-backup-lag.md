# A restart hid how far behind the backup was

Found by a model tester of disks and the continuous backup.

**How it showed.** After all nodes restarted, the lag was 8 s while the store had been away for 14 s.

**Cause.** A leader counted from when it began to lead, until it had shipped.

**Fix.** It starts from the stamp that the last leader noted as shipped.

**Cost.** That note may be one shipment old, so the lag can read some seconds too high just after a failover.

**Test.** `a_time_within_an_outage_has_its_own_configuration_and_a_restart_hides_no_lag`.
