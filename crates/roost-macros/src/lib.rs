//! The macros behind `roost-sdk`. They only connect plain Rust to that crate's traits, and a
//! mistake in their input is a compile error at its own line.

mod class;
mod derive;
mod member_details;
mod method;

use proc_macro::TokenStream;
use quote::quote;
use syn::parse_macro_input;

/// Makes the `pub` methods of an `impl` block callable from anywhere in the cluster.
///
/// Options: `name = "text"`, `schema = 2` and `expire_after = DURATION`.
///
/// A method that takes `&self` is read-only. One that takes `&mut self` writes, and may also take
/// `turn: &mut Turn<Self>`. Servers may call it unless `#[roost(...)]` says otherwise:
///
/// | Option | Meaning |
/// |---|---|
/// | `users` | Any user may call it. |
/// | `user = ARGUMENT` | A user may call it when that argument is their own name. |
/// | `owner` | A user may call it on objects whose id is their name, `~` and a suffix. |
/// | `internal` | Only timers, messages and effects may call it. |
/// | `key_lifetime = DURATION` | How long its idempotency keys are remembered. |
/// | `migrate` | Not a method: `fn(&mut self, from: u32)` brings older state up to `schema`. |
#[proc_macro_attribute]
pub fn class(options: TokenStream, block: TokenStream) -> TokenStream {
    let mut parsed = class::Options::default();
    let parser = syn::meta::parser(|option| parsed.read(option));
    parse_macro_input!(options with parser);
    or_compile_error(class::expand(parsed, parse_macro_input!(block)))
}

/// Stores each field of a struct of cells, tables and lists under the field's name.
#[proc_macro_derive(State)]
pub fn state(item: TokenStream) -> TokenStream {
    or_compile_error(derive::state(parse_macro_input!(item)))
}

/// Gives each variant of an enum a refusal code: its name in snake case.
#[proc_macro_derive(Refusal)]
pub fn refusal(item: TokenStream) -> TokenStream {
    or_compile_error(derive::refusal(parse_macro_input!(item)))
}

/// Derives what a stored value, argument or result needs: `Clone`, `Debug`, `PartialEq`, serde's
/// traits and a JSON schema.
#[proc_macro_attribute]
pub fn data(options: TokenStream, item: TokenStream) -> TokenStream {
    parse_macro_input!(options as syn::parse::Nothing);
    let item = member_details::declare(item.into());
    let words = syn::parse2::<syn::ItemEnum>(item.clone())
        .is_ok()
        .then(|| quote!(#[schemars(transform = ::roost_sdk::glue::list_words_together)]));
    quote! {
        #[derive(Clone, Debug, PartialEq)]
        #[derive(::roost_sdk::serde::Serialize, ::roost_sdk::serde::Deserialize)]
        #[derive(::roost_sdk::schemars::JsonSchema)]
        #[serde(crate = "::roost_sdk::serde")]
        #[schemars(crate = "::roost_sdk::schemars")]
        #words
        #item
    }
    .into()
}

fn or_compile_error(expansion: syn::Result<proc_macro2::TokenStream>) -> TokenStream {
    expansion.unwrap_or_else(syn::Error::into_compile_error).into()
}

/// The text of an item's doc comment.
fn doc_comment(attributes: &[syn::Attribute]) -> String {
    let lines = attributes.iter().filter_map(|attribute| match &attribute.meta {
        syn::Meta::NameValue(syn::MetaNameValue {
            path,
            value: syn::Expr::Lit(syn::ExprLit { lit: syn::Lit::Str(line), .. }),
            ..
        }) if path.is_ident("doc") => Some(line.value().trim().to_owned()),
        _ => None,
    });
    lines.collect::<Vec<_>>().join("\n")
}
