//! A JSON text in which each list or map on the way to one part holds nothing else.

#[derive(Default)]
pub struct Excerpt<'a> {
    /// Outermost first.
    cuts: Vec<Cut<'a>>,
}

/// `collection` is replaced by its slice `part`, between `start` and the collection's last bracket.
pub struct Cut<'a> {
    pub collection: &'a str,
    pub start: String,
    pub part: &'a str,
}

impl<'a> Excerpt<'a> {
    pub fn push(&mut self, cut: Cut<'a>) {
        self.cuts.push(cut);
    }

    pub fn pop(&mut self) {
        self.cuts.pop();
    }

    /// What is left of `whole` before and after `part`, which is a slice of the innermost cut.
    pub fn around(&self, mut whole: &'a str, part: &str) -> [String; 2] {
        let (mut start, mut end) = (String::new(), String::new());
        for cut in &self.cuts {
            let [before, after] = around(whole, cut.collection);
            start.extend([before, &cut.start]);
            end = [&cut.collection[cut.collection.len() - 1..], after, &end].concat();
            whole = cut.part;
        }
        let [before, after] = around(whole, part);
        [start + before, [after, &end].concat()]
    }
}

/// The text before and after `part`, which is a slice of `whole`.
pub fn around<'a>(whole: &'a str, part: &str) -> [&'a str; 2] {
    let start = part.as_ptr().addr() - whole.as_ptr().addr();
    [&whole[..start], &whole[start + part.len()..]]
}
