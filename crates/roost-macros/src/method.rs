//! One method of a class: what its signature says, and the code that calls it with JSON.

use proc_macro2::TokenStream;
use quote::{quote, quote_spanned};
use syn::ext::IdentExt;
use syn::meta::ParseNestedMeta;
use syn::spanned::Spanned;
use syn::{Attribute, Error, Expr, FnArg, Ident, ImplItemFn, Pat, Result, ReturnType, Type};

use crate::doc_comment;

#[derive(Default)]
pub struct MethodOptions {
    pub migrate: bool,
    audience: Audience,
    /// What `json!` takes.
    claims: Option<proc_macro2::Group>,
    key_lifetime: Option<Expr>,
    priority: Option<TokenStream>,
    transient: bool,
    on_leave: Option<Ident>,
}

#[derive(Default, PartialEq)]
enum Audience {
    Internal,
    #[default]
    Servers,
    Users,
    Owner,
    UserNamedBy(Ident),
    Anyone,
}

impl MethodOptions {
    /// Removes and reads the `#[roost(...)]` attributes, if there are any.
    pub fn take(attributes: &mut Vec<Attribute>) -> Result<Option<Self>> {
        let mut options: Option<Self> = None;
        for attribute in attributes.extract_if(.., |attribute| attribute.path().is_ident("roost")) {
            attribute.parse_nested_meta(|option| options.get_or_insert_default().read(option))?;
        }
        Ok(options)
    }

    fn read(&mut self, option: ParseNestedMeta) -> Result<()> {
        match option.path.require_ident()?.to_string().as_str() {
            "migrate" => self.migrate = true,
            "transient" | "on_leave" if self.transient || self.on_leave.is_some() => {
                return Err(option.error("choose one of `transient` and `on_leave`"));
            }
            "transient" => self.transient = true,
            "on_leave" => self.on_leave = Some(option.value()?.parse()?),
            "priority" => {
                let name: Ident = option.value()?.parse()?;
                self.priority = Some(match name.to_string().as_str() {
                    "low" => quote!(Low),
                    "normal" => quote!(Normal),
                    "high" => quote!(High),
                    _ => {
                        return Err(Error::new_spanned(name, "expected `low`, `normal` or `high`"));
                    }
                });
            }
            "key_lifetime" => self.key_lifetime = Some(option.value()?.parse()?),
            "claims" => self.claims = Some(option.value()?.parse()?),
            "internal" | "users" | "owner" | "user" | "anyone"
                if self.audience != Audience::Servers =>
            {
                let choices = "`users`, `user`, `owner`, `anyone` and `internal`";
                return Err(option.error(format!("choose one of {choices}")));
            }
            "anyone" => self.audience = Audience::Anyone,
            "internal" => self.audience = Audience::Internal,
            "users" => self.audience = Audience::Users,
            "owner" => self.audience = Audience::Owner,
            "user" => self.audience = Audience::UserNamedBy(option.value()?.parse()?),
            _ => {
                let known = "`users`, `user`, `owner`, `anyone`, `internal`, `claims`, \
                             `key_lifetime`, `priority`, `transient`, `on_leave` or `migrate`";
                return Err(option.error(format!("expected {known}")));
            }
        }
        Ok(())
    }
}

pub struct Method {
    ident: Ident,
    doc: String,
    options: MethodOptions,
    read_only: bool,
    takes_turn: bool,
    arguments: Vec<(Ident, Type)>,
    output: Type,
    fallible: bool,
}

