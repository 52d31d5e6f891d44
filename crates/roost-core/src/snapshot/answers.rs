//! The answers to recent reads. One depends only on the object's version and its code, so a popular
//! call runs once for each version.

use std::hash::BuildHasher;

use roost_sdk::runtime::{Call, Caller, DeployNumber};
use roost_types::collections::Map;
use roost_types::ids::{ObjectKey, Version};
use roost_types::request::Answer;

use crate::io::Watch;

/// Past this size, each new answer makes room for itself. To forget them all at once would hold the thread
/// up for 2 ms.
const MAX_BYTES: usize = 2 << 20;
const OVERHEAD_BYTES: usize = 400;
/// A question has one place, which it takes from any other. There are about as many as small answers fit.
const PLACES: u64 = 4096;

type QuestionRef<'a> = (&'a ObjectKey, &'a Call, &'a Caller);

#[derive(Default)]
pub struct AnswerCache {
    /// By place, which follows from the question's hash, so that looking one up copies nothing.
    answers: Map<u64, KeptAnswer>,
    bytes: usize,
    /// The place that was last emptied to make room.
    emptied: u64,
}

struct KeptAnswer {
    asked: Watch,
    made_by: DeployNumber,
    answer: Answer,
    bytes: usize,
}

impl AnswerCache {
    pub fn get(
        &self,
        question: QuestionRef<'_>,
        version: Version,
        deploy: DeployNumber,
    ) -> Option<Answer> {
        let KeptAnswer { asked, made_by, answer, .. } =
            self.answers.get(&self.place_of(question))?;
        let is_current = answer.version == version && *made_by == deploy;
        (is_current && (&asked.object, &asked.call, &asked.caller) == question)
            .then(|| answer.clone())
    }

    /// A failure is not kept.
    pub fn insert(
        &mut self,
        question @ (object, call, caller): QuestionRef<'_>,
        made_by: DeployNumber,
        answer: &Answer,
    ) {
        let Ok(result) = &answer.result else { return };
        let (place, bytes) =
            (self.place_of(question), result.len() + call.args.len() + OVERHEAD_BYTES);
        if bytes > MAX_BYTES {
            return;
        }
        let asked = Watch { object: object.clone(), call: call.clone(), caller: caller.clone() };
        let kept = KeptAnswer { asked, made_by, answer: answer.clone(), bytes };
        self.bytes += bytes;
        self.bytes -= self.answers.insert(place, kept).map_or(0, |old| old.bytes);
        while self.bytes > MAX_BYTES {
            self.emptied = (self.emptied + 1) % PLACES;
            if self.emptied != place {
                self.bytes -= self.answers.remove(&self.emptied).map_or(0, |old| old.bytes);
            }
        }
    }

    fn place_of(&self, question: QuestionRef<'_>) -> u64 {
        self.answers.hasher().hash_one(question) % PLACES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn within_its_size_it_keeps_the_newest_answer_and_gives_none_to_another_question() {
        let (mut cache, mut random) = (AnswerCache::default(), fastrand::Rng::with_seed(1));
        let object = ObjectKey::new("shop", "hall", "1").unwrap();
        let (caller, version, deploy) =
            (Caller::Server(String::new()), Version(1), Default::default());
        let call = |number: usize| Call { method: "seat".into(), args: number.to_string().into() };
        for _ in 0..20_000 {
            let [new, other] = [(); 2].map(|()| random.usize(..10_000));
            let answer = Answer { result: Ok(vec![0; new].into()), version };
            cache.insert((&object, &call(new), &caller), deploy, &answer);
            let found = |number| {
                let answer = cache.get((&object, &call(number), &caller), version, deploy)?;
                Some(answer.result.ok()?.len())
            };
            assert!(found(new) == Some(new) && found(other).is_none_or(|it| it == other));
            assert!(cache.bytes <= MAX_BYTES);
        }
        assert_eq!(cache.bytes, cache.answers.values().map(|it| it.bytes).sum::<usize>());
        assert!(cache.bytes > MAX_BYTES / 10 * 9);
    }
}
