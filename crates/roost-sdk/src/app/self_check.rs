//! Refuses a build that would misread its own values, whatever other builds there have been.

use super::App;
use crate::shape::{
    ALWAYS_SOME, Misfit, OptionTrial, effect_path, method_path, reads_none_as_some,
};

impl App {
    /// Fails if a row, an argument, a result or an effect has a flattened `Option` that is never read
    /// as `None`. No turn could tell, since `None` and an empty `Some` may be the same bytes.
    pub fn check_types(&self) -> Result<(), Misfit> {
        let mut paths = Vec::new();
        for (info, class) in &self.classes {
            let fields = class.fields.iter().filter(|it| it.views.reads_none_as_some());
            paths.extend(fields.map(|it| format!("{}.{}", info.name, it.name)));
            for method in &class.methods {
                let path = method_path(info.name, method.name);
                let arguments = (method.arguments)().iter();
                let arguments = arguments.filter(|it| it.views.reads_none_as_some());
                paths.extend(arguments.map(|it| format!("{path}.{}", it.name)));
                if method.signature.as_ref().is_some_and(|it| reads_none_as_some(&it.result))
                    || method.result_trial().is_some_and(OptionTrial::has_failed)
                {
                    paths.push(path);
                }
            }
        }
        let effects = self.effect_types.iter().filter(|(_, it)| it.views.reads_none_as_some());
        paths.extend(effects.map(|(name, _)| effect_path(name)));
        Misfit::of(paths.iter().map(|path| format!("`{path}` {ALWAYS_SOME}")))
    }
}
