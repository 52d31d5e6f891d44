//! Tells a `#[data]` type's schema what schemars leaves out of its members: their `#[serde(alias)]`es,
//! how wide the integer keys of their maps are, which variants hold any value, and what is flattened.

use proc_macro2::{TokenStream, TokenTree};
use quote::{ToTokens, quote};
use syn::{Attribute, Data, DeriveInput, Field, Meta, parse_quote};

/// The options with which serde does not read a member as its type does.
const READ_OTHERWISE: &str = "skip skip_deserializing with deserialize_with";

/// Whatever is no struct or enum stays as it is, for the derives to complain of.
pub fn declare(item: TokenStream) -> TokenStream {
    let Ok(mut parsed) = syn::parse2::<DeriveInput>(item.clone()) else { return item };
    if let Data::Enum(it) = &mut parsed.data {
        let others = it.variants.iter().filter(|it| it.attrs.iter().any(|it| says(it, "other")));
        for alias in others.flat_map(|it| &it.attrs).flat_map(aliases_in) {
            let transform = quote!(::roost_sdk::glue::with_alias_of_other(#alias));
            parsed.attrs.push(parse_quote!(#[schemars(transform = #transform)]));
        }
        let single = it.variants.iter_mut().filter(|it| it.fields.len() == 1);
        let unnamed = single.flat_map(|it| &mut it.fields).filter(|it| it.ident.is_none());
        for field in unnamed.filter(|it| may_have_keys(it)) {
            let kind = &field.ty;
            let transform = quote!(::roost_sdk::glue::mark_if_any::<#kind>);
            field.attrs.push(parse_quote!(#[schemars(transform = #transform)]));
        }
    }
    // The members of such a type need have no schema.
    let is_converted = has_any(&parsed.attrs, "from try_from with schema_with");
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
        if field.attrs.iter().any(|it| says(it, "flatten"))
            && !has_option(field, READ_OTHERWISE)
            && !has_option(field, "schema_with")
            && !is_converted
        {
            let kind = &field.ty;
            let transform = quote!(::roost_sdk::glue::mark_if_always_some::<#kind>);
            parsed.attrs.push(parse_quote!(#[schemars(transform = #transform)]));
        }
        if may_have_keys(field) {
            let kind = &field.ty;
            let transform = quote!(::roost_sdk::glue::with_keys::<#kind>);
            field.attrs.push(parse_quote!(#[schemars(transform = #transform)]));
        }
    }
    parsed.into_token_stream()
}

/// A name may stand for a map, so only the commonest types are passed over. So is one that borrows,
/// or that serde does not read as itself.
fn may_have_keys(field: &Field) -> bool {
    let plain = "Option Vec String bool u8 u16 u32 u64 i8 i16 i32 i64 f32 f64 usize";
    !field.ty.to_token_stream().to_string().contains(['&', '\''])
        && !words_in(&field.ty).iter().all(|word| is_among(plain, word))
        && !has_option(field, READ_OTHERWISE)
        && !has_option(field, "flatten")
}

fn has_option(field: &Field, list: &str) -> bool {
    has_any(&field.attrs, list)
}

fn has_any(attributes: &[Attribute], list: &str) -> bool {
    let attributes = attributes.iter().filter(|it| !it.path().is_ident("doc"));
    attributes.flat_map(words_in).any(|word| is_among(list, &word))
}

fn words_in(code: &impl ToTokens) -> Vec<String> {
    let text = code.to_token_stream().to_string();
    let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    words.filter(|word| !word.is_empty()).map(String::from).collect()
}

fn is_among(list: &str, word: &str) -> bool {
    list.split(' ').any(|it| it == word)
}

fn says(attribute: &Attribute, option: &str) -> bool {
    let Meta::List(options) = &attribute.meta else { return false };
    let is_it = |token| matches!(token, TokenTree::Ident(it) if it == option);
    options.path.is_ident("serde") && options.tokens.clone().into_iter().any(is_it)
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
