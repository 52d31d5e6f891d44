use roost_sdk::{Cell, State, class};

#[derive(State)]
pub struct Counter {
    count: Cell<u64>,
}

/// A number that only goes up.
#[class]
impl Counter {
    /// Adds one, and returns the new count.
    pub fn increment(&mut self) -> u64 {
        let count = self.count.get() + 1;
        self.count.set(&count);
        count
    }

    pub fn get(&self) -> u64 {
        self.count.get()
    }
}

#[cfg(test)]
mod tests {
    use roost_sdk::Class;
    use roost_sdk::testing::World;

    use super::*;

    #[test]
    fn each_id_counts_by_itself() {
        let world = World::new(crate::app());
        assert_eq!(world.call("a", Counter::CALL.increment()), Ok(1));
        assert_eq!(world.call("a", Counter::CALL.increment()), Ok(2));
        assert_eq!(world.call("b", Counter::CALL.get()), Ok(0));
    }
}
