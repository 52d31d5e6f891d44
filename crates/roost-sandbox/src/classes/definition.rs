//! Makes from a description what `#[class]` makes from an `impl` block.

use std::sync::Arc;
use std::time::Duration;

use roost_sdk::App;
use roost_sdk::glue::{
    self, Audience, ClassDefinition, FieldType, MethodDefinition, Parameter, Signature,
};
use roost_sdk::guest::{self, Declared};
use roost_sdk::runtime::MethodKind;
use roost_sdk::shape::Carried;
use serde_json::{Map, Value};

use super::{Class, run};
use crate::description::{Allow, Field, Layout, Method, OUTCOME};
use crate::program::{Program, log_if_fault};
use crate::types::Bounds;

pub fn add_classes(mut app: App, program: &Arc<Program>) -> App {
    let description = program.description;
    for (place, described) in description.classes.iter().enumerate() {
        let name = described.name.as_str();
        let first_field = description.fields.iter().position(|it| it.class == name).unwrap_or(0);
        let own_fields = description.fields.iter().filter(|it| it.class == name);
        let fields = described.field_types.get_or_init(|| own_fields.map(field_type).collect());
        let class = Class { name, place, first_field, fields };

        let methods = description.methods.iter().enumerate().filter(|(_, it)| it.class == name);
        let methods = methods.map(|(place, _)| method_definition(program, class, place)).collect();
        let program = Arc::clone(program);
        let definition = ClassDefinition {
            doc: "",
            package: "typescript",
            // The host refuses an integer that has lost a digit, as a Rust overflow check does.
            add_one: |number| number.strict_add(1),
            schema: described.schema.get(),
            fields,
            expire_after: described.expire_after_ms.map(|it| Duration::from_millis(it.get())),
            migrate: Arc::new(move |draft, from| {
                run::migration(&program, class, draft, from).inspect_err(log_if_fault)
            }),
            methods,
        };
        app = app.with_definition(name, definition);
    }
    app
}

fn field_type(field: &'static Field) -> FieldType {
    let layout = match &field.layout {
        Layout::Cell(_) => guest::CELL_LAYOUT.into(),
        Layout::Table(key) => guest::table_layout(&key.key_layout().expect("it was validated")),
        Layout::List => guest::LIST_LAYOUT.into(),
    };
    let key_texts =
        if let Layout::Table(key) = &field.layout { key.key_texts() } else { Vec::new() };
    FieldType { key_texts, ..FieldType::declared(&field.name, layout, &field.value) }
}

fn method_definition(program: &Arc<Program>, class: Class, place: usize) -> MethodDefinition {
    let (method, program) = (&program.description.methods[place], Arc::clone(program));
    let is_internal = matches!(method.allow, Allow::Internal);
    MethodDefinition {
        name: &method.name,
        doc: &method.doc,
        read_only: method.read_only,
        key_lifetime: method.key_lifetime(),
        audience: audience(method),
        claims: method.claims.clone().map(glue::RequiredClaims::new).unwrap_or_default(),
        schedule: method.schedule.as_ref().map(|schedule| {
            let times = schedule.times().expect("it was validated");
            glue::Schedule {
                id: &schedule.id,
                next_after: Box::new(move |it| times.next_after(it)),
            }
        }),
        priority: method.priority,
        kind: match program.description.on_leave(method).expect("it was validated") {
            Some(on_leave) => MethodKind::Join { on_leave },
            None if method.event.is_some() => MethodKind::Topic,
            None if method.transient => MethodKind::Transient,
            None => MethodKind::Plain,
        },
        signature: (!is_internal).then(|| signature(method)),
        internal_result: is_internal.then(|| method.returns.written_schema()),
        arguments: Box::new(|| method.carried.get_or_init(|| carried(method))),
        run: Box::new(move |invocation, draft| {
            run::method(&program, class, place, invocation, draft).inspect_err(log_if_fault)
        }),
    }
}

fn audience(method: &'static Method) -> Audience {
    match &method.allow {
        Allow::Internal => Audience::Internal,
        Allow::Servers => Audience::Servers,
        Allow::Users => Audience::Users,
        Allow::Owner => Audience::Owner,
        Allow::Anyone => Audience::Anyone,
        Allow::User(name) => Audience::UserNamedBy(Box::new(move |json| {
            // The turn reads its arguments in the same way, so both see the same one of two names.
            let given: Map<String, Value> = glue::parse(json)?;
            let user = given.get(name).and_then(Value::as_str).map(String::from);
            method
                .args
                .check_arguments(given, Bounds::Enforced)
                .map(|_| user.expect("it is a required string"))
        })),
    }
}

fn signature(method: &'static Method) -> Signature {
    let parameters = method.args.members().iter();
    let parameters = parameters.map(|it| {
        Parameter::declared(&it.name.text, it.value.is_required(), it.value.read_schema())
    });
    let refusals = method.refusals.iter().flatten().map(String::as_str).collect();
    Signature::declared(parameters.collect(), method.returns.written_schema(), refusals)
}

fn carried(method: &'static Method) -> Vec<Carried> {
    let arguments = method.args.members().iter();
    let arguments = arguments.map(|it| Carried::declared(&it.name.text, false, &it.value));
    arguments.chain(method.outcome.iter().map(|it| Carried::declared(OUTCOME, true, it))).collect()
}
