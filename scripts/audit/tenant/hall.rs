//! Tickets, which only some builds know to be scanned. The others may rewrite only unscanned ones.

use roost_sdk::{Refusal, State, Table, class, data};

#[cfg(not(feature = "wide_seats"))]
type Seat = u32;
#[cfg(feature = "wide_seats")]
type Seat = u64;

#[derive(State)]
pub struct Hall {
    tickets: Table<Seat, Ticket>,
}

#[data]
#[derive(Default)]
pub struct Ticket {
    holder: String,
    #[cfg(feature = "scans")]
    scanned: Option<bool>,
}

#[derive(Debug, thiserror::Error, Refusal)]
pub enum HallRefusal {
    #[error("the seat is sold")]
    Taken,
    #[error("the seat is not sold")]
    Unsold,
    #[cfg(feature = "scans")]
    #[error("the ticket has been used")]
    Used,
    #[cfg(not(feature = "scans"))]
    #[error("this build has no scanners")]
    NoScanners,
}

impl Ticket {
    #[cfg(feature = "scans")]
    fn scan(&mut self) -> Result<(), HallRefusal> {
        self.scanned.replace(true).map_or(Ok(()), |_| Err(HallRefusal::Used))
    }

    #[cfg(not(feature = "scans"))]
    fn scan(&mut self) -> Result<(), HallRefusal> {
        Err(HallRefusal::NoScanners)
    }
}

#[cfg_attr(feature = "migrates", class(schema = 2))]
#[cfg_attr(not(feature = "migrates"), class)]
impl Hall {
    #[roost(migrate)]
    fn migrate(&mut self, _from: u32) {}

    pub fn sell(&mut self, seat: Seat, holder: String) -> Result<(), HallRefusal> {
        if self.tickets.contains(&seat) {
            return Err(HallRefusal::Taken);
        }
        self.tickets.insert(&seat, &Ticket { holder, ..Ticket::default() });
        Ok(())
    }

    /// Returns the earlier holder.
    pub fn transfer(&mut self, seat: Seat, holder: String) -> Result<String, HallRefusal> {
        let mut ticket = self.tickets.get(&seat).ok_or(HallRefusal::Unsold)?;
        let earlier = std::mem::replace(&mut ticket.holder, holder);
        self.tickets.insert(&seat, &ticket);
        Ok(earlier)
    }

    pub fn scan(&mut self, seat: Seat) -> Result<(), HallRefusal> {
        let mut ticket = self.tickets.get(&seat).ok_or(HallRefusal::Unsold)?;
        ticket.scan()?;
        self.tickets.insert(&seat, &ticket);
        Ok(())
    }

    pub fn tickets(&self) -> Vec<(Seat, Ticket)> {
        self.tickets.iter().collect()
    }
}
