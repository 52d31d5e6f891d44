//! The answers to recent reads. One depends only on the object's version and its code, so a popular
//! call runs once for each version.

use std::hash::BuildHasher;

use roost_api::runtime::{Call, Caller, DeployNumber};
use roost_types::collections::Map;
use roost_types::ids::{ObjectKey, Version};
use roost_types::request::Answer;

use crate::io::Watch;

/// They are all forgotten when they pass this size.
const MAX_BYTES: usize = 2 << 20;
const OVERHEAD_BYTES: usize = 400;

pub type QuestionRef<'a> = (&'a ObjectKey, &'a Call, &'a Caller);

#[derive(Default)]
pub struct AnswerCache {
    /// By the question's hash, so that looking one up copies nothing.
    answers: Map<u64, (Watch, DeployNumber, Answer)>,
    bytes: usize,
}

impl AnswerCache {
    pub fn get(
        &self,
        question: QuestionRef<'_>,
        version: Version,
        deploy: DeployNumber,
    ) -> Option<Answer> {
        let (asked, made_by, answer) =
            self.answers.get(&self.answers.hasher().hash_one(question))?;
        let is_same = (&asked.object, &asked.call, &asked.caller) == question;
        (answer.version == version && *made_by == deploy && is_same).then(|| answer.clone())
    }

    /// A failure is not kept.
    pub fn insert(
        &mut self,
        question @ (object, call, caller): QuestionRef<'_>,
        deploy: DeployNumber,
        answer: &Answer,
    ) {
        let Ok(result) = &answer.result else { return };
        self.bytes += result.len() + call.args.len() + OVERHEAD_BYTES;
        if self.bytes > MAX_BYTES {
            self.answers.clear();
            self.bytes = 0;
        } else {
            let asked =
                Watch { object: object.clone(), call: call.clone(), caller: caller.clone() };
            self.answers
                .insert(self.answers.hasher().hash_one(question), (asked, deploy, answer.clone()));
        }
    }
}
