//! Classes that are deployed while nodes run. A story decides when each node loads each deploy.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use roost_core::ids::NodeId;
use roost_core::io::Input;
use roost_core::watch::WatchInput;
use roost_sdk::runtime::{
    Call, Caller, Claims, ClassInfo, Classes, Completion, DeployNumber, Failure, Invocation,
    Release,
};

use crate::Sim;
use crate::machine::Arrival;

/// The latest deploy that a machine has. Like its map, it is kept outside the disk.
#[derive(Clone, Default)]
pub struct Loaded(Arc<Mutex<Option<Release>>>);

struct WithDeploys {
    compiled: Arc<dyn Classes>,
    loaded: Loaded,
}

impl Loaded {
    pub fn beside(&self, compiled: &Arc<dyn Classes>) -> Arc<dyn Classes> {
        Arc::new(WithDeploys { compiled: Arc::clone(compiled), loaded: self.clone() })
    }

    fn get(&self) -> Option<Release> {
        self.0.lock().expect("one thread uses it").clone()
    }
}

impl Classes for WithDeploys {
    fn effect_timeout(&self, name: &str) -> std::time::Duration {
        self.compiled.effect_timeout(name)
    }

    fn effect_limits(&self, name: &str) -> roost_sdk::runtime::EffectLimits {
        self.compiled.effect_limits(name)
    }

    fn class(&self, name: &str) -> Option<&ClassInfo> {
        self.compiled.class(name)
    }

    fn admits(&self, object: (&str, &str), call: &Call, asker: (&Caller, &Claims)) -> bool {
        self.compiled.admits(object, call, asker)
    }

    fn invoke(&self, invocation: Invocation<'_>) -> Result<Completion, Failure> {
        self.compiled.invoke(invocation)
    }

    fn latest_deploy(&self) -> DeployNumber {
        self.loaded.get().map_or(DeployNumber::NONE, |it| it.deploy)
    }

    fn release_of(&self, _: &str, class: &str, _: &str) -> Option<Release> {
        self.loaded.get().filter(|it| it.classes.class(class).is_some())
    }
}

impl Sim {
    /// The node has the deploy from now on, even if it is down.
    pub fn load_deploy(&mut self, id: NodeId, release: Release) {
        let loaded = &self.machines[id.0 as usize].deploy;
        assert!(
            loaded.get().is_none_or(|it| it.deploy <= release.deploy),
            "a node never goes back"
        );
        *loaded.0.lock().expect("one thread uses it") = Some(release);
        self.deliver_after(Duration::ZERO, id, Input::DeployLoaded.into());
        self.deliver_after(Duration::ZERO, id, Arrival::Watch(WatchInput::DeployLoaded.into()));
    }
}
