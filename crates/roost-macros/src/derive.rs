//! `#[derive(State)]` and `#[derive(Refusal)]`.

use heck::ToSnakeCase;
use proc_macro2::TokenStream;
use quote::quote;
use syn::ext::IdentExt;
use syn::{Error, ItemEnum, ItemStruct, Result};

pub fn state(item: ItemStruct) -> Result<TokenStream> {
    let class = &item.ident;
    let fields = item.fields.iter().enumerate().map(|(position, field)| {
        let unnamed = || Error::new_spanned(field, "a field is stored under its name: give it one");
        let ident = field.ident.as_ref().ok_or_else(unnamed)?;
        let (name, kind) = (ident.unraw().to_string(), &field.ty);
        let opened = quote! {
            #ident: ::roost_sdk::glue::Field::new(draft, &<Self as ::roost_sdk::State>::fields()[#position]).into()
        };
        let described = quote!(::roost_sdk::glue::FieldType::of::<#kind>(#name));
        Ok((opened, described))
    });
    let (fields, types) = fields.collect::<Result<(Vec<_>, Vec<_>)>>()?;
    Ok(quote! {
        impl ::roost_sdk::State for #class {
            fn open(draft: &::std::rc::Rc<::roost_sdk::glue::Draft>) -> Self {
                Self { #(#fields),* }
            }

            fn fields() -> &'static [::roost_sdk::glue::FieldType] {
                static FIELDS: ::std::sync::OnceLock<::std::vec::Vec<::roost_sdk::glue::FieldType>> =
                    ::std::sync::OnceLock::new();
                FIELDS.get_or_init(|| ::std::vec![#(#types),*])
            }
        }
    })
}

pub fn refusal(item: ItemEnum) -> Result<TokenStream> {
    let refusal = &item.ident;
    let variants: Vec<_> = item.variants.iter().map(|variant| &variant.ident).collect();
    let codes: Vec<_> = variants.iter().map(|name| name.to_string().to_snake_case()).collect();
    Ok(quote! {
        impl ::roost_sdk::Refusal for #refusal {
            const CODES: &'static [&'static str] = &[#(#codes),*];

            fn code(&self) -> &'static str {
                match *self { #(Self::#variants { .. } => #codes),* }
            }
        }
    })
}
