//! The exact value of a JSON number, however long it is and however it is spelt.

/// `digits` times ten to the `exponent`. Two are equal only if their numbers are.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Decimal {
    pub negative: bool,
    /// With no zero at either end. Zero has none, and no sign or exponent.
    pub digits: String,
    pub exponent: i64,
}

impl Decimal {
    /// `number` must be valid JSON. `None` if its exponent takes over 64 bits.
    pub fn of(number: &str) -> Option<Self> {
        let (decimal, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
        let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
        let padded = [whole, fraction].concat();
        let padded = padded.trim_start_matches(['-', '0']);
        let digits = padded.trim_end_matches('0');
        if digits.is_empty() {
            return Some(Self::default());
        }
        let shift = (padded.len() - digits.len()) as i64 - fraction.len() as i64;
        let exponent = exponent.parse::<i64>().ok()?.checked_add(shift)?;
        Some(Self { negative: number.starts_with('-'), digits: digits.into(), exponent })
    }
}
