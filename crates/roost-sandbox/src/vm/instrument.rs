//! Rewrites a WebAssembly module so that the host can undo its writes and stop its loops.
//!
//! Before each store, the module marks the store's *card*: one byte, in a second memory, for each
//! [`CARD_BYTES`] of the first. Each pass of a loop burns one unit of *fuel*, which is kept in that
//! second memory too, and the module calls the host when none is left. The module's own code
//! cannot name that memory, so no bug in the engine can erase a mark or add fuel.

use std::convert::Infallible;

use wasm_encoder::reencode::{self, Reencode, utils};
use wasm_encoder::{
    BlockType, CodeSection, EntityType, ExportKind, ExportSection, Function, ImportSection,
    InstructionSink, MemArg, MemorySection, MemoryType, TypeSection, ValType,
};
use wasmparser::{FunctionBody, Operator, Parser, TypeRef, Validator, WasmFeatures};

const CARD_SHIFT: i32 = 8;
pub const CARD_BYTES: usize = 1 << CARD_SHIFT;
/// Only the card of a store's first byte is marked, so a store may reach this far into the next.
pub const OVERHANG_BYTES: usize = 8;
/// All the memory that there are cards for.
pub const MAX_MEMORY_BYTES: usize = 128 << 20;
pub const PAGE_BYTES: usize = 64 << 10;

/// The second memory starts with the fuel, an `i32`. The cards start here.
pub const CARDS_OFFSET: usize = 64;
/// A bulk copy or fill burns one unit of fuel for each `1 << BULK_FUEL_SHIFT` bytes.
const BULK_FUEL_SHIFT: i32 = 3;

pub const HOST_MODULE: &str = "roost";
/// The main module exports the second memory under this name, and each extension imports it.
pub const LEDGER: &str = "ledger";
/// The import that is called when the fuel has run out.
pub const REFUEL: &str = "refuel";

const LEDGER_INDEX: u32 = 1;
const LEDGER_PAGES: u64 = (MAX_MEMORY_BYTES / CARD_BYTES / PAGE_BYTES + 1) as u64;
const LEDGER_TYPE: MemoryType = MemoryType {
    minimum: LEDGER_PAGES,
    maximum: Some(LEDGER_PAGES),
    memory64: false,
    shared: false,
    page_size_log2: None,
};
const FUEL: MemArg = MemArg { offset: 0, align: 2, memory_index: LEDGER_INDEX };
const CARD: MemArg = MemArg { offset: CARDS_OFFSET as u64, align: 0, memory_index: LEDGER_INDEX };

pub fn instrument(wasm: &[u8]) -> wasmtime::Result<Vec<u8>> {
    // Any other feature could write memory, or repeat, by an instruction that is not handled here.
    let features = (WasmFeatures::WASM2 - WasmFeatures::SIMD) | WasmFeatures::EXTENDED_CONST;
    let types = Validator::new_with_features(features).validate_all(wasm)?;
    let types = types.as_ref();
    let parameters = |index| types[types.core_function_at(index)].unwrap_func().params().len();
    let mut rewriter = Rewriter {
        parameter_counts: (0..types.function_count()).map(|it| parameters(it) as u32).collect(),
        refuel_type: types.core_type_count_in_module(),
        refuel_function: 0,
    };
    let mut module = wasm_encoder::Module::new();
    rewriter.parse_core_module(&mut module, Parser::new(0), wasm)?;
    Ok(module.finish())
}

struct Rewriter {
    /// By each function's index in the original module.
    parameter_counts: Vec<u32>,
    refuel_type: u32,
    /// It follows the other imports, so each function that the module defines moves up by one.
    refuel_function: u32,
}

type Rewritten<T = ()> = Result<T, reencode::Error>;

impl Reencode for Rewriter {
    type Error = Infallible;

    fn function_index(&mut self, index: u32) -> Rewritten<u32> {
        Ok(index + u32::from(index >= self.refuel_function))
    }

    fn parse_type_section(
        &mut self,
        types: &mut TypeSection,
        section: wasmparser::TypeSectionReader<'_>,
    ) -> Rewritten {
        utils::parse_type_section(self, types, section)?;
        types.ty().function([], []);
        Ok(())
    }

