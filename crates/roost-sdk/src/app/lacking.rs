//! Finds the members for which stored JSON would make a turn or an effect wait, without running one.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use super::App;
use crate::runtime::StoredJson;
use crate::shape::{Author, Carried, Gaps};
use crate::state::{Guard, Unreadable};

impl App {
    /// The path of one member that the value has, this build lacks, and nobody has retired.
    pub fn member_lacking_from(&self, value: &StoredJson, gaps: &Arc<Gaps>) -> Option<String> {
        match value {
            StoredJson::Row { class, schema, key, json } => {
                // A migration decides what becomes of the rows of an earlier schema.
                let mut classes = self.classes.iter();
                let (info, class) =
                    classes.find(|it| it.0.name == class && it.0.schema == *schema)?;
                let name = key.split(|&byte| byte == 0).next()?;
                let field = class.fields.iter().find(|field| field.name.as_bytes() == name)?;
                let guard = Guard::new(Arc::clone(gaps), info.name);
                let inspect = || {
                    guard.inspect(field.name, &field.views, json);
                    guard.stop_if_misread(field.name, &field.views, json);
                };
                match catch_unwind(AssertUnwindSafe(inspect)) {
                    Ok(()) => guard.met().map(String::from),
                    Err(stop) => stop.downcast::<Unreadable>().ok().map(|stop| stop.0),
                }
            }
            StoredJson::Call { class, call } => {
                let (_, method) = self.find(class, &call.method).ok()?;
                Carried::find_in_call(&method.arguments, class, call, gaps, Author::Build)?
                    .lacking_member()
            }
            StoredJson::Effect(effect) => {
                let name = &effect.name[..];
                self.effect_types
                    .get(name)?
                    .find_in_effect(name, &effect.args, gaps)?
                    .lacking_member()
            }
        }
    }
}
