//! Clients for a long job, each made once and kept with its connection.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use anyhow::Result;
use roost_client::Client;
use roost_core::ids::NodeId;

use super::Remote;

pub struct Gateways<'a> {
    remote: &'a Remote,
    clients: RefCell<BTreeMap<NodeId, Client>>,
}

impl<'a> Gateways<'a> {
    pub fn new(remote: &'a Remote) -> Self {
        Self { remote, clients: RefCell::default() }
    }

    /// A client of the node, which turns to the node's neighbours if it must.
    pub fn near(&self, node: NodeId) -> Result<Client> {
        let Remote { target, config } = self.remote;
        let nodes = config.map.candidates(node).filter(|&node| config.admits(node)).take(5);
        let urls = nodes.map(|node| &config.addresses_of(node).url);
        Ok(match self.clients.borrow_mut().entry(node) {
            Entry::Occupied(client) => client.get().clone(),
            Entry::Vacant(place) => place.insert(target.client(urls).build()?).clone(),
        })
    }
}
