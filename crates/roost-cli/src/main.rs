//! The `roost` command, with Larkspur's classes built in.

fn main() -> std::process::ExitCode {
    roost_cli::main(larkspur::app().into_demo())
}
