//! Keeps an export's retirements from reaching members that are in use where it is imported.
//!
//! The record sees to that for members that a build has shown. Of a hidden one it cannot tell, so
//! the import must leave its retirement out wherever there are objects that could hold it.

use super::returns::read_note;
use super::{ShapeRecord, is_inside};

impl ShapeRecord {
    /// The members that only the export has retired, and that a build here may have had unseen. Each
    /// comes with the class whose rows would hold it, or with none if it is part of any object's work.
    pub fn hidden_members_retired_in(&self, exported: &Self) -> Vec<(String, Option<String>)> {
        let is_hidden = |path: &&String| {
            self.details.as_ref().is_some_and(|details| details.hides(path))
                || self.may_be_unseen(path)
        };
        let with_class = |path: &String| {
            let class = self.classes.keys().find(|class| is_inside(path, class));
            (path.clone(), class.filter(|_| !path.contains("().")).cloned())
        };
        let paths = exported.retired.difference(&self.retired).filter(|it| read_note(it).is_none());
        paths.filter(is_hidden).map(with_class).collect()
    }

    /// For the record of an export, before it is imported.
    pub fn leave_out_retirement(&mut self, path: &str) {
        self.retired.remove(path);
    }
}
