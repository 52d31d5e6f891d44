//! Tells a `#[data]` type's schema of the `#[serde(alias)]`es of its members, which schemars leaves out.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{Attribute, Data, DeriveInput, Field, Meta, parse_quote};

/// Whatever is no struct or enum stays as it is, for the derives to complain of.
pub fn declare(item: TokenStream) -> TokenStream {
    let Ok(mut parsed) = syn::parse2::<DeriveInput>(item.clone()) else { return item };
    let fields: Vec<&mut Field> = match &mut parsed.data {
        Data::Struct(it) => it.fields.iter_mut().collect(),
        Data::Enum(it) => it.variants.iter_mut().flat_map(|it| &mut it.fields).collect(),
        Data::Union(_) => return item,
    };
    for field in fields {
        for alias in Vec::from_iter(field.attrs.iter().flat_map(aliases_in)) {
            let transform = quote!(::roost_sdk::glue::with_alias(#alias));
            field.attrs.push(parse_quote!(#[schemars(transform = #transform)]));
        }
    }
    parsed.into_token_stream()
}

fn aliases_in(attribute: &Attribute) -> Vec<TokenTree> {
    let Meta::List(list) = &attribute.meta else { return Vec::new() };
    let tokens = Vec::from_iter(list.tokens.clone());
    let aliases = tokens.windows(3).filter_map(|it| match it {
        [TokenTree::Ident(key), TokenTree::Punct(sign), alias]
            if list.path.is_ident("serde") && key == "alias" && sign.as_char() == '=' =>
        {
            Some(alias.clone())
        }
        _ => None,
    });
    aliases.collect()
}