    fn parse_import_section(
        &mut self,
        imports: &mut ImportSection,
        section: wasmparser::ImportSectionReader<'_>,
    ) -> Rewritten {
        utils::parse_import_section(self, imports, section.clone())?;
        for import in section.into_imports() {
            match import?.ty {
                TypeRef::Func(_) => self.refuel_function += 1,
                TypeRef::Memory(_) => _ = imports.import(HOST_MODULE, LEDGER, LEDGER_TYPE),
                _ => {}
            }
        }
        imports.import(HOST_MODULE, REFUEL, EntityType::Function(self.refuel_type));
        Ok(())
    }

    fn parse_memory_section(
        &mut self,
        memories: &mut MemorySection,
        section: wasmparser::MemorySectionReader<'_>,
    ) -> Rewritten {
        utils::parse_memory_section(self, memories, section)?;
        memories.memory(LEDGER_TYPE);
        Ok(())
    }

    fn parse_export_section(
        &mut self,
        exports: &mut ExportSection,
        section: wasmparser::ExportSectionReader<'_>,
    ) -> Rewritten {
        utils::parse_export_section(self, exports, section)?;
        exports.export(LEDGER, ExportKind::Memory, LEDGER_INDEX);
        Ok(())
    }

    fn parse_function_body(&mut self, code: &mut CodeSection, body: FunctionBody<'_>) -> Rewritten {
        let mut next_local = self.parameter_counts[(self.refuel_function + code.len()) as usize];
        let mut locals = Vec::new();
        for group in body.get_locals_reader()? {
            let (count, kind) = group?;
            locals.push((count, self.val_type(kind)?));
            next_local += count;
        }
        // These hold an instruction's operands while its card is marked.
        use ValType::{F32, F64, I32, I64};
        locals.extend([(3, I32), (1, I64), (1, F32), (1, F64)]);
        let [address, length, int, long, float, double] =
            std::array::from_fn(|nth| next_local + nth as u32);

        let mut function = Function::new(locals);
        for operator in body.get_operators_reader()? {
            use Operator::*;
            let (operator, sink) = (operator?, &mut function.instructions());
            match operator {
                I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
                    mark_store(sink, memarg.offset, address, int);
                }
                I64Store { memarg }
                | I64Store8 { memarg }
                | I64Store16 { memarg }
                | I64Store32 { memarg } => mark_store(sink, memarg.offset, address, long),
                F32Store { memarg } => mark_store(sink, memarg.offset, address, float),
                F64Store { memarg } => mark_store(sink, memarg.offset, address, double),
                MemoryCopy { .. } | MemoryFill { .. } | MemoryInit { .. } => {
                    sink.local_set(length).local_set(int).local_set(address);
                    mark_range(sink, address, length);
                    sink.local_get(address).local_get(int).local_get(length);
                }
                _ => {}
            }
            let is_loop = matches!(operator, Loop { .. });
            function.instruction(&self.instruction(operator)?);
            if is_loop {
                burn_fuel(&mut function.instructions(), int, self.refuel_function);
            }
        }
        code.function(&function);
        Ok(())
    }
}

fn mark_store(sink: &mut InstructionSink, offset: u64, address: u32, value: u32) {
    sink.local_set(value).local_tee(address).i32_const(offset as i32).i32_add();
    sink.i32_const(CARD_SHIFT).i32_shr_u().i32_const(1).i32_store8(CARD);
    sink.local_get(address).local_get(value);
}

fn mark_range(sink: &mut InstructionSink, address: u32, length: u32) {
    sink.local_get(address).i32_const(CARD_SHIFT).i32_shr_u();
    sink.i32_const(CARDS_OFFSET as i32).i32_add().i32_const(1);
    // The range may start and end in the middle of a card.
    sink.local_get(length).i32_const(CARD_SHIFT).i32_shr_u().i32_const(2).i32_add();
    sink.memory_fill(LEDGER_INDEX);

    sink.i32_const(0).i32_const(0).i32_load(FUEL);
    sink.local_get(length).i32_const(BULK_FUEL_SHIFT).i32_shr_u().i32_sub().i32_store(FUEL);
}

fn burn_fuel(sink: &mut InstructionSink, left: u32, refuel: u32) {
    sink.i32_const(0).i32_const(0).i32_load(FUEL).i32_const(1).i32_sub();
    sink.local_tee(left).i32_store(FUEL);
    sink.local_get(left).i32_const(0).i32_lt_s().if_(BlockType::Empty).call(refuel).end();
}
