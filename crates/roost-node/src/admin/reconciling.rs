//! Finds and calls the methods with which a restored tenant's apps reconcile, for `roost resume`.
//!
//! An app declares one by its name alone, in any class.

use roost_core::request::Operation;
use roost_sdk::App;
use roost_sdk::runtime::Call;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::control::catalog::Name;
use crate::control::{Control, own_request};
use crate::reply::Problem;

/// As Rust and TypeScript spell it.
const HOOK_NAMES: [&str; 2] = ["after_restore", "afterRestore"];

#[derive(Default, Serialize, Deserialize)]
pub struct Plan {
    pub hooks: Vec<Hook>,
    /// The effects of each app that has no hook.
    pub unreconciled_effects: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Hook {
    pub class: String,
    pub method: String,
    /// The names of those that it takes.
    pub arguments: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct HookCall {
    pub object: Name,
    pub method: String,
    pub args: Map<String, Value>,
}

impl Plan {
    fn add(&mut self, app: &App, runs_class: impl Fn(&str) -> bool) {
        let hooks_before = self.hooks.len();
        for class in app.classes().filter(|class| runs_class(class.name)) {
            self.hooks.extend(HOOK_NAMES.into_iter().filter_map(|method| {
                let arguments = app.argument_names(class.name, method)?;
                Some(Hook { class: class.name.into(), method: method.into(), arguments })
            }));
        }
        if self.hooks.len() == hooks_before {
            self.unreconciled_effects.extend(app.effect_names().map(String::from));
        }
    }
}

/// A tenant may run both a deployed app and the one that is compiled in.
pub(super) fn plan(node: &Control, tenant: &str) -> Result<Plan, Problem> {
    let (config, mut plan) = (node.folder().config(), Plan::default());
    if let Some(app) = config.apps.get(tenant).filter(|app| app.running().next().is_some()) {
        if app.trial.is_some() {
            let detail = "a release is on trial: deploy it in full, or run `roost rollback`";
            return Err(Problem::new(409, "on_trial", detail));
        }
        let live = node.exec.releases.live(tenant).filter(|_| !node.exec.lacks_deploy(tenant));
        let detail = "the tenant's release is not loaded; `roost status` may say why";
        plan.add(&live.ok_or_else(|| Problem::new(503, "old_build", detail))?.app, |_| true);
    }
    if config.may_use_compiled_in(tenant) {
        plan.add(node.exec.app(), |class| config.is_compiled_in(tenant, class));
    }
    Ok(plan)
}

/// In Roost's own name, which alone a shut tenant answers.
pub(super) async fn call(node: &Control, hook: HookCall) -> Result<Value, Problem> {
    let HookCall { object, method, args } = hook;
    if !HOOK_NAMES.contains(&method.as_str()) {
        return Err(Problem::new(422, "bad_arguments", "that method is no `after_restore`"));
    }
    let call = Call { method, args: Value::from(args).to_string().into() };
    let request = own_request(super::backup::tenants_object(&object)?, Operation::Write(call));
    let (json, _) = Problem::check(node.request(request).await)?;
    serde_json::from_slice(&json).map_err(|why| Problem::new(500, "bad_report", why))
}
