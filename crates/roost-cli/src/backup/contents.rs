//! What the records of an import are of, gathered before any is sent.

use std::collections::{BTreeMap, BTreeSet};

use roost_core::owner::backup::{FileId, OpenAsks};
use roost_node::admin::backup::Record;
use roost_node::control::catalog::Name;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

#[derive(Default)]
pub struct Contents {
    pub objects: u64,
    pub tenants: BTreeSet<String>,
    pub classes: BTreeSet<String>,
    pub tenant_classes: BTreeSet<(String, String)>,
    pub has_work: bool,
    /// An object with work that a block has kept.
    pub first_blocked: Option<Name>,
    pub open_asks: OpenAsks,
    /// The sum of the digests of the objects' names, which does not depend on their order.
    names: u128,
    first_confined: BTreeMap<Confinement, Record>,
}

/// Those with a pin sort first, since they have fewer shards to choose from.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Confinement {
    Pinned { site: Option<String>, within: Vec<String> },
    Within(Vec<String>),
}

impl Contents {
    pub fn add(&mut self, mut record: Record) {
        self.has_work = self.has_work || record.has_work();
        if self.first_blocked.is_none() && record.has_blocked_work() {
            self.first_blocked = Some(record.name.clone());
        }
        record.add_asks_to(&mut self.open_asks);
        if !record.page.first {
            return;
        }
        let Name { tenant, class, .. } = &record.name;
        self.objects += 1;
        self.names = self.names.wrapping_add(digest(&record.name));
        self.tenant_classes.insert((tenant.clone(), class.clone()));
        self.tenants.insert(tenant.clone());
        self.classes.insert(class.clone());
        if !record.confined_to.is_empty() {
            let within = record.confined_to.clone();
            let confinement = match record.pinned {
                true => Confinement::Pinned { site: record.site.clone(), within },
                false => Confinement::Within(within),
            };
            (record.page.rows, record.page.last) = (Vec::new(), false);
            self.first_confined.entry(confinement).or_insert(record);
        }
    }

    /// Tells apart the files of one cut that have different objects. A file of one class differs from
    /// a whole one in any case, since its work is left out.
    pub fn id_within(&self, cut: FileId, is_of_one_class: bool) -> FileId {
        let name = format!("{} {} {is_of_one_class}", cut.0, self.names);
        FileId(xxh3_64(name.as_bytes()))
    }

    /// An empty first page for one object of each confinement, and of each pin within it.
    pub fn first_confined(&self) -> impl ExactSizeIterator<Item = &Record> {
        self.first_confined.values()
    }
}

/// Tenants and classes have no slash, so the text is as unique as the name.
pub fn digest(name: &Name) -> u128 {
    xxh3_128(name.to_string().as_bytes())
}
