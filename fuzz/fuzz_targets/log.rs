#![no_main]

libfuzzer_sys::fuzz_target!(|edits: &[u8]| roost_sim::decoders::check_log(edits));
