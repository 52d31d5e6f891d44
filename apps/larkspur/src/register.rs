//! One value, for testing and measuring the runtime.

use roost_sdk::{Cell, Json, Refusal, State, class};

#[derive(State)]
pub struct Register {
    value: Cell<Json>,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum RegisterRefusal {
    #[error("the register holds another value")]
    Mismatch,
}

/// Any JSON value, at first null.
#[class]
impl Register {
    pub fn put(&mut self, value: Json) {
        self.value.set(&value);
    }

    /// Puts `value` only if the register holds `expect`.
    pub fn cas(&mut self, expect: Json, value: Json) -> Result<(), RegisterRefusal> {
        if self.value.get() != expect {
            return Err(RegisterRefusal::Mismatch);
        }
        self.value.set(&value);
        Ok(())
    }

    pub fn get(&self) -> Json {
        self.value.get()
    }
}
