//! Links one of the engine's shared libraries, such as `url.so`, by WebAssembly's convention for
//! dynamic linking: it gets a part of the engine's memory and a part of its function table.

use std::sync::{Arc, OnceLock};

use wasmparser::{Dylink0Subsection, KnownCustom, MemInfo, Parser, Payload};
use wasmtime::error::Context;
use wasmtime::{
    Extern, ExternType, Func, Global, ImportType, Instance, Module, Ref, Result, Store, Table,
    TypedFunc, bail,
};

use super::State;
use super::imports::{host_import, is_proxy};

#[derive(Clone)]
pub struct Extension {
    name: &'static str,
    module: Module,
    needs: MemInfo,
}

/// Defines an extension's globals, given the context and the runtime. It returns 0 on success.
pub type Initializer = TypedFunc<(u32, u32), i32>;

impl Extension {
    pub fn new(name: &'static str, module: Module, wasm: &[u8]) -> Result<Self> {
        for payload in Parser::new(0).parse_all(wasm) {
            let Payload::CustomSection(section) = payload? else { continue };
            let KnownCustom::Dylink0(parts) = section.as_known() else { continue };
            for part in parts {
                if let Dylink0Subsection::MemInfo(needs) = part? {
                    return Ok(Self { name, module, needs });
                }
            }
        }
        bail!("{name}.so is not a shared library")
    }

    pub fn link(
        &self,
        store: &mut Store<State>,
        main: Instance,
        table: Table,
    ) -> Result<Initializer> {
        let alignment = 1u32.checked_shl(self.needs.memory_alignment).context("bad alignment")?;
        let calloc = main.get_typed_func::<(u32, u32), u32>(&mut *store, "calloc")?;
        let block = calloc.call(&mut *store, (1, self.needs.memory_size + alignment))?;
        let memory_base = block.next_multiple_of(alignment);
        let table_base = table.grow(&mut *store, self.needs.table_size.into(), Ref::Func(None))?;

        let itself = Arc::new(OnceLock::new());
        let mut resolve = |import: ImportType| -> Result<Extern> {
            let exported = main.get_export(&mut *store, import.name());
            Ok(match (import.module(), import.ty(), exported) {
                ("GOT.func", ExternType::Global(kind), Some(Extern::Func(function))) => {
                    let slot = table.grow(&mut *store, 1, function.into())?;
                    Global::new(&mut *store, kind, (slot as i32).into())?.into()
                }
                _ if import.name() == "JS_IsProxy" => Func::wrap(&mut *store, is_proxy).into(),
                (_, _, Some(exported)) => exported,
                (_, ExternType::Global(kind), None) => {
                    let value = match import.name() {
                        "__memory_base" => memory_base as i32,
                        "__table_base" => table_base as i32,
                        // The address of a symbol that only unused code refers to.
                        _ => 0,
                    };
                    Global::new(&mut *store, kind, value.into())?.into()
                }
                (_, ExternType::Func(kind), None) => host_import(store, import.name())
                    .unwrap_or_else(|| own_export(store, kind, import.name(), &itself))
                    .into(),
                _ => bail!("{}.so imports `{}`, which the engine lacks", self.name, import.name()),
            })
        };
        let imports = self.module.imports().map(&mut resolve).collect::<Result<Vec<_>>>()?;
        let instance = Instance::new(&mut *store, &self.module, &imports)?;
        itself.get_or_init(|| instance);
        for step in ["__wasm_apply_data_relocs", "__wasm_call_ctors"] {
            if let Some(step) = instance.get_func(&mut *store, step) {
                step.call(&mut *store, &[], &mut [])?;
            }
        }
        instance.get_typed_func(store, &format!("qjs_ext_{}_init", self.name.replace('-', "_")))
    }
}

/// A C++ library imports the templates that it defines itself, so they are looked up when called.
fn own_export(
    store: &mut Store<State>,
    kind: wasmtime::FuncType,
    name: &str,
    instance: &Arc<OnceLock<Instance>>,
) -> Func {
    let (name, instance) = (name.to_owned(), Arc::clone(instance));
    Func::new(store, kind, move |mut caller, arguments, results| {
        let function = instance.get().and_then(|it| it.get_func(&mut caller, &name));
        function
            .with_context(|| format!("the engine lacks `{name}`"))?
            .call(caller, arguments, results)
    })
}