impl Method {
    pub fn read(function: &ImplItemFn, options: MethodOptions) -> Result<Self> {
        let signature = &function.sig;
        if let Some(keyword) = signature.asyncness {
            let problem = "a turn cannot wait: use a timer, a message or an effect";
            return Err(Error::new_spanned(keyword, problem));
        }
        let Some(receiver) = signature.receiver().filter(|receiver| receiver.reference.is_some())
        else {
            return Err(Error::new_spanned(signature, "a method takes `&self` or `&mut self`"));
        };
        let is_shared = receiver.mutability.is_none();
        if options.transient && !is_shared {
            return Err(Error::new_spanned(
                receiver,
                "a transient method stores nothing: take `&self`",
            ));
        } else if options.on_leave.is_some() && is_shared {
            return Err(Error::new_spanned(receiver, "a method with `on_leave` takes `&mut self`"));
        }
        let read_only = is_shared && !options.transient;
        if options.audience == Audience::Anyone && !read_only {
            let problem = "only a read-only method can admit anyone: write through a public route";
            return Err(Error::new_spanned(receiver, problem));
        }
        let is_for_users = matches!(
            options.audience,
            Audience::Users | Audience::Owner | Audience::UserNamedBy(_)
        );
        if let Some(claims) = options.claims.as_ref().filter(|_| !is_for_users) {
            return Err(Error::new_spanned(
                claims,
                "`claims` goes with `users`, `user` or `owner`",
            ));
        }

        let arguments = signature.inputs.iter().skip(1).map(named_argument);
        let mut arguments = arguments.collect::<Result<Vec<_>>>()?;
        let takes_turn = arguments.first().is_some_and(|(_, kind)| is_turn(kind));
        if takes_turn {
            let (turn, _) = arguments.remove(0);
            if read_only {
                let problem = "a read-only method has no turn, so one version gives one answer";
                return Err(Error::new_spanned(turn, problem));
            }
        }
        if let Some((_, kind)) = arguments.iter().find(|(_, ty)| matches!(ty, Type::Reference(_))) {
            return Err(Error::new_spanned(kind, "arguments are owned, and the turn comes first"));
        }

        let returned = match &signature.output {
            ReturnType::Default => syn::parse_quote!(()),
            ReturnType::Type(_, returned) => (**returned).clone(),
        };
        let success = type_inside(&returned, "Result").cloned();
        let method = Self {
            ident: signature.ident.clone(),
            doc: doc_comment(&function.attrs),
            options,
            read_only,
            takes_turn,
            arguments,
            fallible: success.is_some(),
            output: success.unwrap_or(returned),
        };
        if method.awaited().is_some() && method.options.audience != Audience::Internal {
            let problem = "callers could forge this outcome: add `#[roost(internal)]`";
            return Err(Error::new_spanned(&method.ident, problem));
        }
        Ok(method)
    }

    /// The `T` of a last argument `outcome: Outcome<T>`, which makes the method a callback.
    fn awaited(&self) -> Option<&Type> {
        let (_, kind) = self.arguments.last().filter(|(name, _)| name == "outcome")?;
        type_inside(kind, "Outcome")
    }

