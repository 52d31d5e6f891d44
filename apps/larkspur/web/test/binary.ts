// The `roost` command under test.

export const BINARY = process.env.ROOST ?? "../../../target/debug/roost";
