"""The whole shop under load from every site, while nodes, disks, links or clocks fail."""

import faults
import payments
from lab import Lab
from record import Record
from run import Run

WRONG_CLOCKS_SHIFT_S = 0.5


def perform(lab: Lab, record: Record, menu: faults.Menu) -> None:
    options = lab.options
    cluster = lab.found(record, lab.world(options.sites), payments.serve(record, options.seed))
    Run(cluster, options.seed).perform(menu, options.seconds, options.only)


def under_faults(lab: Lab, record: Record) -> None:
    perform(lab, record, faults.FAILURES)


def under_wrong_clocks(lab: Lab, record: Record) -> None:
    record.clock_error_s = WRONG_CLOCKS_SHIFT_S
    perform(lab, record, faults.WRONG_CLOCKS)
