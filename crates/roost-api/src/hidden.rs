//! What a host must know of the hidden methods by which the SDK keeps schedules and presence.

use std::time::Duration;

use crate::runtime::Address;

/// No method of a tenant's can have this name.
pub const SCHEDULE_METHOD: &str = "~schedule";

/// Followed by a method's name: the timer of its schedule.
pub const SCHEDULE_TIMER: &str = "~schedule ";

/// Followed by a number: the timer that ends a gateway's visits.
pub const LAPSE_TIMER: &str = "~lapse ";

/// As long as a lease lasts. A gateway has this long to enter the visits that an object has forgotten.
pub const TIME_TO_ENTER: Duration = Duration::from_secs(15);

/// Each schedule is a sender of its own, so that a call that fails holds up nothing else.
/// The method still sees its own object as the caller.
pub fn sender_of_scheduled(method: &str) -> Address {
    Address { class: SCHEDULE_METHOD.to_owned(), id: method.to_owned() }
}

pub fn is_class_of_schedules(class: &str) -> bool {
    class == SCHEDULE_METHOD
}
