//! Turns places in the bundle into places in the files that were written.

use oxc_sourcemap::{OwnedSourceMap, Token};
use wasmtime::Result;

/// The bundle's file, and its name in the engine's stacks.
pub const BUNDLE: &str = roost_sdk::old_sdk::CODE_FILE;

pub struct SourceMap {
    sources: Vec<String>,
    /// In the bundle's order.
    tokens: Vec<Token>,
}

impl SourceMap {
    pub fn parse(json: &str) -> Result<Self> {
        let map = OwnedSourceMap::from_json_string(json)?;
        Ok(Self {
            sources: map.get_sources().map(|it| it.unwrap_or(BUNDLE).into()).collect(),
            tokens: map.get_tokens().collect(),
        })
    }

    /// Replaces each `app.js:LINE:COLUMN` in a stack or a line of the log.
    pub fn translate(&self, text: &str) -> String {
        let mut pieces = text.split(BUNDLE);
        let mut translated = pieces.next().unwrap_or_default().to_owned();
        for piece in pieces {
            translated += &self.translate_place(piece).unwrap_or_else(|| [BUNDLE, piece].concat());
        }
        translated
    }

    /// Stacks count lines and columns from 1, and source maps from 0.
    fn translate_place(&self, mut rest: &str) -> Option<String> {
        let mut number = || {
            let text = rest.strip_prefix(':')?;
            rest = text.trim_start_matches(|it: char| it.is_ascii_digit());
            text[..text.len() - rest.len()].parse::<u32>().ok()?.checked_sub(1)
        };
        let (line, column) = (number()?, number()?);
        let next = self
            .tokens
            .partition_point(|it| (it.get_dst_line(), it.get_dst_col()) <= (line, column));
        // The engine may name a column in the line's indentation, which is before its first token.
        let nearby = self.tokens[next.saturating_sub(1)..].iter().take(2);
        let token = nearby.into_iter().find(|it| it.get_dst_line() == line)?;
        let source = self.sources.get(token.get_source_id()? as usize)?;
        Some(format!("{source}:{}:{}{rest}", token.get_src_line() + 1, token.get_src_col() + 1))
    }
}
