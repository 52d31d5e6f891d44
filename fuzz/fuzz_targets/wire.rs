#![no_main]

libfuzzer_sys::fuzz_target!(|packet: &[u8]| roost_sim::decoders::check_wire(packet));
