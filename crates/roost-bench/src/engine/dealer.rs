//! Chooses the thread that sends each request. Sites are named by their rank among the generator's.

use std::ops::Range;

/// Requests between two reckonings of the sites' shares.
const RECKON_EVERY: usize = 1024;
/// Its multiples spread evenly between whole numbers, however few are taken.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

pub struct Dealer {
    threads: usize,
    by_site: Vec<usize>,
    total: usize,
    /// The sites lie side by side across the threads, each as wide as its share of the load.
    spans: Vec<Range<f64>>,
}

impl Dealer {
    pub fn new(sites: usize, threads: usize) -> Self {
        Self { threads, by_site: vec![1; sites], total: sites, spans: Vec::new() }
    }

    /// Keeps a site on as few threads as its share of the load needs, since each thread writes
    /// packets of its own. Those threads take its ticks in turn.
    pub fn deal_by_site(&mut self, site: usize, tick: u64) -> usize {
        if self.spans.is_empty() || self.total.is_multiple_of(RECKON_EVERY) {
            self.reckon();
        }
        self.count(site);
        let Range { start, end } = self.spans[site];
        let place = start + (end - start) * (tick as f64 * GOLDEN_RATIO).fract();
        (place as usize).min(self.threads - 1)
    }

    fn reckon(&mut self) {
        let (scale, mut end) = (self.threads as f64 / self.total as f64, 0.0);
        let span = |&dealt: &usize| {
            let start = end;
            end += dealt as f64 * scale;
            start..end
        };
        self.spans = self.by_site.iter().map(span).collect();
    }

    /// Gives as many to each of the first `present` of a site's clients, and keeps a client on one
    /// thread. Returns the thread and the client.
    pub fn deal_evenly(
        &mut self,
        site: usize,
        present: usize,
        clients: usize,
    ) -> (usize, Option<usize>) {
        let client = self.count(site) % present;
        ((site * clients + client) % self.threads, Some(client))
    }

    fn count(&mut self, site: usize) -> usize {
        self.total += 1;
        self.by_site[site] += 1;
        self.by_site[site]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each of the first `busy` of ten sites, the tenths of its requests that each thread sends.
    fn tenths(busy: usize, threads: usize) -> Vec<Vec<u32>> {
        let (mut dealer, mut sent) = (Dealer::new(10, threads), vec![vec![0; threads]; busy]);
        for (tick, site) in (0..100_000).flat_map(|tick| (0..busy).map(move |site| (tick, site))) {
            sent[site][dealer.deal_by_site(site, tick)] += 1;
        }
        sent.iter().map(|site| site.iter().map(|sent| (sent + 5_000) / 10_000).collect()).collect()
    }

    #[test]
    fn threads_are_loaded_evenly_and_a_site_has_no_more_of_them_than_it_needs() {
        assert_eq!(tenths(2, 2), [[10, 0], [0, 10]]);
        assert_eq!(tenths(1, 2), [[5, 5]]);
        assert_eq!(tenths(3, 2), [[10, 0], [5, 5], [0, 10]]);
    }
}
