//! Bugs that are still open. Each test asserts a promise that is broken today, and is expected to
//! fail. When one is fixed, move its test among the others, and drop its line from the README.

mod narrower_types;
