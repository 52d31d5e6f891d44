//! `#[class]`: keeps the `impl` block as written, and adds the class's definition and typed calls.

use heck::ToSnakeCase;
use proc_macro2::TokenStream;
use quote::{format_ident, quote};
use syn::meta::ParseNestedMeta;
use syn::{Error, Expr, Ident, ImplItem, ItemImpl, LitInt, LitStr, Result, Visibility};

use crate::doc_comment;
use crate::method::{Method, MethodOptions};

#[derive(Default)]
pub struct Options {
    name: Option<LitStr>,
    schema: Option<LitInt>,
    expire_after: Option<Expr>,
}

impl Options {
    pub fn read(&mut self, option: ParseNestedMeta) -> Result<()> {
        match option.path.require_ident()?.to_string().as_str() {
            "name" => self.name = Some(option.value()?.parse()?),
            "schema" => self.schema = Some(option.value()?.parse()?),
            "expire_after" => self.expire_after = Some(option.value()?.parse()?),
            _ => return Err(option.error("expected `name`, `schema` or `expire_after`")),
        }
        Ok(())
    }
}

pub fn expand(options: Options, mut block: ItemImpl) -> Result<TokenStream> {
    let self_type = &block.self_ty;
    let class: Ident = syn::parse2(quote!(#self_type))?;
    let (methods, migration) = take_methods(&mut block)?;
    methods.iter().try_for_each(|method| method.check_on_leave(&methods))?;

    let name = options.name.map_or_else(|| class.to_string().to_snake_case(), |name| name.value());
    let schema: u32 = options.schema.as_ref().map_or(Ok(1), LitInt::base10_parse)?;
    if schema > 1 && migration.is_none() {
        let problem = "a later schema needs `#[roost(migrate)] fn migrate(&mut self, from: u32)`";
        return Err(Error::new_spanned(options.schema, problem));
    }
    let migrate = migration.map(|migrate| quote!(Self::#migrate(&mut state(draft), from);));
    let expire_after = options.expire_after.map_or(quote!(None), |span| quote!(Some(#span)));
    let doc = doc_comment(&block.attrs);
    let definitions = methods.iter().map(Method::definition);
    let calls = methods.iter().map(|method| method.typed_call(&class));
    let calls_type = format_ident!("{class}Calls");
    let calls_doc = format!("Typed calls of the methods of `{class}`.");

    Ok(quote! {
        #block

        impl ::roost_sdk::Class for #class {
            const NAME: &'static str = #name;
            type Calls = #calls_type;
            const CALL: #calls_type = #calls_type;

            fn definition() -> ::roost_sdk::glue::ClassDefinition {
                fn state(draft: &::std::rc::Rc<::roost_sdk::glue::Draft>) -> #class {
                    ::roost_sdk::State::open(draft)
                }
                ::roost_sdk::glue::ClassDefinition {
                    doc: #doc,
                    package: concat!(env!("CARGO_PKG_NAME"), " ", env!("CARGO_PKG_VERSION")),
                    add_one: |number| number + 1,
                    schema: #schema,
                    fields: <#class as ::roost_sdk::State>::fields(),
                    expire_after: #expire_after,
                    migrate: ::std::sync::Arc::new(|draft, from| {
                        #migrate
                        ::std::result::Result::Ok(())
                    }),
                    methods: vec![#(#definitions),*],
                }
            }
        }

        #[doc = #calls_doc]
        pub struct #calls_type;

        #[allow(dead_code, private_interfaces)]
        impl #calls_type {
            #(#calls)*
        }
    })
}

/// The block's callable methods and its migration, with their `#[roost]` attributes removed.
fn take_methods(block: &mut ItemImpl) -> Result<(Vec<Method>, Option<Ident>)> {
    let (mut methods, mut migration) = (Vec::new(), None);
    for item in &mut block.items {
        let ImplItem::Fn(function) = item else { continue };
        match MethodOptions::take(&mut function.attrs)? {
            Some(options) if options.migrate && migration.is_some() => {
                let problem =
                    "a class has one migration, which looks at `from` to choose its steps";
                return Err(Error::new_spanned(&function.sig, problem));
            }
            Some(options) if options.migrate => migration = Some(function.sig.ident.clone()),
            None if !matches!(function.vis, Visibility::Public(_)) => {}
            options => methods.push(Method::read(function, options.unwrap_or_default())?),
        }
    }
    Ok((methods, migration))
}
