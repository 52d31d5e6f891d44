//! The neighbours that a limping node names in its answers, so that clients who know one go there.
//!
//! It refuses nobody, since a client may know no other gateway.

use std::sync::Arc;

use arc_swap::ArcSwapOption;
use roost_config::NodeFolder;
use roost_core::ids::NodeId;

#[derive(Default)]
pub struct Elsewhere(ArcSwapOption<Named>);

struct Named {
    nodes: Vec<NodeId>,
    /// With a space between each two.
    urls: String,
}

impl Elsewhere {
    pub fn follow(&self, nodes: &[NodeId], folder: &NodeFolder) {
        if self.0.load().as_ref().map_or(&[][..], |it| &it.nodes) == nodes {
            return;
        }
        let config = folder.glance();
        let known = nodes.iter().filter(|&&it| config.map.has_node(it));
        let urls = Vec::from_iter(known.map(|&it| config.addresses_of(it).url.as_str())).join(" ");
        self.0.store((!urls.is_empty()).then(|| Arc::new(Named { nodes: nodes.to_vec(), urls })));
    }

    /// Gives `name` their URLs, if there are any.
    pub fn tell(&self, name: impl FnOnce(&str)) {
        self.0.load().as_ref().inspect(|it| name(&it.urls));
    }

    pub fn is_named(&self) -> bool {
        self.0.load().is_some()
    }
}
