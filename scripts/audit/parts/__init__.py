"""The parts of the audit. Each acts on clusters of its own, and only writes a record."""