    /// `methods` are all those of its class.
    pub fn check_on_leave(&self, methods: &[Self]) -> Result<()> {
        let Some(name) = &self.options.on_leave else { return Ok(()) };
        let arguments = |method: &Self| {
            Vec::from_iter(
                method.arguments.iter().map(|(name, kind)| quote!(#name: #kind).to_string()),
            )
        };
        let fits = methods.iter().any(|it| {
            (&it.ident, &it.options.audience, arguments(it))
                == (name, &Audience::Internal, arguments(self))
        });
        let problem = "this must name a `#[roost(internal)]` method with the same arguments";
        fits.then_some(()).ok_or_else(|| Error::new_spanned(name, problem))
    }

    fn kind(&self) -> TokenStream {
        let (kind, output) = (quote!(::roost_sdk::runtime::MethodKind), &self.output);
        if let Some(on_leave) = self.options.on_leave.as_ref().map(|it| it.unraw().to_string()) {
            return quote!(#kind::Join { on_leave: #on_leave });
        } else if self.options.transient {
            return quote!(#kind::Transient);
        } else if type_inside(output, "Events").is_none() && self.fallible {
            return quote!(#kind::Plain);
        }
        let may_be_topic = self.read_only && self.arguments.is_empty() && !self.fallible;
        quote_spanned! {output.span()=> {
            const KIND: #kind = {
                #[allow(unused_imports)]
                use ::roost_sdk::glue::NoEvents as _;
                let kind = ::roost_sdk::glue::Returned::<#output>::KIND;
                let may_be_topic = #may_be_topic;
                assert!(
                    may_be_topic || matches!(kind, #kind::Plain),
                    "a topic takes only `&self`, and returns no `Result`"
                );
                kind
            };
            KIND
        }}
    }

    /// The output as a `NamedAnswer`, if it may be the SDK's `Answer`.
    fn as_answer(&self) -> Option<TokenStream> {
        let output = &self.output;
        type_inside(output, "Answer").map(|_| quote!(<#output as ::roost_sdk::glue::NamedAnswer>))
    }

    /// The type that a caller gets.
    fn value(&self) -> TokenStream {
        let output = &self.output;
        self.as_answer().map_or_else(|| quote!(#output), |answer| quote!(#answer::Value))
    }

    pub fn definition(&self) -> TokenStream {
        let Self { ident, doc, read_only, .. } = self;
        let name = ident.unraw().to_string();
        let (names, types): (Vec<_>, Vec<_>) = self.arguments.iter().cloned().unzip();
        let turn = self.takes_turn.then(|| quote!(&mut ::roost_sdk::Turn::new(invocation, draft),));
        let refuse = self.fallible.then(|| quote!(.map_err(glue::refused)?));
        let key_lifetime = match &self.options.key_lifetime {
            Some(span) => quote!(#span),
            None => quote!(glue::DEFAULT_KEY_LIFETIME),
        };
        let priority = self.options.priority.clone().unwrap_or_else(|| quote!(Normal));
        let audience = match &self.options.audience {
            Audience::Internal => quote!(Internal),
            Audience::Servers => quote!(Servers),
            Audience::Users => quote!(Users),
            Audience::Owner => quote!(Owner),
            Audience::Anyone => quote!(Anyone),
            Audience::UserNamedBy(user) => {
                let find = quote!(|json| Ok(glue::parse::<Arguments>(json)?.#user.into()));
                quote!(UserNamedBy(::std::boxed::Box::new(#find)))
            }
        };
        let claims = match &self.options.claims {
            Some(claims) => quote!(new(::roost_sdk::serde_json::json!(#claims))),
            None => quote!(default()),
        };
        let (signature, alias_check) = (self.signature(), self.alias_check());
        let (carried, kind) = (self.carried_arguments(), self.kind());
        let readers = names.iter().map(|name| {
            let is_outcome = name == "outcome" && self.awaited().is_some();
            is_outcome.then(|| quote!(#[serde(deserialize_with = "glue::read_outcome")]))
        });
        let returned = quote!(state(draft).#ident(#turn #(arguments.#names),*) #refuse);
        let (is_callback, undo_check) = (self.awaited().is_some(), self.undo_check());
        let note_awaited = self.awaited().map(|kind| quote!(glue::note_awaited::<#kind>();));
        let encoded = match self.as_answer() {
            Some(answer) => quote!(#answer::encode(#returned, invocation.caller, #is_callback)),
            None => quote!(glue::encode_result(invocation.caller, &#returned)),
        };
        quote! {{
            use ::roost_sdk::glue;

            #alias_check
            #undo_check
            #note_awaited

            #[derive(::roost_sdk::serde::Deserialize)]
            #[serde(crate = "::roost_sdk::serde", deny_unknown_fields)]
            struct Arguments { #(#readers #names: #types),* }

            glue::MethodDefinition {
                name: #name,
                doc: #doc,
                read_only: #read_only,
                kind: #kind,
                priority: ::roost_sdk::Priority::#priority,
                key_lifetime: #key_lifetime,
                audience: glue::Audience::#audience,
                claims: glue::RequiredClaims::#claims,
                schedule: None,
                signature: #signature,
                internal_result: None,
                arguments: ::std::boxed::Box::new(|| #carried),
                run: ::std::boxed::Box::new(|invocation, draft| {
                    let arguments: Arguments = glue::parse(&invocation.call.args)?;
                    #encoded
                }),
            }
        }}
    }

    /// Describes each argument, and of an outcome only what succeeded.
    fn carried_arguments(&self) -> TokenStream {
        let described = self.arguments.iter().map(|(name, kind)| {
            let awaited = self.awaited().filter(|_| name == "outcome");
            let (name, is_outcome) = (name.unraw().to_string(), awaited.is_some());
            let kind = awaited.unwrap_or(kind);
            quote!(::roost_sdk::shape::Carried::argument::<#kind>(#name, #is_outcome))
        });
        quote! {{
            static ARGUMENTS: ::std::sync::OnceLock<::std::vec::Vec<::roost_sdk::shape::Carried>> =
                ::std::sync::OnceLock::new();
            ARGUMENTS.get_or_init(|| ::std::vec![#(#described),*])
        }}
    }

    /// A macro sees only names, so the compiler is asked whether another one hides a `Result`. Its
    /// `Err` would pass for a success, and undo nothing.
    fn alias_check(&self) -> Option<TokenStream> {
        let Self { output, fallible: false, .. } = self else { return None };
        Some(quote_spanned! {output.span()=>
            const _: () = {
                #[allow(unused_imports)]
                use ::roost_sdk::glue::NoResult as _;
                let is_result = ::roost_sdk::glue::Returned::<#output>::IS_RESULT;
                assert!(!is_result, "write this as `Result<...>`, so that an `Err` undoes the turn");
            };
        })
    }

    /// An `Err` would undo what the callback does to take the call back, and answer nobody.
    fn undo_check(&self) -> Option<TokenStream> {
        let answer = self.as_answer().filter(|_| self.fallible && self.awaited().is_some())?;
        Some(quote_spanned! {self.output.span()=>
            const _: () = assert!(
                !<#answer::Started as ::roost_sdk::glue::Started>::IS_ANSWER,
                "a callback that answers returns no `Result`: refuse with `Answer::refuse`"
            );
        })
    }

    fn signature(&self) -> TokenStream {
        if self.options.audience == Audience::Internal {
            return quote!(None);
        }
        let (ident, value) = (&self.ident, self.value());
        let parameters = self.arguments.iter().map(|(name, kind)| {
            let name = name.unraw().to_string();
            let required = type_inside(kind, "Option").is_none();
            quote!(glue::Parameter::new::<#kind>(#name, #required))
        });
        let refusals = if self.fallible {
            // The error type may hide behind an alias, so the compiler is asked for it.
            let turn = self.takes_turn.then(|| quote!(&mut glue::any(),));
            let arguments = self.arguments.iter().map(|_| quote!(glue::any()));
            quote!(glue::codes(|state: &mut Self| state.#ident(#turn #(#arguments),*)))
        } else {
            quote!(&[])
        };
        let later = self.as_answer().map(|answer| quote!(.with_codes(#answer::CODES)));
        let trial = quote! {{
            #[allow(unused_imports)]
            use glue::{ReadableResult as _, UnreadableResult as _};
            #[allow(clippy::needless_borrow)]
            let trial = (&glue::ResultOf::<#value>::default()).trial();
            trial
        }};
        let signature = quote!(glue::Signature::new::<#value>(vec![#(#parameters),*], #refusals));
        quote!(Some(#signature.with_trial(#trial) #later))
    }

    pub fn typed_call(&self, class: &Ident) -> TokenStream {
        let Self { ident, doc, .. } = self;
        let (value, started) = (self.value(), self.as_answer().map(|it| quote!(#it::Started)));
        let name = ident.unraw().to_string();
        let (returned, arguments) = match self.awaited() {
            Some(awaited) => {
                let then = quote!(Then::<#class, #awaited, #started>);
                (then, &self.arguments[..self.arguments.len() - 1])
            }
            None => (quote!(Call::<#class, #value>), &self.arguments[..]),
        };
        let passed = arguments.iter().map(|(argument, kind)| {
            let name = argument.unraw().to_string();
            match kind {
                Type::Path(kind) if kind.path.is_ident("String") => {
                    (quote!(#argument: &str), quote!(.with(#name, #argument)))
                }
                kind => (quote!(#argument: #kind), quote!(.with_checked(#name, &#argument))),
            }
        });
        let (parameters, members): (Vec<_>, Vec<_>) = passed.unzip();
        quote! {
            #[doc = #doc]
            pub fn #ident(&self, #(#parameters),*) -> ::roost_sdk::#returned {
                #[allow(unused_imports)]
                use ::roost_sdk::glue::WithChecked as _;
                ::roost_sdk::#returned::new(#name, ::roost_sdk::glue::Members::default() #(#members)*)
            }
        }
    }
}

fn named_argument(argument: &FnArg) -> Result<(Ident, Type)> {
    match argument {
        FnArg::Typed(argument) if let Pat::Ident(name) = &*argument.pat => {
            Ok((name.ident.clone(), (*argument.ty).clone()))
        }
        _ => Err(Error::new_spanned(argument, "callers pass arguments by name: give it one")),
    }
}

fn is_turn(kind: &Type) -> bool {
    matches!(kind, Type::Reference(borrowed) if type_inside(&borrowed.elem, "Turn").is_some())
}

/// The `T` of `wrapper<T, ...>`.
fn type_inside<'a>(kind: &'a Type, wrapper: &str) -> Option<&'a Type> {
    let Type::Path(kind) = kind else { return None };
    let last = kind.path.segments.last().filter(|segment| segment.ident == wrapper)?;
    let syn::PathArguments::AngleBracketed(generics) = &last.arguments else { return None };
    generics.args.iter().find_map(|generic| match generic {
        syn::GenericArgument::Type(inner) => Some(inner),
        _ => None,
    })
}
