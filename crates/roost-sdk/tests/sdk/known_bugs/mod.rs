//! Promises that the SDK does not keep yet. Each `known_bug_` test fails once its bug is gone.

mod members_and_nulls;
